"""The whole orchestrator on seeded small fleets, against an exact solver."""

import itertools

import pytest

from hitless.orchestrator.model import records
from hitless_lab.simulator.loop import run_virtual
from tests.orchestrator.harness import Cloud
from tests.support.drain_solver import can_drain, generate_fleet

FLEET_COUNT = 1000
BATCH_SIZE = 100


def create_cloud(hosts, reserve_ratio, rebooting):
    racks = itertools.groupby(hosts, lambda host: host.rack)
    fleet = {
        "control_node_count": 1,
        "network_node_count": 1,
        "host_classes": [{"count": 1, "memory_mib": h.memory_mib, "pool": h.pool} for h in hosts],
        "racks": [{"count": 1, "host_count": len(list(members))} for _, members in racks],
        "reboot_required_ranges": [[i, i] for i, h in enumerate(hosts) if h.name in rebooting],
        "reboot_duration_s": 1,
    }
    guests = [
        {
            "name": guest.guest_id,
            "hosts": [index],
            "memory_mib": guest.memory_mib,
            "dirty_mib_per_s": 0,
            "migratable": guest.migratable,
            "handoff": guest.handoff,
        }
        | ({"group": guest.group_id, "group_scope": guest.group_scope} if guest.group_id else {})
        for index, host in enumerate(hosts)
        for guest in host.guests
    ]
    return Cloud(
        host_count=len(hosts),
        upgrade={"create_reserve_ratio": reserve_ratio, "max_hosts_in_maintenance": 2},
        fleet=fleet,
        guests={"sizes": [], "named_guests": guests},
    )


async def run_upgrade(hosts, reserve_ratio, rebooting):
    """Return the hosts at the start and at the end, and the names of those that were upgraded."""
    async with create_cloud(hosts, reserve_ratio, rebooting) as cloud:
        for host in (item for item in hosts if item.cordons):
            await cloud.orchestrator.environment.driver.cordon(host.name, "operator")
        initial_hosts = list(cloud.world.ledger.hosts.values())
        await cloud.apply(create_reserve_ratio=reserve_ratio)
        await cloud.wait_until(
            lambda: (
                cloud.list_records(records.Paused)
                or cloud.orchestrator.state.operation.state == "ready_to_finalize"
            ),
            interval_s=1,
        )
        assert cloud.list_pause_reasons() <= {"insufficient_capacity", "guest_not_migratable"}
        return initial_hosts, list(cloud.world.ledger.hosts.values()), cloud.list_changed_hosts()


def is_drainable(hosts, reserve_ratio, name, is_reboot):
    guests = [guest for host in hosts for guest in host.guests]
    drained_ids = {guest.guest_id for guest in guests if is_reboot or not guest.handoff}
    source = next(host for host in hosts if host.name == name)
    return can_drain(hosts, reserve_ratio, source, drained_ids)


@pytest.mark.parametrize("first_seed", range(0, FLEET_COUNT, BATCH_SIZE))
def test_pauses_only_if_no_remaining_host_can_be_drained(first_seed):
    """The simulator's checker validates each migration that the planner does make."""
    wrong_pauses, finished_count = [], 0
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        hosts, ratio = generate_fleet(seed)
        is_mixed = seed % 4 == 0
        rebooting = {host.name for host in hosts[:: 1 + is_mixed]}
        initial, final, upgraded = run_virtual(run_upgrade(hosts, ratio, rebooting))
        finished_count += len(upgraded) == len(hosts)
        for host in hosts:
            if host.name not in upgraded:
                # The initial fleet too, so that a bad order of hosts is no excuse.
                fleets = [final] if is_mixed or host.cordons else [final, initial]
                if any(is_drainable(f, ratio, host.name, host.name in rebooting) for f in fleets):
                    wrong_pauses.append((seed, host.name))
            elif seed % 20 == 1 and not any(item.cordons for item in hosts):
                assert is_drainable(initial, ratio, host.name, True), "the solver is too strict"
    assert wrong_pauses == []
    assert 0 < finished_count < BATCH_SIZE
