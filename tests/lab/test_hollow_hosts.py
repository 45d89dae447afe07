import ast
import re
import subprocess
import sys

import pytest

from tests.support.lab import SCENARIO_DIRECTORY


@pytest.mark.lab
def test_hollow_hosts_are_upgraded_and_migrate_guests():
    command = [sys.executable, "-m", "benchmarks.scale", "upgrade", "ledger", "--hosts", "80"]
    result = subprocess.run(command, capture_output=True, text=True, cwd=SCENARIO_DIRECTORY.parent)
    assert result.returncode == 0, result.stdout + result.stderr
    _, upgrade, ledger = map(ast.literal_eval, re.findall("hollow hosts: (.*)", result.stdout))
    assert (upgrade["state"], upgrade["completed_host_count"]) == ("finalized", 81)
    assert (upgrade["pause_count"], upgrade["error_count"]) == (0, 0), result.stdout
    assert ledger["migrations_per_s"] > 0
