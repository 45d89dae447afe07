"""A released server reads this version's requests as the operator meant them."""

import os
import subprocess
import sys
from unittest import mock

import msgspec
import pytest

from hitless.cli.client import OperatorClient
from hitless.cli.durations import Window
from hitless.cli.policy_options import build_policy
from hitless.server.api.messages import ApplyRequest
from tests.upgrade.released import LATEST, extract_commit

DECODE_SCRIPT = """import sys, msgspec
from hitless.server.api.messages import ApplyRequest
policy = msgspec.json.decode(sys.stdin.read(), type=ApplyRequest).policy
print(policy.wave_ratios, policy.has_explicit_window)"""


@pytest.mark.parametrize("options", [{}, {"window": Window(8 * 3600)}])
async def test_plan_keeps_the_waves_and_a_chosen_window(tmp_path, options):
    client = mock.AsyncMock()
    await OperatorClient.plan(
        client, ApplyRequest("2", await build_policy(None, options, "upgrade"))
    )
    source = extract_commit(tmp_path / "released", LATEST.commit) / "src"
    output = subprocess.check_output(
        [sys.executable, "-Pc", DECODE_SCRIPT],
        input=msgspec.json.encode(client.request.call_args.args[-1]),
        env=os.environ | {"PYTHONPATH": str(source)},
    )
    assert output.decode() == f"(0.05, 0.25, 0.5) {bool(options)}\n"
