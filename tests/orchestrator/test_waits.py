"""A node with a Wait is skipped, whichever rule it comes from."""

import pytest

from hitless.orchestrator.control import waits
from hitless.orchestrator.model import records
from hitless.orchestrator.model.waits import Wait
from tests.orchestrator.harness import Cloud, on_virtual_loop

STRATEGIES = pytest.mark.parametrize(
    "fleet", [{}, {"reboot_required_ranges": [[0, 7]]}], ids=["switch", "drain"]
)


@pytest.fixture
def end_times(monkeypatch):
    """By node: the Unix time at which its wait ends, or None."""
    times = {}

    def find_wait(observed, node, unix_s, duration_s):
        if node.name in times and unix_s < (times[node.name] or float("inf")):
            return Wait("blackout", "a test", times[node.name], "test")
        return None

    monkeypatch.setattr(waits, "_RULES", (find_wait,))
    return times


def get_start_times(cloud):
    return {
        entry.record.node: entry.time
        for entry in cloud.world.journal
        if isinstance(entry.record, records.MaintenanceStarted) and entry.record.runs_guests
    }


@STRATEGIES
@pytest.mark.parametrize("soak_s", [0, 20])
@on_virtual_loop
async def test_the_other_hosts_go_on_until_a_wait_ends(end_times, fleet, soak_s):
    async with Cloud(fleet=fleet) as cloud:
        host, end_time = cloud.hosts[0], cloud.get_status().time + 1500
        end_times[host] = end_time
        await cloud.apply(soak_s=soak_s)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 7, interval_s=1)
        (wait,) = cloud.get_status().waits
        assert (wait.node, wait.reason, wait.until) == (host, "blackout", end_time)
        await cloud.wait_for_state("ready_to_finalize")
        assert end_time <= get_start_times(cloud)[host] < end_time + 5
        assert cloud.list_pause_reasons() == set()


@STRATEGIES
@on_virtual_loop
async def test_a_wait_without_an_end_pauses_after_the_other_hosts(end_times, fleet):
    async with Cloud(fleet=fleet) as cloud:
        end_times[host := cloud.hosts[3]] = None
        await cloud.apply()
        status = await cloud.wait_for_state("paused")
        assert [(b.reason, b.subject) for b in status.blockers] == [("host_waiting", host)]
        assert (status.completed_host_count, status.needs_resume) == (7, False)
        end_times.clear()
        cloud.orchestrator.executor.observed.current_run.fleet.end_waits("test")
        await cloud.wait_for_state("ready_to_finalize")


@STRATEGIES
@on_virtual_loop
async def test_a_wait_that_begins_in_the_queue_is_found_at_admission(end_times, fleet):
    async with Cloud(fleet=fleet) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: get_start_times(cloud))
        end_time, started = cloud.get_status().time + 500, set(get_start_times(cloud))
        end_times |= dict.fromkeys(set(cloud.hosts) - started, end_time)
        await cloud.wait_for_state("ready_to_finalize")
        assert {host for host, time in get_start_times(cloud).items() if time < end_time} == started


@on_virtual_loop
async def test_no_host_precedes_a_chosen_canary_that_waits(end_times):
    async with Cloud() as cloud:
        end_times[canary := cloud.hosts[5]] = cloud.get_status().time + 500
        await cloud.apply(soak_s=20, canary_hosts=(canary,))
        await cloud.wait_for_state("ready_to_finalize")
        assert next(iter(get_start_times(cloud))) == canary


@on_virtual_loop
async def test_the_window_closes_while_a_host_waits(end_times):
    async with Cloud() as cloud:
        end_times[cloud.hosts[0]] = cloud.get_status().time + 3000
        await cloud.apply(window_s=600)
        status = await cloud.wait_for_state("paused", timeout_s=602)
        assert [blocker.reason for blocker in status.blockers] == ["window_closing"]
