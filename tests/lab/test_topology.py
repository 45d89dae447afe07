from pathlib import Path

from hitless_lab.launcher.topology import plan_nodes
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import load_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def list_host_machines(name, machine_count):
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml")
    nodes = plan_nodes(scenario, expand_scenario(scenario), Path("/lab"), machine_count)
    return [node.machine for node in nodes if node.host]


def test_hosts_fill_the_remaining_machines_in_blocks():
    assert list_host_machines("machines", 10) == [7] * 6 + [8] * 6 + [9] * 6


def test_rack_with_an_uplink_limit_stays_on_one_machine():
    assert list_host_machines("drain-mixed", 4) == [1] * 8 + [2] * 4 + [3] * 4
