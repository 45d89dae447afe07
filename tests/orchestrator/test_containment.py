"""Harm passes no canary, a failed host stays out of service, and nothing overruns the window."""

import asyncio

import pytest

from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.control.pauses import MAX_BLOCKER_COUNT, merge_failures
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import DEFAULT_WINDOW_S
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.orchestrator.runtime.recorder import Recorder
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import set_loss, wait_for_reversal
from tests.orchestrator.test_parts import MemoryJournal
from tests.orchestrator.test_replacement import FIX, create_cloud, pause_upgrade
from tests.orchestrator.test_schedules import REBOOTS, list_times
from tests.support.known_issues import expect_known_issue, mark_known_issue


def silence_guests(monkeypatch, host):
    """From its switch on, the guests of `host` fail each check whose baseline expects an answer."""
    record_baseline, check_node = SimulatedDriver.record_baseline, SimulatedDriver.check_node
    silent_hosts = set()

    async def record_silence(driver, node):
        return b"silent" if node in silent_hosts else await record_baseline(driver, node)

    async def check_guests(driver, node, baseline):
        if baseline == b"silent":
            return []
        if node == host and driver._world.nodes[node].release == "2":
            silent_hosts.add(node)
            driver._world.order_checker.allow_repetition(node)
        if node in silent_hosts:
            return [Blocker("guest_probe_failed", "guest", "does not answer")]
        return await check_node(driver, node, baseline)

    monkeypatch.setattr(SimulatedDriver, "record_baseline", record_silence)
    monkeypatch.setattr(SimulatedDriver, "check_node", check_guests)


@pytest.mark.parametrize("event", ["takeover", "deferral"])
@on_virtual_loop
async def test_host_that_fails_its_restore_stays_cordoned_until_a_resume(monkeypatch, event):
    silence_guests(monkeypatch, "host-0")
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("paused")
        await asyncio.sleep(120)
        if event == "takeover":
            cloud.leaders.kill()
        else:
            manual = ManualOperations(cloud.orchestrator)
            await manual.defer_host("host-0", deferred=True, actor=ACTOR)
        await asyncio.sleep(120)
        assert cloud.world.ledger.hosts["host-0"].cordons == ("upgrade",)
        await cloud.resume()
        await cloud.wait_until(lambda: not cloud.world.ledger.hosts["host-0"].cordons, 120)


@pytest.mark.parametrize("is_postponed", [False, True])
@on_virtual_loop
async def test_canary_of_a_class_with_reboots_is_a_host_that_reboots(is_postponed):
    fleet = {"reboot_required_ranges": [[0 if is_postponed else 4, 7]]}
    async with Cloud(fleet=fleet, upgrade={"max_hosts_in_maintenance": 4}) as cloud:
        if is_postponed:
            await ManualOperations(cloud.orchestrator).postpone_reboot("host-0", actor=ACTOR)
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("wave:1")
        [canary] = cloud.list_changed_hosts()
        assert cloud.world.nodes[canary].boot_count > cloud.world.nodes["host-0"].boot_count


@on_virtual_loop
async def test_chosen_canary_that_does_not_reboot_is_joined_by_one_that_does():
    async with Cloud(fleet={"reboot_required_ranges": [[4, 7]]}) as cloud:
        await cloud.apply(soak_s=60, canary_hosts=("host-1",))
        await cloud.wait_for_soak("wave:1")
        chosen, other = cloud.list_changed_hosts()
        assert chosen == "host-1" and other in cloud.world.reboot_nodes


@on_virtual_loop
async def test_host_in_maintenance_is_the_only_canary_of_a_correction(monkeypatch):
    async def fetch_class(nodes, node):
        return "only"

    monkeypatch.setattr("hitless.orchestrator.runtime.survey.fetch_hardware_class", fetch_class)
    async with create_cloud([2]) as cloud:
        for host in cloud.hosts:
            cloud.world.nodes[host].hardware_class = ""  # Only its node agent knows it.
        set_loss(cloud, 0.02, "host", FIX)
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.orchestrator.state.migrations)
        await pause_upgrade(cloud)
        await asyncio.sleep(30)
        await cloud.apply(FIX, soak_s=60)
        await wait_for_reversal(cloud)
        actions = cloud.list_records(records.ActionStarted)
        assert len({a.node for a in actions if a.release == FIX and a.node in cloud.hosts}) == 1


@pytest.mark.parametrize(
    ("reason", "needs_operator"), [("step_failed", False), ("api_unhealthy", True)]
)
def test_full_pause_keeps_the_blocker_that_needs_an_operator(reason, needs_operator):
    operation = Operation(1, plan=None, policy=None, window_end=0, started_at=0)
    names = (f"host-{index}" for index in range(MAX_BLOCKER_COUNT + 4))
    outage = Failure(tuple(Blocker("member_unreachable", name, "is silent") for name in names))
    operation.pause = merge_failures(operation, [outage])
    blocker = Blocker(reason, "canary", "has failed")
    operation.pause = merge_failures(operation, [outage, Failure((blocker,), needs_operator)])
    assert operation.pause.needs_resume and operation.pause.blockers[0] == blocker
    assert len(operation.pause.blockers) == MAX_BLOCKER_COUNT
    assert merge_failures(operation, [outage]) is None


@pytest.mark.parametrize("return_s", [190, 400])
@on_virtual_loop
async def test_drain_that_a_pause_has_halted_does_not_overrun_the_window(monkeypatch, return_s):
    start_migration = SimulatedDriver.start_migration

    async def start_slowly(*arguments, **options):
        await asyncio.sleep(5)
        return await start_migration(*arguments, **options)

    monkeypatch.setattr(SimulatedDriver, "start_migration", start_slowly)
    async with Cloud(**REBOOTS) as cloud:
        await cloud.apply(window_s=200)
        await cloud.wait_until(
            lambda: "role:host" in cloud.orchestrator.state.operation.started_steps
        )
        cloud.stop_component("network-0", "network_agent")
        await asyncio.sleep(return_s - asyncio.get_running_loop().time())
        cloud.continue_components("network-0")
        await asyncio.sleep(300)
        status = cloud.get_status()
        assert [item.reason for item in status.blockers] == ["window_closing"]
        assert cloud.list_records(records.MigrationStarted)
        changes = (records.MigrationStarted, records.ActionStarted, records.ActionFinished)
        assert max(list_times(cloud, changes)) < 200
        await cloud.resume(window_s=3600)
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_chosen_window_of_the_default_length_does_not_start_again():
    async with Cloud() as cloud:
        await cloud.apply(is_window_chosen=True)
        await pause_upgrade(cloud)
        await asyncio.sleep(60)
        await cloud.resume()
        assert cloud.get_status().window_end - cloud.get_status().started_at <= DEFAULT_WINDOW_S


@on_virtual_loop
async def test_standby_whose_clock_is_ahead_does_not_shorten_a_soak(monkeypatch):
    async with Cloud() as cloud:
        journal, clock = MemoryJournal(), cloud.world.clock
        journal.entries = cloud.world.journal
        standby = Recorder(journal, clock)

        def promote_standby(leader_journal, *_):
            standby._journal = leader_journal
            return standby

        await cloud.apply(soak_s=300)
        while not (standby.state.operation and standby.state.operation.soak_started_at):
            await asyncio.sleep(1)
            await standby.load()
        get_time = clock.get_time
        monkeypatch.setattr(clock, "get_time", lambda: get_time() + 600)
        monkeypatch.setattr("hitless.orchestrator.runtime.core.Recorder", promote_standby)
        cloud.leaders.kill()
        await asyncio.sleep(290)
        assert cloud.list_records(records.SoakFinished) == []
        await asyncio.sleep(30)
        assert cloud.list_records(records.SoakFinished) != []


@mark_known_issue("clock-step-ends-waits")
@on_virtual_loop
async def test_new_server_whose_clock_is_ahead_does_not_shorten_a_soak(monkeypatch):
    async with Cloud() as cloud:
        await cloud.apply(soak_s=300)
        await cloud.wait_for_soak("wave:1")
        get_time = cloud.world.clock.get_time
        monkeypatch.setattr(cloud.world.clock, "get_time", lambda: get_time() + 600)
        cloud.leaders.kill()
        await asyncio.sleep(290)
    with expect_known_issue():
        assert cloud.list_records(records.SoakFinished) == []
