import collections

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hitless.orchestrator.planning.drain.destinations import describe_shortage, plan_drain
from hitless.orchestrator.planning.drain.fleet import Claim, Fleet
from hitless.orchestrator.planning.drain.links import Link
from hitless.placement.model import Guest, Host


def create_host(name, memory_mib, guests=(), rack="a", pool="general", **fields):
    guests = tuple(
        Guest(f"{name}-{index}", guest, pool) if isinstance(guest, int) else guest
        for index, guest in enumerate(guests)
    )
    claimed_mib = sum(guest.memory_mib for guest in guests)
    fields = {"migration_mib_per_s": 100, "guests": guests} | fields
    return Host(name, rack, pool, memory_mib, claimed_mib, **fields)


def plan_first_host(hosts, reserve_ratio=0, backlog_mib=None, **options):
    fleet = Fleet(reserve_ratio)
    fleet.update({host.name: host for host in hosts})
    return fleet, plan_drain(fleet, hosts[0], hosts[0].guests, backlog_mib or {}, **options)


def list_destinations(plan):
    return [move.destination for move in plan.moves]


def test_prefers_an_upgraded_host_to_a_better_fit():
    hosts = [
        create_host("source", 100, [40]),
        create_host("tight", 100, [60]),
        create_host("upgraded", 100, preferred=True),
    ]
    assert list_destinations(plan_first_host(hosts)[1]) == ["upgraded"]


def test_avoids_a_destination_that_another_drain_is_filling():
    hosts = [create_host("source", 100, [40]), create_host("a", 50), create_host("b", 100)]
    _, plan = plan_first_host(hosts, backlog_mib={Link("host_in", "a", 100): 500})
    assert list_destinations(plan) == ["b"]


def test_keeps_a_busy_guest_off_a_link_that_cannot_converge():
    busy = Guest("busy", 400, dirty_mib_per_s=60, working_set_mib=200)
    hosts = [
        create_host("source", 500, [busy]),
        create_host("slow", 400, migration_mib_per_s=50),
        create_host("fast", 1000),
    ]
    assert list_destinations(plan_first_host(hosts)[1]) == ["fast"]


def test_counts_only_usable_blocks_toward_the_reserve():
    fragments = [create_host(f"full-{index}", 100, [30, 30, 30]) for index in range(8)]
    hosts = [create_host("source", 100, [30]), create_host("spare", 50), *fragments]
    _, plan = plan_first_host(hosts, reserve_ratio=0.05)
    assert (plan.unplaced, plan.missing_reserve_mib) == ([], 30)


def test_evicts_small_guests_to_make_room():
    hosts = [create_host("source", 100, [60]), *(create_host(n, 100, [20] * 3) for n in "abc")]
    assert not plan_first_host(hosts)[1].is_feasible
    _, plan = plan_first_host(hosts, allow_evictions=True)
    assert plan.is_feasible
    assert [item.source for item in plan.evictions] == list_destinations(plan)


def test_names_a_host_size_that_ends_the_shortage():
    hosts = [create_host(name, 512 << 10, [384 << 10], pool="db") for name in "ab"]
    fleet, plan = plan_first_host(hosts)
    assert describe_shortage(fleet, hosts[0], plan).detail.startswith(
        "pool db needs one more host with 384 GiB to drain a"
    )
    assert plan_first_host([*hosts, create_host("new", 384 << 10, pool="db")])[1].is_feasible


@st.composite
def draw_hosts(draw):
    hosts, occupied = [], set()
    for index in range(draw(st.integers(2, 7))):
        name, rack, guests = f"host-{index}", draw(st.sampled_from("abc")), []
        pool = draw(st.sampled_from(["general"] * 4 + ["db"]))
        for size in draw(st.lists(st.sampled_from([4, 8, 16, 48]), max_size=6)):
            group, scope = draw(st.sampled_from([("", "host"), ("h", "host"), ("r", "rack")]))
            domain = group, rack if scope == "rack" else name
            group = "" if domain in occupied else group
            occupied.add(domain)
            guests.append(Guest(f"{name}-{len(guests)}", size, pool, group, scope))
        memory_mib = sum(guest.memory_mib for guest in guests) + draw(st.integers(1, 60))
        cordons = ("operator",) if draw(st.integers(0, 7)) == 0 else ()
        hosts.append(create_host(name, memory_mib, guests, rack, pool, cordons=cordons))
    return hosts


@settings(max_examples=300, derandomize=True, deadline=None)
@given(draw_hosts())
def test_every_plan_can_be_reserved(hosts):
    """Evictions are reserved together and completed; the moves are then reserved together."""
    _, plan = plan_first_host(hosts, allow_evictions=True)
    by_name = {host.name: host for host in hosts}
    claims = {host.name: list(host.guests) for host in hosts}
    assert len(plan.moves) + len(plan.unplaced) == len(hosts[0].guests)
    for moves in (plan.evictions, plan.moves):
        for guest, source, name in moves:
            assert name not in (source, hosts[0].name)
            assert (by_name[name].pool, by_name[name].cordons) == (guest.pool, ())
            claims[name].append(guest)
        members = collections.defaultdict(set)
        for name, guests in claims.items():
            assert sum(guest.memory_mib for guest in guests) <= by_name[name].memory_mib
            for guest in (item for item in guests if item.group_id):
                domain = by_name[name].rack if guest.group_scope == "rack" else name
                members[guest.group_id, domain].add(guest.guest_id)
        assert all(len(guest_ids) == 1 for guest_ids in members.values())
        for guest, source, _ in moves:
            claims[source].remove(guest)


def test_evicts_a_larger_guest_from_the_only_permitted_rack():
    first, second = (Guest(name, 8, group_id="pair", group_scope="rack") for name in "xy")
    hosts = [
        create_host("source", 100, [first]),
        create_host("full", 32, [32]),
        create_host("other-rack", 100, [second], rack="b"),
    ]
    _, plan = plan_first_host(hosts, allow_evictions=True)
    assert (list_destinations(plan), plan.evictions[0].destination) == (["full"], "other-rack")


def test_joins_fragments_into_the_blocks_of_the_reserve():
    hosts = [create_host(name, 120, [40, 40, 20]) for name in "abcdefgh"]
    hosts = [create_host("source", 120, [20]), *hosts]
    assert plan_first_host(hosts, reserve_ratio=0.08)[1].missing_reserve_mib == 80
    _, plan = plan_first_host(hosts, reserve_ratio=0.08, allow_evictions=True)
    assert (plan.is_feasible, [item.guest.memory_mib for item in plan.evictions]) == (
        True,
        [20, 20],
    )


def test_small_guest_fills_a_fragment_only_if_memory_limits_the_pool():
    for spare_mib, expected_name in ((80, "fragment"), (800, "upgraded")):
        hosts = [
            create_host("source", 100, [10]),
            create_host("fragment", 130, [40, 40, 40]),
            create_host("upgraded", spare_mib, preferred=True),
        ]
        assert list_destinations(plan_first_host(hosts, reserve_ratio=0.15)[1]) == [expected_name]


def test_claim_counts_once_before_and_after_the_ledger_shows_it():
    source, spare = create_host("source", 100, [40]), create_host("spare", 100)
    fleet, _ = plan_first_host([source, spare])
    fleet.add_claim(claim := Claim("source", [(source.guests[0], "spare")]))
    assert fleet.pools["general"].free_mib == 60
    fleet.update({"spare": replace(spare, claimed_mib=40, incoming=source.guests, revision=1)})
    assert fleet.pools["general"].free_mib == 60
    fleet.remove_claim(claim)
    assert (fleet.pools["general"].free_mib, fleet.hosts["source"]) == (120, source)


def create_fragmented_pool(source_sizes_mib, *, is_host_returning):
    """Its reserve of 10% has room for two guests of 32 MiB in one half. One host can hold three."""
    return [
        create_host("source", 128, source_sizes_mib),
        create_host("upgraded", 96, preferred=True),
        create_host("returning", 128, cordons=("upgrade" if is_host_returning else "operator",)),
        *(create_host(f"old-{index}", 128, [32, 32, *[8] * 6]) for index in range(10)),
    ]


def test_small_guests_leave_the_large_blocks_of_the_reserve():
    _, plan = plan_first_host(create_fragmented_pool([32, 16, 16], is_host_returning=True), 0.1)
    assert plan.is_feasible
    assert [name.split("-")[0] for name in list_destinations(plan)] == ["upgraded", "old", "old"]


def test_drain_waits_for_large_blocks_only_while_a_host_is_returning():
    for is_host_returning, missing_mib in ((True, 32), (False, 0)):
        hosts = create_fragmented_pool([32, 32], is_host_returning=is_host_returning)
        assert plan_first_host(hosts, 0.1)[1].missing_reserve_mib == missing_mib
