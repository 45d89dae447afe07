"""Guests that the released code started, on a host whose processes are killed."""

import pytest

from tests.support.lab import run_scenario_file, write_scenario
from tests.upgrade.released import UPGRADE_TABLE

pytestmark = pytest.mark.lab


def test_node_agent_and_hypervisor_are_killed_together(tmp_path):
    """Before the handoff, which kills a released hypervisor, and after it."""
    faults = [
        {
            "id": f"{component}-{event}",
            "when": {"event": event},
            "action": "sigkill",
            "target": {"component": component, "host": 2},
        }
        for event in ("upgrade_started", "contract_ready")
        for component in ("node_agent", "hypervisor")
    ]
    path = write_scenario(tmp_path, "released-upgrade", upgrade=UPGRADE_TABLE, faults=faults)
    report = run_scenario_file(path, tmp_path)
    assert [fault["fired"] for fault in report["faults"]] == [True] * 4
