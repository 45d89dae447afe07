"""Processes of normal priority that compete with the whole lab for its CPUs."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator

_PROGRAM = """
import os, sys, time
deadline = time.monotonic() + float(sys.argv[2])
while os.getppid() == int(sys.argv[1]) and time.monotonic() < deadline:
    sum(range(100_000))
"""


@contextlib.contextmanager
def run_busy_loops(count: int, max_duration_s: float) -> Iterator[None]:
    command = [sys.executable, "-ISc", _PROGRAM, str(os.getpid()), str(max_duration_s)]
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            # In one session, all of them together would have the weight of one process.
            process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(process.kill)
            os.setpriority(os.PRIO_PROCESS, process.pid, 0)
        yield
