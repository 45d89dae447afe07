"""Runs docs/static-driver.md: two versions of Datasette, with real servers and node agents."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
EXPECTED_OUTPUT = (
    "Serving 0.64.8 0.64.8 0.64.8",
    "web.check of release defective failed",
    "apply exited with 3",
    "rolled_back: rollback from release defective to 0.64.8",
    "Serving 0.64.8 0.64.8 0.64.8",
    "Serving 0.65.1 0.65.1 0.65.1",
    "rolled_back: rollback from release 0.65.1 to 0.64.8",
    "Serving 0.64.8 0.64.8 0.64.8",
    "finalized",
    "Serving 0.65.1 0.65.1 0.65.1",
    "CREATE TABLE products (name TEXT, cents INTEGER)",
)
EXPECTED_RESPONSE = '[{"name": "tea", "cents": 250}, {"name": "coffee", "cents": 325}] 200'


def run_guide(directory):
    """Return the output. Only the installation has an uplink, and no process outlives the call."""
    guide = (REPOSITORY / "docs/static-driver.md").read_text()
    install, *steps, stop = re.findall(r"```sh\n(.*?)```", guide, re.S)
    save_history = 'hitless history --all --json >"$FLEET/history.json"\n'
    script = directory / "steps.sh"
    script.write_text("".join(["ip link set lo up\n", *steps, save_history, stop]))
    command = f"{install}unshare --net bash {script}"
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SHELLOPTS": "errexit:pipefail",
        "TMPDIR": str(directory),
    }
    result = subprocess.run(
        ["unshare", "--pid", "--kill-child", "--mount-proc", "bash", "-c", command],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=environment,
        cwd=REPOSITORY,
        timeout=500,
    )
    logs = [path.read_text()[-2000:] for path in sorted(directory.glob("*/logs/[sw]*.log"))]
    assert result.returncode == 0, "\n".join([*logs, result.stdout])
    return result.stdout


def split_operations(entries):
    operations = []
    for entry in entries:
        if entry["record"]["type"] == "operation_started":
            operations.append([])
        if operations:
            operations[-1].append(entry["record"] | {"epoch": entry["epoch"]})
    return operations


@pytest.mark.lab
def test_guide_upgrades_datasette_and_no_request_fails():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o755)  # For the user postgres.
        output = run_guide(directory)
        [fleet] = (path.parent for path in directory.glob("*/responses"))
        responses = (fleet / "responses").read_text().splitlines()
        entries = json.loads((fleet / "history.json").read_text())
    print(output)

    assert re.search(".*".join(map(re.escape, EXPECTED_OUTPUT)), output, re.S)
    assert set(responses) == {EXPECTED_RESPONSE}
    assert len(responses) > 500
    defective, _, interrupted, _, _ = split_operations(entries)
    assert {item["node"] for item in defective if item["type"] == "action_started"} == {"web-1"}
    switched = [item["node"] for item in interrupted if item["type"] == "action_started"]
    assert switched == ["web-1", "web-2", "web-3"]
    epochs = [item["epoch"] for item in interrupted if item.get("node") == "web-2"]
    assert epochs[0] < epochs[-1], "the leader was not killed during the maintenance of web-2"
