"""Guests that the released code started, on a host whose processes are killed."""

import pytest

from tests.support.lab import run_scenario_file, write_scenario
from tests.upgrade.released import OLDEST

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
    # Three handoffs have no fault, so one delay of a prober leaves the run with evidence.
    fleet = {"host_count": 6, "host_classes": [{"count": 6, "memory_mib": 48}]}
    guests = {"sizes": [{"memory_mib": 4, "count": 24}]}
    path = write_scenario(
        tmp_path,
        "released-upgrade",
        upgrade=OLDEST.upgrade_table,
        fleet=fleet,
        guests=guests,
        faults=faults,
    )
    report = run_scenario_file(path, tmp_path)
    assert [fault["fired"] for fault in report["faults"]] == [True] * 4
