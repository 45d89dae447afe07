"""The fault sequences in scenarios/database."""

import pytest

from tests.support.lab import SCENARIO_DIRECTORY, run_scenario_file

pytestmark = [pytest.mark.lab, pytest.mark.xfail(reason="Patroni's failover loses writes or hangs")]


@pytest.mark.parametrize(
    "name", ["gap-and-empty-primary", "old-standby-and-lost-primary", "unreachable-primary-port"]
)
def test_fault_sequence_keeps_every_promise(name, tmp_path):
    report = run_scenario_file(SCENARIO_DIRECTORY / "database" / f"{name}.toml", tmp_path)
    assert report["faults"] and all(fault["fired"] for fault in report["faults"])
