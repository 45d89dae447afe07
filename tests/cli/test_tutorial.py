import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
EXPECTED_OUTPUT = (
    "\nhello\n",
    "1 to reboot",
    "Expected to pause: insufficient_capacity",
    "Blocked: member_unreachable\n  host-2/compute_agent",
    "Blocked: insufficient_capacity",
    "ready_to_finalize: upgrade",
    "rolled_back: rollback from release 2 to 1",
    "Upgrade from release 1 to 2: finalized",
    "packet loss",
)


@pytest.mark.lab
def test_commands_of_the_tutorial_do_what_it_says(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/tutorial.md").read_text(), re.S)
    environment = os.environ | {
        "HITLESS_LAB_DIRECTORY": str(tmp_path),
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SHELLOPTS": "errexit:pipefail",  # Also reaches the shell that `lab exec` starts.
    }
    # In its own PID namespace, so that a failure leaves neither the lab nor the ping running.
    result = subprocess.run(
        ["unshare", "--pid", "--kill-child", "--mount-proc", "bash"],
        input="".join(blocks),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=environment,
        cwd=REPOSITORY,
        timeout=400,
    )
    output = result.stdout
    assert result.returncode == 0, output
    assert re.search(".*".join(map(re.escape, EXPECTED_OUTPUT)), output, re.S), output
    sent, received = map(int, re.findall(r"(\d+) packets transmitted, (\d+) received", output)[0])
    assert received >= sent - 1 > 100  # SIGINT may precede the last reply.
