"""A network node's maps load in small transactions, beside a predecessor that reads its own."""

import asyncio
import concurrent.futures
import ipaddress
import itertools
import socket
import threading

import pytest

from hitless_cloud.linux import libc, nftables_commits
from hitless_cloud.linux.nftables import Nftables
from hitless_cloud.linux.nftables_netlink import Hook, NftablesError, NftablesNetlink, parse_element
from hitless_cloud.services.network import generation as generation_module
from hitless_cloud.services.network.generation import ENTRY_CHAIN, Generation
from hitless_cloud.services.network.names import TABLE_ID
from hitless_cloud.services.network.ruleset import ADDRESS_MAP_TYPE, TABLE, Ruleset

ELEMENT_COUNT = 18_000


def build_base(prefix):
    base = Ruleset()
    base.add_chain("dispatch", f"goto {prefix}{ENTRY_CHAIN}", hook=Hook("output", 0, "accept"))
    return base


def list_pairs():
    addresses = itertools.islice(ipaddress.IPv4Network("10.0.0.0/16"), ELEMENT_COUNT)
    return [(str(address), str(address + (1 << 16))) for address in addresses]


def create_generation():
    libc.unshare(libc.CLONE_NEWNET)
    nftables = Nftables()
    nftables.commit([f"add table {TABLE}"])
    generation, ruleset = Generation(nftables, 1, build_base), Ruleset()
    name = f"{generation.prefix}aliases"
    ruleset.add_set(name, ADDRESS_MAP_TYPE, map(" : ".join, list_pairs()))
    ruleset.add_chain(generation.prefix + ENTRY_CHAIN, f"ip daddr set ip daddr map @{name}")
    generation.update(ruleset)
    generation.activate()
    generation.abandon()
    return nftables, name, generation


def load_generation():
    return create_generation()[:2]


def build_map(name, *elements):
    ruleset = Ruleset()
    ruleset.add_set(name, ADDRESS_MAP_TYPE, elements)
    return ruleset


def read_map(nftables, name):
    elements = map(parse_element, nftables.netlink.dump_elements(TABLE_ID, name))
    return [(socket.inet_ntoa(item.key), socket.inet_ntoa(item.value)) for item in elements]


def run_in_thread(function):
    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # The namespace is this thread's.
        return executor.submit(function).result()


def test_a_large_map_loads_whole_in_small_transactions():
    nftables, name = run_in_thread(load_generation)
    assert sorted(read_map(nftables, name)) == sorted(list_pairs())
    assert nftables.netlink.get_commit_count() > ELEMENT_COUNT / 500


def test_a_map_can_be_read_while_another_one_changes():
    (reader, name), writer = run_in_thread(lambda: (load_generation(), Nftables()))
    writer.commit([f"add set {TABLE} other {{ type inet_service; }}"])
    finished = threading.Event()

    def add_elements():
        for port in itertools.takewhile(lambda _: not finished.is_set(), range(1 << 16)):
            writer.commit([f"add element {TABLE} other {{ {port} }}"])

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        additions = executor.submit(add_elements)
        try:
            counts = [len(read_map(reader, name)) for _ in range(3)]
        finally:
            finished.set()
        additions.result()
    assert counts == [ELEMENT_COUNT] * 3


@pytest.mark.parametrize("omitted_command", ["", "add", "delete"])
def test_own_changes_are_verified_without_a_dump(monkeypatch, omitted_command):
    nftables, name, generation = run_in_thread(create_generation)
    commit = nftables.commit
    monkeypatch.delattr(NftablesNetlink, "dump_elements")
    nftables.commit = lambda lines: commit([x for x in lines if x.split()[0] != omitted_command])
    generation.replace_elements(
        build_map(name, "10.0.0.1 : 10.1.0.1"), build_map(name, "10.9.0.1 : 10.1.0.1")
    )
    if omitted_command:
        with pytest.raises(NftablesError, match="differs from the desired elements"):
            generation.verify()
    else:
        generation.verify()


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize(
    "command", ["add element {} {{ 10.9.0.2 : 10.1.0.2 }}", "delete element {} {{ 10.0.0.2 }}"]
)
def test_a_prefetch_finds_foreign_changes(monkeypatch, command, is_concurrent):
    async def verify_changes():
        nftables, name, generation = create_generation()
        nftables.netlink.dump_elements = None  # The event loop's socket must not dump.
        damage = [command.format(f"{TABLE} {name}")]
        nftables.commit([f"add set {TABLE} other {{ type inet_service; }}"])
        async with generation.prefetch_maps():
            generation.replace_elements(
                build_map(name, "10.0.0.1 : 10.1.0.1"), build_map(name, "10.0.0.1 : 10.9.0.1")
            )
            if is_concurrent:
                nftables.commit(damage)
            generation.verify()
        assert generation.has_foreign_commits() == is_concurrent
        if not is_concurrent:
            nftables.commit(damage)
        async with generation.prefetch_maps():
            with pytest.raises(NftablesError, match=r"\.0\.2 : 10\.1\.0\.2"):
                generation.verify()

    monkeypatch.setattr(generation_module, "MIN_PREFETCHED_ELEMENT_COUNT", ELEMENT_COUNT)
    run_in_thread(lambda: asyncio.run(verify_changes()))


def test_repeated_changes_of_one_element_are_merged_in_order():
    nftables, name, generation = run_in_thread(create_generation)
    first, second, third = (build_map(name, f"10.0.0.1 : 10.{index}.0.1") for index in (1, 2, 3))
    for old, new in itertools.pairwise([first, second, first, third]):
        generation.replace_elements(old, new)
    nftables.commit([f"add set {TABLE} other {{ type inet_service; }}"])  # Forces a dump.
    generation.verify()
    assert ("10.0.0.1", "10.3.0.1") in read_map(nftables, name)


def test_a_dump_that_overlaps_an_own_commit_is_repeated(monkeypatch):
    """That commit can make the kernel skip an element, here the one that another program added."""
    dump_elements, is_committed = NftablesNetlink.dump_elements, threading.Event()

    def dump_with_omission(netlink, table, name):
        assert is_committed.wait(30)
        items = dump_elements(netlink, table, name)
        return [item for item in items if parse_element(item).key != socket.inet_aton("10.9.0.2")]

    async def verify_changes():
        nftables, name, generation = create_generation()
        nftables.commit([f"add element {TABLE} {name} {{ 10.9.0.2 : 10.1.0.2 }}"])

        def delete_element():
            generation.replace_elements(build_map(name, "10.0.0.1 : 10.1.0.1"), build_map(name))
            is_committed.set()

        with monkeypatch.context() as patch:
            patch.setattr(NftablesNetlink, "dump_elements", dump_with_omission)
            asyncio.get_running_loop().call_soon(delete_element)
            async with generation.prefetch_maps():
                generation.verify()
        async with generation.prefetch_maps():
            with pytest.raises(NftablesError, match=r"10\.9\.0\.2"):
                generation.verify()

    monkeypatch.setattr(generation_module, "MIN_PREFETCHED_ELEMENT_COUNT", ELEMENT_COUNT)
    run_in_thread(lambda: asyncio.run(verify_changes()))


def create_following_generation():
    nftables, name, generation = create_generation()
    nftables.commits.set_subscribed(is_subscribed=True)
    return nftables, name, generation, Nftables()


def load_other_map(nftables):
    """Like a successor, in transactions whose notifications exceed a socket's default buffer."""
    other = Generation(nftables, 2, build_base)
    other.update(build_map(f"{other.prefix}aliases", *map(" : ".join, list_pairs())))
    other.abandon()


def test_notifications_replace_the_dump_beside_a_successor(monkeypatch):
    async def verify_beside_successor():
        _, name, generation, other = create_following_generation()
        monkeypatch.delattr(NftablesNetlink, "dump_elements")
        for index in range(2):
            load_other_map(other)
            generation.replace_elements(
                build_map(name), build_map(name, f"10.9.0.{index} : 1.0.0.1")
            )
            async with generation.prefetch_maps():
                generation.verify()
        assert len(generation.list_other_prefixes()) == 2

    monkeypatch.setattr(generation_module, "MIN_PREFETCHED_ELEMENT_COUNT", ELEMENT_COUNT)
    run_in_thread(lambda: asyncio.run(verify_beside_successor()))


@pytest.mark.parametrize("overflows", [False, True])
@pytest.mark.parametrize(
    "command", ["add element {} {{ 10.9.0.2 : 10.1.0.2 }}", "delete element {} {{ 10.0.0.2 }}"]
)
def test_notifications_hide_no_foreign_change(monkeypatch, command, overflows):
    async def verify_changes():
        _, name, generation, other = create_following_generation()
        load_other_map(other)
        other.commit([command.format(f"{TABLE} {name}")])
        async with generation.prefetch_maps():  # It consumes the notifications.
            other.commit([f"add set {TABLE} other {{ type inet_service; }}"])
            with pytest.raises(NftablesError, match=r"\.0\.2 : 10\.1\.0\.2"):
                generation.verify()

    if overflows:
        monkeypatch.setattr(nftables_commits, "_QUEUE_BYTES", 1 << 16)
    monkeypatch.setattr(generation_module, "MIN_PREFETCHED_ELEMENT_COUNT", ELEMENT_COUNT)
    run_in_thread(lambda: asyncio.run(verify_changes()))
