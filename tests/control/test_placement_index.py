"""The caches from which schedulers and the driver work, against reading and scanning every host."""

import random

import pytest

from hitless.placement import rules
from hitless.placement.model import Guest, Host
from hitless_cloud.services.store import host_revisions, ledger
from hitless_cloud.services.store.placement_index import PlacementIndex
from tests.support.control_plane import cordon_node
from tests.support.waiting import wait_until


@pytest.mark.parametrize("seed", range(5))
def test_index_finds_the_host_that_a_scan_finds(seed):
    generator, index, hosts, found_count = random.Random(seed), PlacementIndex(), {}, 0
    for _ in range(1000):
        name, pool = f"host-{generator.randrange(30)}", generator.choice("ab")
        if generator.random() < 0.2:
            index.remove_host(name)
            hosts.pop(name, None)
        else:
            cordons = ("test",) * (generator.random() < 0.2)
            claimed_mib, is_preferred = generator.randrange(9), generator.random() < 0.2
            host = Host(name, f"rack-{name[-1]}", pool, 8, claimed_mib, cordons, is_preferred)
            hosts[name] = (host, generator.randrange(3))
            index.put_host(*hosts[name])
        guest = Guest("guest", generator.randint(1, 9), pool, "group", "rack")
        occupied = {f"rack-{generator.randrange(10)}" for _ in range(3)}
        excluded = f"host-{generator.randrange(30)}"
        ranks = [
            rules.rank_destination(host, rules.get_free_mib(host))
            for host, slot_count in hosts.values()
            if host.name != excluded and ledger.can_take_guest(host, slot_count, guest, occupied)
        ]

        assert index.find_best_host(guest, occupied, excluded.__ne__) == (
            min(ranks)[2] if ranks else None
        )
        found_count += bool(ranks)
    assert found_count > 500


async def test_driver_lists_a_change_that_commits_after_a_later_one(
    cloud, create_driver, monkeypatch
):
    monkeypatch.setattr(host_revisions, "PAGE_SIZE", 2)
    for name in ("early", "late", "removed", "unchanged"):
        await cloud.add_node(name)
    driver = await create_driver(1)
    known = {name: host.revision for name, host in (await driver.list_hosts({})).items()}

    async with cloud.database.transaction(10) as connection:
        await cordon_node(connection, "late", "test")
        await cloud.run_operation(cordon_node, "early", "test")
        assert list(await driver.list_hosts(known)) == ["early"]
    await driver.remove_host("removed", powered_off=False)

    changes = await driver.list_hosts(known)
    assert {name: host and host.cordons for name, host in changes.items()} == {
        "early": ("test",),
        "late": ("test",),
        "removed": None,
    }


async def test_database_sends_no_revision_that_is_unchanged(cloud, monkeypatch):
    await cloud.add_node("host-0")
    revisions, replies = host_revisions.HostRevisions(cloud.database), []
    fetch_value = cloud.database.fetch_value

    async def record_reply(*arguments):
        replies.append(await fetch_value(*arguments))
        return replies[-1]

    async def is_host_omitted():
        assert await revisions.list_changes({}) == (["host-0"], [])
        return "host-0" not in replies[-1]

    monkeypatch.setattr(cloud.database, "fetch_value", record_reply)
    await wait_until(is_host_omitted)
