"""Hosts fail, fall silent and return at random stages, while leaders die at those records."""

import asyncio
import collections
import random

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless_lab.simulator.loop import run_virtual
from tests.orchestrator.harness import ACTOR, Cloud

_HOST_COUNT = 10
_DEFERRAL_RECORDS = (records.HostDeferred, records.SlotReleased, records.SlotAcquired)
_CRASH_RECORDS = (*_DEFERRAL_RECORDS, records.RetryScheduled, records.Paused, records.Resumed)


class Losses:
    """Each loss hits the host that a record names, once two hosts have completed."""

    def __init__(self, cloud, generator):
        self.cloud, self.generator = cloud, generator
        self.silent_hosts = set()
        self.remaining_count = 2
        cloud.world.event_listeners.append(self._follow_event)

    def _follow_event(self, event):
        if not isinstance(event, records.Entry):
            return
        record, generator = event.record, self.generator
        operation = self.cloud.orchestrator.state.operation
        move = getattr(record, "move", None)
        host = generator.choice((move.source, move.destination)) if move else None
        host = host or records.get_node(record)
        if isinstance(record, _CRASH_RECORDS) and generator.random() < 0.4:
            self.cloud.leaders.kill(takeover_s=generator.choice((0.01, 3, 30)))
        if host in self.cloud.hosts and operation:
            self._draw_failure(self.cloud.world.nodes[host], record, operation)
        if host in self.silent_hosts:
            if isinstance(record, _DEFERRAL_RECORDS) and generator.random() < 0.3:
                self._end_outage(host)
        elif host in self.cloud.hosts and operation and len(operation.completed_hosts) > 2:
            self._draw_outage(host)

    def _draw_failure(self, node, record, operation):
        """Fail a host's switch or gate once."""
        if isinstance(record, records.NodeFailed | records.MaintenanceEnded):
            node.unstartable_release = node.defective_release = ""
        elif isinstance(record, records.MaintenanceStarted) and not operation.is_rollback:
            is_first = len(operation.completed_hosts) > 2 and node.name not in operation.retries
            if is_first and len(operation.retries) < 3 and self.generator.random() < 0.15:
                attribute = self.generator.choice(("unstartable_release", "defective_release"))
                setattr(node, attribute, "2")

    def _draw_outage(self, host):
        if not self.remaining_count or self.generator.random() >= 0.06:
            return
        host = self.generator.choice((host, host, self.cloud.hosts[0]))
        self.remaining_count -= 1
        self.silent_hosts.add(host)
        for component in (*self.cloud.world.nodes[host].components, "node_agent"):
            self.cloud.stop_component(host, component)
        self.cloud.world.migrator.fail_migrations(host)
        duration_s = self.generator.choice((4, 12, 20, 60, 125, 200, 400))
        asyncio.get_running_loop().call_later(duration_s, self._end_outage, host)

    def _end_outage(self, host):
        self.silent_hosts.discard(host)
        self.cloud.continue_components(host)


async def run_losses(seed):
    """Return the counts of the journal's record types."""
    generator = random.Random(seed)
    reboot_count = generator.choice((0, _HOST_COUNT // 2, _HOST_COUNT, _HOST_COUNT))
    limit = generator.choice((1, 2, 3))
    fleet = {
        "control_node_count": 1,
        "network_node_count": 1,
        "reboot_required_ranges": [[0, reboot_count - 1]] * bool(reboot_count),
    }
    upgrade = {"max_hosts_in_maintenance": limit}
    async with Cloud(host_count=_HOST_COUNT, fleet=fleet, upgrade=upgrade) as cloud:
        Losses(cloud, generator)
        await cloud.apply(max_deferred_hosts=2, soak_s=generator.choice((0, 0, 5)))

        def get_state():
            operation = cloud.orchestrator.state.operation
            assert not (operation and operation.pause and operation.pause.needs_resume)
            return operation and operation.state

        rolls_back = generator.random() < 0.3
        await cloud.wait_until(
            lambda: (
                get_state() == "ready_to_finalize"
                or (rolls_back and cloud.list_records(records.HostDeferred))
            ),
            interval_s=1,
        )
        if rolls_back:
            policy = Policy(limit, soak_s=0, max_deferred_hosts=2)
            cloud.world.order_checker.allow_repetition()
            await cloud.leaders.call(lambda leader: leader.roll_back(policy, actor=ACTOR))
        else:
            await cloud.finalize()
        await cloud.wait_until(lambda: get_state() in ("finalized", "rolled_back"), interval_s=1)
        await asyncio.sleep(1)
        cloud.assert_settled("1" if rolls_back else "2")
        assert not cloud.world.migrator.unfinished
        assert sum(item.deferred for item in cloud.list_records(records.HostDeferred)) <= 2
        assert max(node.boot_count for node in cloud.world.nodes.values()) <= 1 + rolls_back
        return collections.Counter(type(entry.record) for entry in cloud.world.journal)


@pytest.mark.parametrize("first_seed", [0, 30])
def test_operation_ends_without_an_operator(first_seed):
    counts = collections.Counter()
    for seed in range(first_seed, first_seed + 30):
        counts += run_virtual(run_losses(seed))
    assert all(counts[record_type] for record_type in (*_DEFERRAL_RECORDS, records.RetryScheduled))


@pytest.mark.parametrize("first_seed", [210, 320])
def test_seeds_that_have_found_bugs(first_seed):
    for seed in range(first_seed, first_seed + 10):
        run_virtual(run_losses(seed))
