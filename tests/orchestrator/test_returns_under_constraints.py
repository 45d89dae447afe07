"""A host that returns from an outage changes only when a waiting host would be admitted."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Budget
from hitless_lab.simulator.loop import get_time
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_budgets import get_peak_count
from tests.orchestrator.test_schedules import REBOOTS, format_period, format_schedule


def cut_off_host(cloud, host):
    for component in (*cloud.world.nodes[host].components, "node_agent"):
        cloud.stop_component(host, component)


async def cut_off_before_action(cloud, action):
    """Return the fourth host, once it is lost between its `action`'s intent and the request."""
    hosts = []

    def follow_entry(entry):
        record = getattr(entry, "record", None)
        is_intent = isinstance(record, records.ActionStarted) and record.action == action
        if is_intent and record.node in cloud.hosts:
            hosts.append(record.node)
            if len(hosts) == 4:
                cut_off_host(cloud, record.node)

    cloud.world.event_listeners.append(follow_entry)
    await cloud.wait_until(lambda: len(hosts) >= 4)
    return hosts[3]


@pytest.mark.parametrize(("action", "options"), [("switch", {}), ("reboot", REBOOTS)])
@on_virtual_loop
async def test_host_that_returns_in_its_blackout_stays_unchanged(action, options):
    async with Cloud(**options) as cloud:
        blackouts = dict.fromkeys(cloud.hosts, (format_period(600, 1200),))
        await cloud.apply(blackouts=blackouts, max_deferred_hosts=1)
        host = await cut_off_before_action(cloud, action)
        await asyncio.sleep(700 - get_time())
        cloud.continue_components(host)
        await asyncio.sleep(400)
        assert (cloud.world.nodes[host].release, cloud.world.nodes[host].boot_count) == ("1", 0)
        await cloud.wait_for_state("ready_to_finalize")


@pytest.mark.parametrize("budget", [{}, {"max_deferred_hosts": 1}], ids=["pause", "deferral"])
@on_virtual_loop
async def test_host_that_returns_after_the_window_does_not_reboot(budget):
    async with Cloud(**REBOOTS) as cloud:
        await cloud.apply(schedule=format_schedule([(0, 130), (1000, 2000)]), **budget)
        host = await cut_off_before_action(cloud, "reboot")
        await asyncio.sleep(140 - get_time())  # Within the reboot's timeout.
        cloud.continue_components(host)
        await asyncio.sleep(400)
        assert cloud.world.nodes[host].boot_count == 0
        await cloud.wait_for_state("ready_to_finalize")


@pytest.mark.parametrize("outage_s", [15, 15.25, 15.5, 15.75, 16, 16.5])
@on_virtual_loop
async def test_host_that_returns_waits_for_its_budget(outage_s):
    async with Cloud(upgrade={"max_hosts_in_maintenance": 4}, **REBOOTS) as cloud:
        await cloud.apply(budgets=(Budget("role=host", max_unavailable=1),), max_deferred_hosts=1)

        def count_reboots():
            return [item.action for item in cloud.list_records(records.ActionStarted)].count(
                "reboot"
            )

        await cloud.wait_until(lambda: count_reboots() == 4)
        maintenances = cloud.orchestrator.state.maintenances
        host = max(set(cloud.hosts) - set(cloud.list_changed_hosts()) - maintenances.keys())
        cut_off_host(cloud, host)
        await asyncio.sleep(outage_s)
        cloud.continue_components(host)
        await cloud.wait_for_state("ready_to_finalize")
        assert get_peak_count(cloud, cloud.hosts) == 1
