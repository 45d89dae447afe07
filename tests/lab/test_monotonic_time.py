import os
import subprocess
import sys
import time

import pytest

from hitless.lab.launcher.commands import compile_library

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
    [(["clock_skew.c"], 3600), (["monotonic_time.c", "clock_skew.c"], 0)],
)
def test_step_reaches_certificate_checks_and_not_timers(tmp_path, sources, expected_step_s):
    (offset_path := tmp_path / "offset").write_bytes(bytes(8))
    for source in sources:
        compile_library(source, tmp_path / f"{source}.so", f'-DOFFSET_FILE="{offset_path}"')
    environment = os.environ | {"LD_PRELOAD": ":".join(f"{tmp_path}/{s}.so" for s in sources)}
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, offset_path], env=environment)
    steps_s = [int(word) - time.time() for word in output.split()]
    assert steps_s == pytest.approx([expected_step_s, 3600], abs=60)
