"""The process of a `CpuThrottle`. Its arguments are RATIO PID THREAD_ID...

It begins at the first byte of its input, and exits at the input's end.
"""

import contextlib
import os
import select
import sys
import time

from hitless_cloud.linux import ptrace

_PERIOD_S = 0.025


def _wait_for_end(timeout_s: float) -> bool:
    return bool(select.select([sys.stdin], [], [], timeout_s)[0])


def repeat_stops(ratio: float, pid: int, thread_ids: list[int]) -> None:
    while True:
        start_time = time.monotonic()
        with contextlib.ExitStack() as stack:
            for thread_id in thread_ids:
                os.stat(f"/proc/{pid}/task/{thread_id}")  # IDs are reused.
                stack.enter_context(ptrace.suspend_thread(thread_id))
            _wait_for_end(_PERIOD_S * ratio)
        # By the measured time, so a delay of this process does not exceed the ratio.
        if _wait_for_end((time.monotonic() - start_time) * (1 / ratio - 1)):
            return


if __name__ == "__main__":
    qemu_pid, *cpu_thread_ids = map(int, sys.argv[2:])
    try:
        if os.read(sys.stdin.fileno(), 1):
            repeat_stops(float(sys.argv[1]), qemu_pid, cpu_thread_ids)
    except OSError as error:
        sys.exit(f"cannot throttle the QEMU process {qemu_pid}: {error}")
