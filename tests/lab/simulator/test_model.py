"""The simulator's own parts, and that its checker notices a broken planner or cloud."""

import asyncio
import contextlib
import random
import tomllib

import pytest
from msgspec.structs import replace

from hitless.orchestrator.planning.drain.bandwidth import Bandwidth
from hitless.orchestrator.planning.drain.planner import Planner
from hitless.orchestrator.planning.dry_run.loop import DeadlockError
from hitless.placement import rules
from hitless_lab.layout import PlannedHost, expand_scenario
from hitless_lab.scenario import convert_scenario
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.export import format_scenario
from hitless_lab.simulator.ledger import Ledger
from hitless_lab.simulator.loop import get_time, run_virtual
from hitless_lab.simulator.network import Network
from hitless_lab.simulator.run import Simulation, simulate_scenario
from tests.support.simulation import build_scenario


def test_the_loop_reports_a_deadlock():
    with pytest.raises(DeadlockError):
        run_virtual(asyncio.Event().wait())


def test_links_are_shared_by_max_min_fairness():
    async def measure_transfers():
        network, hosts = Network(stall_timeout_s=10), {}
        for name, mib_per_s in {"a": 100, "b": 100, "slow": 20}.items():
            hosts[name] = PlannedHost(name, "rack", "general", 1, mib_per_s, 0, False)
            network.set_capacity(name, mib_per_s)

        async def transfer(destination, mib):
            with network.open_flow(hosts["a"], hosts[destination]) as flow:
                await flow.transfer(mib)
            return get_time()

        return await asyncio.gather(transfer("slow", 20), transfer("b", 180))

    assert run_virtual(measure_transfers()) == pytest.approx([1, 2])


@pytest.mark.parametrize("seed", range(10))
def test_every_flow_has_a_bottleneck_after_any_change(seed):
    """Max-min fairness: no link is overloaded, and each flow is the fastest on a saturated one."""
    generator = random.Random(seed)
    hosts = [PlannedHost(f"h{i}", f"r{i % 3}", "general", 1, 0, 0, False) for i in range(12)]
    names = [host.name for host in hosts] + ["r0", "r1", "r2"]

    async def change_flows():
        network, stacks = Network(stall_timeout_s=10), {}
        for name in names:
            network.set_capacity(name, generator.choice([100, 100, 250]))
        for _ in range(400):
            if generator.random() < 0.1:
                network.set_capacity(generator.choice(names), generator.choice([0, 10, 100, 400]))
            elif len(stacks) > generator.randrange(24):
                stacks.pop(generator.choice(list(stacks))).close()
            else:
                stack = contextlib.ExitStack()
                stacks[stack.enter_context(network.open_flow(*generator.sample(hosts, 2)))] = stack
            for flow in stacks:
                spare = {
                    link: link.capacity_mib_per_s - sum(item.mib_per_s for item in link.flows)
                    for link in flow.links
                }
                assert min(spare.values()) > -1e-6
                assert any(
                    value < 1e-6 and all(o.mib_per_s < flow.mib_per_s + 1e-6 for o in link.flows)
                    for link, value in spare.items()
                )

    run_virtual(change_flows())


def simulate_fault(**fields):
    fault = {"id": "fault", "when": {"event": "upgrade_started"}} | fields
    expected = {"allowed_pauses": [{"reason": "member_unreachable"}]}
    report = simulate_scenario(build_scenario(faults=[fault], expected=expected))
    assert report.result == "pass", report.violations
    return report


def test_host_faults_cost_time_or_attempts():
    healthy = simulate_scenario(build_scenario())
    slow = simulate_fault(action="slow_host", target={"rack": 0}, speed_ratio=0.1)
    assert slow.slot_time_ratios["copying"] > healthy.slot_time_ratios["copying"]
    late = simulate_fault(action="fail_reboot", target={"host": 0}, duration_s=900)
    assert late.eligible_hosts_done_s > 900 > healthy.eligible_hosts_done_s
    failing = simulate_fault(action="fail_migrations", ratio=0.1)
    assert failing.extra["aborted_migration_count"] > healthy.extra["aborted_migration_count"]


def ignore_groups(monkeypatch):
    def find_refusal(guest, host, free_mib, occupied_domains):
        return rules.find_refusal(guest, host, free_mib, ())

    for module in (
        "hitless.orchestrator.planning.drain.destinations",
        "hitless_lab.simulator.ledger",
    ):
        monkeypatch.setattr(f"{module}.find_refusal", find_refusal)


def ignore_cordons(monkeypatch):
    def schedule_on_cordoned_host(ledger, guest):
        cordoned = (host.name for host in ledger.hosts.values() if host.cordons)
        return next(cordoned, None) or schedule(ledger, guest)

    schedule = Ledger._schedule
    monkeypatch.setattr(Ledger, "_schedule", schedule_on_cordoned_host)


def ignore_bandwidth(monkeypatch):
    monkeypatch.setattr(Bandwidth, "add_rate", lambda *_: None)


def skip_drains(monkeypatch):
    async def do_nothing(*_):
        return True

    monkeypatch.setattr(Planner, "drain", do_nothing)
    monkeypatch.setattr(SimulatedDriver, "prepare_reboot", do_nothing)


def ignore_host_limit(monkeypatch):
    def create_policy(upgrade, **options):
        return replace(real(upgrade, **options), max_hosts_in_maintenance=3)

    real = type(build_scenario().upgrade).create_policy
    monkeypatch.setattr("hitless_lab.scenario.Upgrade.create_policy", create_policy)


@pytest.mark.parametrize(
    ("apply_defect", "expected_detail"),
    [
        (ignore_groups, "share a host"),
        (ignore_cordons, "was placed on cordoned"),
        (ignore_bandwidth, "are admitted on"),
        (skip_drains, "during its reboot"),
        (ignore_host_limit, "host nodes are in maintenance"),
    ],
)
def test_the_checker_reports_a_defect(monkeypatch, apply_defect, expected_detail):
    scenario = build_scenario(
        12,
        guests={"anti_affinity_groups": [{"group_count": 10, "member_count": 4}]},
        churn={"creates_per_minute": 120, "created_sizes_mib": [8]},
    )
    assert simulate_scenario(scenario).result == "pass"
    apply_defect(monkeypatch)
    report = simulate_scenario(scenario)
    assert report.result == "fail"
    assert any(expected_detail in item.detail for item in report.violations)


def test_an_unmodelled_fault_makes_the_run_invalid():
    fault = {"id": "full", "when": {"event": "drain_started"}, "action": "fill_disk"}
    report = simulate_scenario(build_scenario(faults=[fault]))
    assert report.result == "invalid"
    assert "does not model action='fill_disk'" in report.invalid_reasons[0]


def test_an_exported_fleet_is_the_same_fleet():
    def describe_fleet(scenario):
        layout = expand_scenario(scenario)
        return layout.hosts, {
            (item.host, item.memory_mib, item.dirty_mib_per_s, item.group[-1:], item.group_scope)
            for item in layout.guests
        }

    async def export_scenario():
        simulation = Simulation(original, expand_scenario(original))
        plan = await simulation.leaders.call(lambda item: item.create_plan("2", simulation.policy))
        plan = replace(plan, reboot_duration_s=original.fleet.reboot_duration_s)
        return format_scenario(plan, simulation.world.ledger.hosts.values())

    original = build_scenario(
        12,
        upgrade={"max_hosts_in_maintenance": 3, "max_throttle_ratios": {"general": 0.2}},
        fleet={"racks": [{"count": 3, "host_count": 4}], "reboot_required_ranges": [[2, 10]]},
        guests={"anti_affinity_groups": [{"group_count": 5, "member_count": 2, "scope": "rack"}]},
    )
    exported = convert_scenario(tomllib.loads(run_virtual(export_scenario())))
    assert describe_fleet(exported) == describe_fleet(original)
    assert exported.upgrade == original.upgrade
    assert simulate_scenario(exported).result == "pass"
