import os
import subprocess
import sys
import time

import pytest

from hitless.control_node import MONOTONIC_TIME_SOURCE
from hitless_lab.launcher.clock import CLOCK_SKEW_SOURCE
from hitless_lab.launcher.commands import compile_library

# Prints gettimeofday() and time(), after a step of the wall clock by 3,600 s.
PROGRAM = """
import ctypes, struct, sys
with open(sys.argv[1], "r+b") as file:
    file.write(struct.pack("q", 3600))
process, value = ctypes.CDLL(None), (ctypes.c_long * 2)()
process.gettimeofday(value, None)
process.time.restype = ctypes.c_long
print(value[0], process.time(None))
"""


@pytest.mark.parametrize(
    ("sources", "expected_step_s"),
    [([CLOCK_SKEW_SOURCE], 3600), ([MONOTONIC_TIME_SOURCE, CLOCK_SKEW_SOURCE], 0)],
)
def test_step_reaches_certificate_checks_and_not_timers(tmp_path, sources, expected_step_s):
    (offset_path := tmp_path / "offset").write_bytes(bytes(8))
    libraries = [tmp_path / f"{source.stem}.so" for source in sources]
    for source, library in zip(sources, libraries, strict=True):
        compile_library(source, library, f'-DOFFSET_FILE="{offset_path}"')
    environment = os.environ | {"LD_PRELOAD": ":".join(map(str, libraries))}
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, offset_path], env=environment)
    steps_s = [int(word) - time.time() for word in output.split()]
    assert steps_s == pytest.approx([expected_step_s, 3600], abs=60)
