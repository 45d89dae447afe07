"""Blackouts, a hook's "later", notices, and the policy for guests that cannot migrate."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.hooks import RetryLater
from hitless.orchestrator.model.outstanding import list_outstanding
from hitless_lab.simulator.loop import VirtualClock
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import ScriptedHooks
from tests.orchestrator.test_schedules import (
    REBOOTS,
    START,
    format_period,
    format_schedule,
    list_commands,
    set_policy,
)

STRATEGIES = pytest.mark.parametrize("options", [{}, REBOOTS], ids=["switch", "drain"])


def list_entries(cloud, record_type, node=None):
    return [
        entry
        for entry in cloud.world.journal
        if isinstance(entry.record, record_type) and node in (None, records.get_node(entry.record))
    ]


def list_start_times(cloud, node):
    return [e.time - START for e in list_entries(cloud, records.MaintenanceStarted, node)]


def list_guest_ids(cloud, host):
    return tuple(guest.guest_id for guest in cloud.world.ledger.hosts[host].guests)


def create_pinned_guest(**fields):
    guest = {"name": "gpu", "hosts": [2], "memory_mib": 16, "migratable": False, **fields}
    return {**REBOOTS, "guests": {"named_guests": [guest]}}


@STRATEGIES
@on_virtual_loop
async def test_a_host_waits_out_its_blackout_while_the_others_go_on(options):
    async with Cloud(**options) as cloud:
        await cloud.apply(blackouts={"host-0": (format_period(5, 900),)})
        await asyncio.sleep(800)
        assert cloud.list_changed_hosts() == cloud.hosts[1:]
        assert [(w.node, w.reason, w.until) for w in cloud.get_status().waits] == [
            ("host-0", "blackout", START + 900)
        ]
        await cloud.wait_for_state("ready_to_finalize")
        assert min(list_start_times(cloud, "host-0")) >= 900
        assert cloud.list_pause_reasons() == set()


@STRATEGIES
@pytest.mark.parametrize("start_s", [0, 15, 60])
@on_virtual_loop
async def test_a_guest_is_neither_migrated_nor_handed_off_in_its_blackout(options, start_s):
    async with Cloud(**options) as cloud:
        guest_id = list_guest_ids(cloud, "host-7")[0]
        await cloud.apply(blackouts={guest_id: (format_period(start_s, 900),)})
        await asyncio.sleep(800)
        waits = cloud.get_status().waits
        (host,) = (name for name in cloud.hosts if guest_id in list_guest_ids(cloud, name))
        await cloud.wait_for_state("ready_to_finalize")
        moves = list_entries(cloud, (records.MigrationStarted, records.MigrationFinished))
        times = [entry.time - START for entry in moves if entry.record.move.guest_id == guest_id]
        times += (e.time - START for e in list_entries(cloud, records.ActionFinished, host))
        assert [time for time in times if start_s <= time < 900] == []
        assert len(waits) == (max(times) >= 900)
        assert all(guest_id in wait.detail for wait in waits)


@on_virtual_loop
async def test_a_host_that_is_not_selected_gets_no_notice():
    async with Cloud() as cloud:
        await cloud.apply(notice_s=100, hosts="name=host-1")
        await cloud.wait_for_state("paused")
        assert {record.node for record in cloud.list_records(records.NoticeIssued)} == {"host-1"}


@on_virtual_loop
async def test_a_new_blackout_withdraws_a_draining_host_and_keeps_the_other_blackouts():
    async with Cloud(**REBOOTS) as cloud:
        await cloud.apply(blackouts={"host-5": (format_period(0, 700),)})
        await cloud.wait_until(lambda: "host-0" in cloud.orchestrator.state.maintenances)
        await set_policy(cloud, blackouts={"host-0": (format_period(0, 9000),)})
        await asyncio.sleep(600)
        assert set(cloud.hosts) - set(cloud.list_changed_hosts()) == {"host-0", "host-5"}
        assert not cloud.world.ledger.hosts["host-0"].cordons
        await set_policy(cloud, blackouts={"host-0": ()})
        await cloud.wait_for_state("ready_to_finalize", 300)


@on_virtual_loop
async def test_a_rollback_keeps_the_blackouts():
    async with Cloud() as cloud:
        await cloud.apply(blackouts={"host-0": (format_period(200, 900),)})
        await asyncio.sleep(300)
        await cloud.roll_back()
        await cloud.roll_back()  # A repeated command has the same policy.
        await cloud.wait_for_state("rolled_back")
        first, second = list_start_times(cloud, "host-0")
        assert first < 200 and second >= 900


@on_virtual_loop
async def test_a_blackout_of_an_unknown_name_is_refused():
    async with Cloud() as cloud:
        blackouts = {"hots-0": (format_period(0, 10),)}
        with pytest.raises(RefusedError, match="hots-0"):
            await cloud.apply(blackouts=blackouts)
        await cloud.apply()
        with pytest.raises(RefusedError, match="hots-0"):
            await set_policy(cloud, blackouts=blackouts)
        assert list_commands(cloud) == [records.OperationStarted]


class DelayingHooks(ScriptedHooks):
    """The `before_host` hook of host-0 answers "later" until 1,200 s have passed."""

    async def run(self, kind, host, release):
        await super().run(kind, host, release)
        now = VirtualClock().get_time()
        is_late = (kind, host) == ("before_host", "host-0") and now < START + 1200
        return [RetryLater("step_failed", f"{host}/hook", "a backup runs", now + 100)] * is_late


@STRATEGIES
@on_virtual_loop
async def test_a_hook_s_later_delays_only_its_host(options):
    async with Cloud(**options) as cloud:
        hooks = DelayingHooks(cloud)
        await cloud.apply()
        await asyncio.sleep(1150)
        assert cloud.list_changed_hosts() == cloud.hosts[1:]
        assert [(w.reason, w.detail) for w in cloud.get_status().waits] == [
            ("hook", "a backup runs")
        ]
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_pause_reasons() == set()
        starts = list_entries(cloud, records.MaintenanceStarted, "host-0")
        assert 9 < len(starts) < 15
        assert len({entry.record.strategy for entry in starts}) == 1
        assert hooks.list_changes("host-0") == [("before_host", "2"), ("after_host", "2")] * len(
            starts
        )


@pytest.mark.parametrize("crash_s", [0.5, 430, 700])
@on_virtual_loop
async def test_each_window_is_announced_ahead_for_the_hosts_that_remain(crash_s):
    windows = [(400, 520), (900, 1020), (1400, 2000)]
    async with Cloud(**REBOOTS) as cloud:
        guest_ids = {host: list_guest_ids(cloud, host) for host in cloud.hosts}
        await cloud.apply(schedule=format_schedule(windows), notice_s=200)
        await asyncio.sleep(crash_s)
        cloud.leaders.kill()
        await cloud.wait_for_state("ready_to_finalize")
        for host in cloud.hosts:
            *notices, started, ended = list_entries(cloud, records.NoticeIssued, host)
            announced = [
                (e.record.window.start - START, e.record.window.end - START) for e in notices
            ]
            assert announced == windows[: len(notices)]
            assert all(200 <= e.record.window.start - e.time <= 260 for e in notices)
            assert notices[0].record.guest_ids == guest_ids[host]
            assert announced[-1][0] <= started.time - START < ended.time - START <= announced[-1][1]
            assert (started.record.event, ended.record.result) == ("started", "completed")
            assert started.record.guest_ids == ended.record.guest_ids


@on_virtual_loop
async def test_the_first_notices_follow_the_apply_at_once():
    async with Cloud() as cloud:
        blackouts = {"host-0": (format_period(5000, 6000),)}
        await cloud.apply(start_time=START + 105, notice_s=100, blackouts=blackouts)
        await asyncio.sleep(5)
        notices = cloud.list_records(records.NoticeIssued)
        assert [notice.window.start for notice in notices] == [START + 105] * 8


@STRATEGIES
@on_virtual_loop
async def test_without_a_schedule_the_hosts_wait_for_the_lead_time(options):
    async with Cloud(**options) as cloud:
        guest_ids = list_guest_ids(cloud, "host-0")
        await cloud.apply(notice_s=500)
        await cloud.wait_for_state("ready_to_finalize")
        notice, started, _ = list_entries(cloud, records.NoticeIssued, "host-0")
        assert started.record.guest_ids == guest_ids
        assert notice.time + 499.9 < START + min(list_start_times(cloud, "host-0")) < START + 520


@on_virtual_loop
async def test_the_policy_postpones_the_reboot_of_a_host_whose_guest_cannot_migrate():
    async with Cloud(**create_pinned_guest()) as cloud:
        await cloud.apply(unmigratable_guests="postpone_reboot", finalize=True)
        status = await cloud.wait_for_state("finalized")
        assert status.pending_reboots == ("host-2",)
        (item,) = list_outstanding(cloud.orchestrator.state)
        assert (item.kind, item.subject) == ("reboot", "host-2")
        assert "on host-2 cannot be migrated" in item.detail
        assert cloud.list_pause_reasons() == set()
        assert list_commands(cloud) == [records.OperationStarted]


@pytest.mark.parametrize(
    ("policy", "handoff"), [("wait", True), ("postpone_reboot", False)], ids=str
)
@on_virtual_loop
async def test_otherwise_its_host_waits_and_the_guest_keeps_running(policy, handoff):
    async with Cloud(**create_pinned_guest(handoff=handoff)) as cloud:
        await cloud.apply(unmigratable_guests=policy)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(120)
        status = cloud.get_status()
        assert [item.reason for item in status.blockers] == ["guest_not_migratable"]
        assert not (status.needs_resume or status.pending_reboots)
        assert set(cloud.hosts) - set(cloud.list_changed_hosts()) == {"host-2"}


@on_virtual_loop
async def test_the_end_of_an_announced_window_blames_no_guest():
    schedule = format_schedule([(100, 200), (400, 500), (700, 2000)])
    async with Cloud(**create_pinned_guest()) as cloud:
        await cloud.apply(schedule=schedule, notice_s=50, unmigratable_guests="postpone_reboot")
        await cloud.wait_for_state("ready_to_finalize")
        (postponement,) = list_entries(cloud, records.RebootPending)
        assert postponement.time > START + 700


@on_virtual_loop
async def test_the_policy_can_be_set_in_the_pause():
    async with Cloud(**create_pinned_guest()) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("paused")
        changes = {"unmigratable_guests": "postpone_reboot"}
        await cloud.orchestrator.change_policy(changes, actor=ACTOR)
        assert (await cloud.wait_for_state("ready_to_finalize")).pending_reboots == ("host-2",)
