"""Seeded small fleets, and an exact model of a drain that shares no code with the planner."""

import collections
import random

from ortools.sat.python import cp_model

from hitless.placement.model import Guest, Host

ROUND_COUNT = 8
GUEST_SIZES_MIB = (4, 6, 8, 12, 16, 20, 32)


def generate_fleet(seed):
    """Return the hosts and the create reserve ratio. Most fleets are close to full."""
    generator = random.Random(seed)
    pools = generator.choice([["general"], ["general"] * 3 + ["db"]])
    racks = "abcd"[: generator.randint(2, 4)]
    groups = [("", "host")] * generator.randint(1, 5)
    groups += [("h0", "host"), ("h1", "host"), ("r0", "rack"), ("r1", "rack")]
    max_free_mib = generator.choice([16, 24, 32, 48])
    hosts, occupied = [], set()
    for index, rack in enumerate(sorted(generator.choices(racks, k=generator.randint(3, 6)))):
        name, pool = f"host-{index}", generator.choice(pools)
        guests = []
        for size_mib in generator.choices(GUEST_SIZES_MIB, k=generator.randint(1, 3)):
            group, scope = generator.choice(groups)
            domain = group, rack if scope == "rack" else name
            group, scope = ("", "host") if domain in occupied else (group, scope)
            occupied.add(domain)
            migratable, handoff = generator.random() > 0.04, generator.random() > 0.3
            guest_id = f"{name}-{len(guests)}"
            guests.append(Guest(guest_id, size_mib, pool, group, scope, migratable, handoff))
        claimed_mib = sum(guest.memory_mib for guest in guests)
        hosts.append(
            Host(
                name,
                rack,
                pool,
                claimed_mib + generator.randint(0, max_free_mib),
                claimed_mib,
                cordons=("operator",) * (generator.random() < 0.05),
                migration_mib_per_s=100,
                guests=tuple(guests),
            )
        )
    return hosts, generator.choice([0, 0.02, 0.05, 0.1])


def compute_reserve(hosts, pool, reserve_ratio):
    """Return the size and the number of the blocks that docs/drains.md promises to creates."""
    members = [host for host in hosts if host.pool == pool]
    sizes = sorted(guest.memory_mib for host in members for guest in host.guests) or [1]
    reserve_mib = int(sum(host.memory_mib for host in members) * reserve_ratio)
    block_mib = max(min(sizes[len(sizes) // 2], reserve_mib), 1)
    return block_mib, reserve_mib // block_mib


def can_drain(hosts, reserve_ratio, source, drained_ids):
    """Return whether ROUND_COUNT rounds of migrations can move `drained_ids` off `source`."""
    # Without any final placement, which is much faster to prove, no number of rounds suffices.
    return all(_solve(hosts, reserve_ratio, source, drained_ids, n) for n in (0, ROUND_COUNT))


def _solve(hosts, reserve_ratio, source, drained_ids, round_count):
    """With a `round_count` of 0, guests reach their final hosts without migrating."""
    model = cp_model.CpModel()
    origins = {guest: host for host in hosts for guest in host.guests}
    pairs = [
        (guest, host)
        for guest, origin in origins.items()
        for host in hosts
        if host is origin
        or (
            guest.migratable
            and host.pool == guest.pool
            and not host.cordons
            and (origin is source or not origin.cordons)
        )
    ]

    def create_placement():
        placement = {pair: model.new_bool_var("") for pair in pairs}
        for guest in origins:
            model.add_exactly_one(term for pair, term in placement.items() if pair[0] is guest)
        return placement

    def limit_claims(claims):
        """Add the rules for memory and anti-affinity, and return each host's free memory."""
        free_mib = {host: host.memory_mib for host in hosts}
        terms_by_domain = collections.defaultdict(lambda: collections.defaultdict(list))
        for (guest, host), term in claims.items():
            free_mib[host] -= guest.memory_mib * term
            domain = host.rack if guest.group_scope == "rack" else host.name
            if guest.group_id:
                terms_by_domain[guest.group_id, domain][guest].append(term)
        for value in free_mib.values():
            model.add(value >= 0)
        for terms_by_guest in terms_by_domain.values():
            model.add_at_most_one(map(create_disjunction, terms_by_guest.values()))
        return free_mib

    def create_disjunction(terms):
        result = model.new_bool_var("")
        model.add_max_equality(result, terms)
        return result

    placement = {pair: int(origins[pair[0]] is pair[1]) for pair in pairs}
    for _ in range(round_count):
        previous, placement = placement, create_placement()
        # A migrating guest claims both of its hosts.
        limit_claims({p: create_disjunction([previous[p], placement[p]]) for p in pairs})
        for pair in (pair for pair in pairs if pair[1].cordons):
            model.add(placement[pair] <= previous[pair])
    placement = placement if round_count else create_placement()
    for (guest, host), term in placement.items():
        if host is source and guest.guest_id in drained_ids:
            model.add(term == 0)
    block_mib, block_count = compute_reserve(hosts, source.pool, reserve_ratio)
    blocks = []
    for host, free_mib in limit_claims(placement).items():
        if host.pool == source.pool and host is not source and not host.cordons:
            blocks.append(model.new_int_var(0, block_count, ""))
            model.add(blocks[-1] * block_mib <= free_mib)
    model.add(sum(blocks) >= block_count)
    solver = cp_model.CpSolver()
    solver.parameters.num_workers = 1
    status = solver.solve(model)
    assert status in (cp_model.OPTIMAL, cp_model.INFEASIBLE), solver.status_name(status)
    return status == cp_model.OPTIMAL
