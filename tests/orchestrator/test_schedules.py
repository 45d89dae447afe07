"""An operation continues in each scheduled window by itself, and changes nothing between them."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.periods import format_utc
from hitless_lab.simulator.loop import START_UNIX_TIME
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop

START = START_UNIX_TIME
REBOOTS = {"fleet": {"reboot_required_ranges": [[0, 7]]}}
WINDOWS = [(100 + 300 * index, 220 + 300 * index) for index in range(12)]
_CHANGE_TYPES = (
    records.StepStarted,
    records.MaintenanceStarted,
    records.MaintenanceEnded,
    records.ActionStarted,
    records.ActionFinished,
    records.MigrationStarted,
)


def format_period(start_s, end_s):
    start, end = (format_utc(START + value)[:19].replace(" ", "T") for value in (start_s, end_s))
    return f"{start}/{end} UTC"


def format_schedule(windows):
    return tuple(format_period(*window) for window in windows)


def list_times(cloud, record_type):
    return [e.time - START for e in cloud.world.journal if isinstance(e.record, record_type)]


def assert_changes_within(cloud, windows):
    times = list_times(cloud, _CHANGE_TYPES)
    assert times
    assert [t for t in times if not any(start <= t <= end for start, end in windows)] == []


def list_commands(cloud):
    return [type(entry.record) for entry in cloud.world.journal if entry.actor]


async def set_policy(cloud, **changes):
    await cloud.leaders.call(lambda leader: leader.change_policy(changes, actor=ACTOR))


@pytest.mark.parametrize("soak_s", [0, 30])
@on_virtual_loop
async def test_it_continues_in_more_windows_than_the_limit_of_automatic_resumes(soak_s):
    windows = [(100 + 300 * index, 150 + 300 * index) for index in range(32)]
    async with Cloud(host_count=12, fleet={"reboot_required_ranges": [[0, 11]]}) as cloud:
        await cloud.apply(schedule=format_schedule(windows), soak_s=soak_s, finalize=True)
        await cloud.wait_for_state("finalized", 10_000)
        cloud.assert_settled("2")
        assert_changes_within(cloud, windows)
        assert len(cloud.list_records(records.WindowOpened)) > 8
        assert list_commands(cloud) == [records.OperationStarted]


@pytest.mark.parametrize("crash_s", [50, 99, 130, 219, 300])
@on_virtual_loop
async def test_a_new_leader_follows_the_schedule(crash_s):
    async with Cloud(**REBOOTS) as cloud:
        await cloud.apply(schedule=format_schedule(WINDOWS))
        await asyncio.sleep(crash_s)
        cloud.leaders.kill()
        await cloud.wait_for_state("ready_to_finalize")
        assert_changes_within(cloud, WINDOWS)
        assert list_commands(cloud) == [records.OperationStarted]


@on_virtual_loop
async def test_the_window_counts_from_the_start_time_and_a_resume_does_not_open_it():
    async with Cloud(**REBOOTS) as cloud:
        await cloud.apply(start_time=START + 500, window_s=120)
        status = await cloud.wait_for_state("paused")
        assert (status.next_window.start, status.next_window.end) == (START + 500, START + 620)
        assert not status.needs_resume
        assert status.blockers[0].remedy.startswith("Wait for the next window")
        await cloud.resume()
        with pytest.raises(RefusedError, match="no window is open"):
            await set_policy(cloud, window_s=3600)
        await cloud.wait_until(lambda: cloud.get_status().needs_resume, interval_s=1)
        assert cloud.get_status().next_command == "hitless resume --window DURATION"
        assert 0 < len(cloud.list_changed_hosts()) < 8
        assert_changes_within(cloud, [(500, 620)])


@on_virtual_loop
async def test_an_extra_window_and_a_shortened_one_leave_the_schedule_in_force():
    async with Cloud(host_count=16, fleet={"reboot_required_ranges": [[0, 15]]}) as cloud:
        await cloud.apply(schedule=format_schedule([(200, 900), (1000, 2000)]))
        await cloud.wait_for_state("paused")
        await cloud.resume(window_s=100)
        await asyncio.sleep(210)
        await set_policy(cloud, window_s=90)
        await cloud.wait_for_state("ready_to_finalize")
        assert min(list_times(cloud, records.MaintenanceStarted)) < 100
        assert_changes_within(cloud, [(0, 102), (200, 302), (1000, 2000)])


@on_virtual_loop
async def test_a_new_schedule_replaces_the_waiting_one():
    async with Cloud() as cloud:
        await cloud.apply(schedule=format_schedule([(100, 200)]))
        await cloud.wait_for_state("paused")
        await set_policy(cloud, schedule=format_schedule([(400, 500)]))
        await cloud.wait_for_state("ready_to_finalize")
        assert_changes_within(cloud, [(400, 500)])
        assert len(cloud.list_records(records.Paused)) == 1


@on_virtual_loop
async def test_no_window_ends_an_operator_s_pause():
    async with Cloud() as cloud:
        await cloud.apply(schedule=format_schedule(WINDOWS))
        await cloud.wait_for_state("paused")
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(420)
        assert list_times(cloud, _CHANGE_TYPES) == []
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")
        assert_changes_within(cloud, WINDOWS[1:2])


@on_virtual_loop
async def test_finalize_waits_for_the_next_window():
    async with Cloud() as cloud:
        await cloud.apply(schedule=format_schedule(WINDOWS))
        await asyncio.sleep(300)
        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        assert_changes_within(cloud, WINDOWS)


@on_virtual_loop
async def test_a_host_whose_drain_is_delayed_leaves_maintenance_before_the_window_ends():
    windows = [(0, 120), (400, 2000)]
    async with Cloud(**REBOOTS) as cloud:
        await cloud.apply(schedule=format_schedule(windows))
        await cloud.wait_until(lambda: "host-0" in cloud.orchestrator.state.maintenances)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(105)
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")
        assert [record.node for record in cloud.list_records(records.NodeWithdrawn)] == ["host-0"]
        assert_changes_within(cloud, windows)


@on_virtual_loop
async def test_a_host_that_fits_no_window_needs_the_operator():
    fleet = REBOOTS["fleet"] | {"reboot_duration_s": 200}
    async with Cloud(fleet=fleet) as cloud:
        await cloud.apply(schedule=format_schedule(WINDOWS))
        await cloud.wait_until(lambda: cloud.get_status().needs_resume, 1000, interval_s=1)
        (blocker,) = cloud.get_status().blockers
        assert blocker.reason == "precondition_failed"
        assert "no coming window is longer than 120 s" in blocker.detail
        await cloud.resume(schedule=format_schedule([(1000, 4000)]))
        await cloud.wait_for_state("ready_to_finalize")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"schedule": ("22:00-06:00",)}, "needs a time zone"),
        ({"schedule": format_schedule([(-200, -100)])}, "every scheduled window has ended"),
        ({"start_time": START + 100, "window_end": START + 50}, "precedes start_time"),
    ],
)
@on_virtual_loop
async def test_a_bad_schedule_is_refused_and_changes_nothing(fields, message):
    async with Cloud() as cloud:
        with pytest.raises(RefusedError, match=message):
            await cloud.apply(**fields)
        assert cloud.get_status().state == "idle"
        await cloud.apply(start_time=START + 100)
        with pytest.raises(RefusedError, match=message):
            await set_policy(cloud, **fields)
        assert cloud.list_records(records.PolicyChanged) == []
