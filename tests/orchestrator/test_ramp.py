"""After the canaries, hosts change at a growing rate, under the analysis and without a barrier."""

import asyncio

import pytest

from hitless.orchestrator.control.analysis.analyzer import Analyzer
from hitless.orchestrator.control.analysis.rotation import MAX_NODE_COUNT, Rotation
from hitless.orchestrator.driver import Metric, Sample
from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import Interval, NodeState
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.schedule import compute_ramp_interval_s
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import finish_without_loss, set_loss, wait_for_reversal


def list_start_times(cloud):
    starts = (e for e in cloud.world.journal if type(e.record) is records.MaintenanceStarted)
    return [entry.time for entry in starts if entry.record.runs_guests]


async def wait_for_hosts(cloud, count):
    await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) >= count, interval_s=0.1)


@on_virtual_loop
async def test_default_upgrade_takes_three_soaks_and_the_ramp():
    async with Cloud(host_count=32) as cloud:
        await cloud.apply(soak_s=60, finalize=True)
        status = await cloud.wait_for_state("finalized")
        assert status.finished_at - status.started_at == pytest.approx(30 + 3 * 60 + 15, abs=10)
        assert cloud.list_records(records.SoakStarted) == [records.SoakStarted(0)]
        assert len(cloud.list_records(records.StepSoakFinished)) == 5


@on_virtual_loop
async def test_hosts_double_at_equal_intervals():
    async with Cloud(host_count=32) as cloud:
        await cloud.apply(soak_s=20, ramp_s=400)
        await wait_for_hosts(cloud, 3)
        ramp_end = cloud.get_status().ramp_end
        assert (await cloud.wait_for_state("ready_to_finalize")).ramp_end is None
        times = list_start_times(cloud)
        assert times[-1] == pytest.approx(ramp_end, abs=1)
        offsets_s = [times[count - 1] - times[1] for count in (4, 8, 16, 32)]
        assert offsets_s == pytest.approx([100, 200, 300, 400], abs=1)
        plan = cloud.orchestrator.state.operation.plan
        intervals_s = [compute_ramp_interval_s(plan, Policy(), count) for count in range(40)]
        assert sum(intervals_s) == pytest.approx(75)


def test_default_ramp_grows_with_the_fleet():
    assert [Policy().get_ramp_s(count) for count in (400, 2000, 10_000)] == [75, 375, 600]


@pytest.mark.parametrize("event", ["pause", "takeover", "clock jump"])
@on_virtual_loop
async def test_no_event_gives_the_ramp_a_burst(event, monkeypatch):
    async with Cloud(host_count=32) as cloud:
        await cloud.apply(soak_s=20, ramp_s=400)
        await wait_for_hosts(cloud, 4)
        if event == "pause":
            await cloud.orchestrator.pause(actor="test")
            await asyncio.sleep(600)
            await cloud.resume()
        elif event == "takeover":
            cloud.leaders.kill()
        else:
            clock = cloud.orchestrator.environment.clock
            get_time = clock.get_time
            monkeypatch.setattr(clock, "get_time", lambda: get_time() + 600)
        await asyncio.sleep(40)  # The next intervals are 32, 26 and 22 s.
        assert len(cloud.list_changed_hosts()) in (5, 6)


@on_virtual_loop
async def test_operator_shortens_a_slow_ramp():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=20, ramp_s=7200)
        await wait_for_hosts(cloud, 2)
        await cloud.orchestrator.change_policy({"ramp_s": 0}, actor="test")
        await cloud.wait_for_state("ready_to_finalize", timeout_s=40)


@on_virtual_loop
async def test_suspicion_stops_the_ramp_before_harm_is_proven():
    async with Cloud(host_count=32) as cloud:
        await cloud.apply(soak_s=20, ramp_s=20)
        await wait_for_hosts(cloud, 4)
        set_loss(cloud, 0.02, "host")
        await wait_for_reversal(cloud)
        [harm] = [e for e in cloud.world.journal if isinstance(e.record, records.HarmFound)]
        times = [time for time in list_start_times(cloud) if time < harm.time]
        assert len(times) <= 8
        assert harm.time - times[-1] > 5
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_ramp_pauses_while_no_changed_host_has_samples():
    async with Cloud(host_count=32) as cloud:
        await cloud.apply(soak_s=20, ramp_s=400)
        await wait_for_hosts(cloud, 2)
        set_loss(cloud, None, "host")
        status = await cloud.wait_for_state("paused")
        assert {item.reason for item in status.blockers} == {"precondition_failed"}
        await asyncio.sleep(300)
        assert (cloud.get_status().state, len(cloud.list_changed_hosts())) == ("paused", 2)
        set_loss(cloud, 0)
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_rotation_finds_the_one_host_that_is_harmed():
    async with Cloud(host_count=40) as cloud:
        set_loss(cloud, 0.02, "host-27")
        await cloud.apply(soak_s=120, ramp_s=0, finalize=True)
        status = await wait_for_reversal(cloud)
        assert [item.subject for item in status.blockers] == ["host-27/probe.loss"]
        assert (status.can_roll_back, cloud.list_changed_hosts("1")) == (True, ["host-27"])
        assert cloud.list_records(records.HarmFound)[0].steps == ("activate",)
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_harm_on_all_hosts_after_activation_only_lowers_the_cap():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("activate")
        set_loss(cloud, 0.02, "host")
        await wait_for_reversal(cloud)
        assert (cloud.world.version.cap, cloud.list_changed_hosts("1")) == ("1", [])


@on_virtual_loop
async def test_gate_of_an_earlier_host_is_repeated_during_the_ramp():
    async with Cloud(host_count=32) as cloud:
        await cloud.apply(soak_s=20, ramp_s=400)
        await wait_for_hosts(cloud, 3)
        host = cloud.list_changed_hosts()[-1]
        cloud.world.nodes[host].defective_release = "2"
        await wait_for_reversal(cloud)
        assert cloud.list_records(records.HarmFound)[0].nodes == (host,)
        assert len(cloud.list_changed_hosts()) == 3


def test_rotation_visits_each_host_and_keeps_a_suspect():
    hosts = [f"host-{index}" for index in range(100)]
    rotation, roles, visited = Rotation(), dict.fromkeys(hosts, "host"), set()
    for now_s in range(180):
        rotation.end_turns(now_s, {"host-9"}, lambda host: True)
        names = rotation.select_nodes(roles, (), hosts[:6], hosts, now_s)
        assert len(names) == MAX_NODE_COUNT
        assert {*hosts[:6], "host-9"} <= {*names}
        visited.update(names)
    assert visited == set(hosts)
    rotation.end_turns(220, {"host-9"}, lambda host: True)  # No host waits for its first turn.
    assert rotation.select_nodes(roles, (), hosts[:6], hosts, 220) == names


@on_virtual_loop
async def test_canary_that_harms_beside_the_expansion_is_named_and_both_are_reverted():
    async with Cloud() as cloud:
        set_loss(cloud, 0.02, "control")
        await cloud.apply(soak_s=60)
        await wait_for_reversal(cloud)
        [harm] = cloud.list_records(records.HarmFound)
        assert (harm.soak, harm.nodes) == ("role:control", ("control-0",))
        assert cloud.world.converted_row_counts == {}
        await finish_without_loss(cloud)


@pytest.mark.parametrize(("stall_s", "is_harm"), [(8, False), (30, True)])
@on_virtual_loop
async def test_failed_recheck_of_a_later_host_is_confirmed_once(stall_s, is_harm):
    async with Cloud() as cloud:
        await cloud.apply(soak_s=20)
        await cloud.wait_for_soak("activate")
        await asyncio.sleep(cloud.get_status().soak_end - cloud.get_status().time - 1)
        cloud.world.nodes["host-5"].defective_release = "2"
        await asyncio.sleep(stall_s)
        cloud.world.nodes["host-5"].defective_release = ""
        await cloud.wait_for_state("paused" if is_harm else "ready_to_finalize")
        assert bool(cloud.list_records(records.HarmFound)) == is_harm


@on_virtual_loop
async def test_endlessly_undecided_test_is_named(monkeypatch):
    async with Cloud() as cloud:
        await cloud.apply(soak_s=20, ramp_s=400)
        await wait_for_hosts(cloud, 2)
        monkeypatch.setattr(Analyzer, "list_undecided", lambda self: [("host-1", "probe.loss")])
        [blocker] = (await cloud.wait_for_state("paused", timeout_s=310)).blockers
        assert (blocker.subject, len(cloud.list_changed_hosts())) == ("host-1/probe.loss", 2)


@pytest.mark.parametrize(
    ("kind", "phase", "has_past", "has_reference", "is_harm"),
    [
        ("latency", "changed", False, True, False),  # In rotation, on a slow machine.
        ("latency", "shared", False, True, False),
        ("latency", "changed", True, True, True),
        ("latency", "canary", False, True, True),
        ("gauge", "changed", True, False, False),  # A conductor that gains connections.
        ("gauge", "changed", False, True, True),
        ("gauge", "shared", True, False, True),
    ],
)
def test_only_a_valid_comparison_finds_harm(kind, phase, has_past, has_reference, is_harm):
    analyzer, harmful = Analyzer([Metric("metric", kind, ("host",), min_effect=1)], {}), []
    for time_s in range(120):
        nodes, values = {}, {"other": 5}
        if has_reference:
            nodes["other"] = NodeState("host", "unchanged")
        if time_s >= 30:
            nodes["node"], values["node"] = NodeState("host", phase, "change"), 50 * time_s
        elif has_past:
            nodes["node"], values["node"] = NodeState("host", "unchanged"), 5
        samples = [Sample(name, "metric", values=(values[name],)) for name in nodes]
        harmful += analyzer.add_interval(Interval(time_s, nodes, samples))
    assert bool(harmful) == is_harm
