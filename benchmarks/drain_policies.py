"""Compares the drain planner with batches and with a sliding window, in the simulator.

The peers run under the same executor, waves and ledger. Each source migrates one guest at a time,
the largest first, to the emptiest valid host. So that they lose only by their policy, they also
take racks in turn, start a host only if its guests fit, and skip a host that is receiving a guest.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import itertools
import statistics
from pathlib import Path

import msgspec

from hitless.orchestrator.driver import Move
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.links import find_path, get_path_rate
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.placement.rules import find_refusal, get_free_mib
from hitless.rpc.tasks import Signal
from hitless_lab.report import Report
from hitless_lab.scenario import load_scenario
from hitless_lab.simulator.run import simulate_scenario

DEFAULT_SCENARIO = Path(__file__).parents[1] / "scenarios/morrow-drain.toml"
GIVE_UP_AFTER_S = 600


class SlidingWindow:
    """Starts the next host as soon as a slot is free."""

    def __init__(self, context):
        self.context = context
        self.driver = context.driver
        self.fleet = Fleet(context.policy.create_reserve_ratio)
        self.changed = Signal()

    async def run(self):
        while True:
            await self.driver.wait_for_change(5)
            self.changed.notify()

    async def select_host(self, candidates, full_racks):
        await self.refresh()
        hosts = self.fleet.hosts
        # Hosts in maintenance have no reservations, so their guests are subtracted here.
        waiting_mib = collections.Counter()
        for name in self.context.hosts_in_maintenance:
            waiting_mib[hosts[name].pool] += hosts[name].claimed_mib
        for host in map(hosts.__getitem__, candidates):
            spare_mib = self.fleet.pools[host.pool].free_mib - self.fleet.get_reserve_mib(host.pool)
            if host.rack in full_racks or host.memory_mib > spare_mib - waiting_mib[host.pool]:
                continue
            if not host.incoming and all(self.list_destinations(g, host) for g in host.guests):
                return host.name
        return None

    async def reserve(self, host, scope):
        await self.driver.cordon(host, self.context.owner)
        return True

    async def drain(self, host, scope):
        loop = asyncio.get_running_loop()
        progress_time = loop.time()
        while loop.time() - progress_time < GIVE_UP_AFTER_S:
            await self.refresh()
            source = self.fleet.hosts[host]
            if not source.guests and not source.incoming:
                return True
            if await self.migrate_next_guest(source):
                progress_time = loop.time()
            else:
                await self.changed.wait(1)
        return False

    async def release(self, host):
        pass

    def forget_obstacles(self):
        pass

    def estimate_drain_s(self, host, scope):
        return 0

    async def refresh(self):
        self.fleet.update(await self.driver.list_hosts(self.fleet.revisions))

    def list_destinations(self, guest, source):
        domains = self.fleet.find_occupied_domains(guest)
        return [
            host
            for host in itertools.islice(self.fleet.iterate_emptiest(guest.pool), 64)
            if host is not source and not find_refusal(guest, host, get_free_mib(host), domains)
        ]

    async def migrate_next_guest(self, source):
        for guest in sorted(source.guests, key=lambda item: -item.memory_mib):
            hosts = self.list_destinations(guest, source) if guest.running else []
            if destination := next((host for host in hosts if not host.incoming), None):
                return await self.migrate_guest(guest, source, destination)
        return False

    async def migrate_guest(self, guest, source, destination):
        move = Move(
            self.context.create_migration_id(), guest.guest_id, source.name, destination.name
        )
        if not await self.driver.reserve([move], cordon=None, owner=self.context.owner):
            return False
        rate = get_path_rate(find_path(source, destination))
        await self.driver.start_migration(move.migration_id, rate, 0)
        while True:
            migrations = await self.driver.list_migrations([move.migration_id])
            state = next(item.state for item in migrations if item.move == move)
            if state in ("completed", "aborted"):
                return state == "completed"
            await self.changed.wait(1)


class Batches(SlidingWindow):
    """Fills the slots, then waits for the slowest host before the next batch."""

    is_batch_open = True

    async def select_host(self, candidates, full_racks):
        self.is_batch_open |= not self.context.hosts_in_maintenance
        return await super().select_host(candidates, full_racks) if self.is_batch_open else None

    async def release(self, host):
        self.is_batch_open = False


POLICIES = {"planner": create_planner, "sliding window": SlidingWindow, "batches": Batches}


def simulate_policy(path: Path, seed: int, policy: str, limits: dict) -> Report:
    scenario = load_scenario(path)
    # A peer may need longer than the window.
    upgrade = msgspec.structs.replace(scenario.upgrade, window_s=86400, **limits)
    scenario = msgspec.structs.replace(scenario, seed=seed, deadline_s=86400, upgrade=upgrade)
    return simulate_scenario(scenario, POLICIES[policy])


def format_range(values: list[float], digit_count: int = 3) -> str:
    figures = statistics.median(values), min(values), max(values)
    return "{} ({} to {})".format(*(f"{value:.{digit_count}f}" for value in figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", type=Path, default=DEFAULT_SCENARIO)
    parser.add_argument("--seeds", type=int, nargs="+", default=list(range(101, 111)))
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=list(POLICIES))
    parser.add_argument("--jobs", type=int, default=None)
    parser.add_argument("--limit", type=int, help="hosts in maintenance; default: the scenario's")
    parser.add_argument("--soak", type=float, help="seconds; default: the scenario's")
    options = parser.parse_args()
    limits = {"max_hosts_in_maintenance": options.limit, "soak_s": options.soak}
    limits = {key: value for key, value in limits.items() if value is not None}
    keys = list(itertools.product(options.seeds, options.policies))
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        futures = {
            key: executor.submit(simulate_policy, options.scenario, *key, limits) for key in keys
        }
    print("Simulated; median (minimum to maximum) over the seeds", options.seeds)
    for policy in options.policies:
        reports = [futures[seed, policy].result() for seed in options.seeds]
        rows = {
            "makespan, hours": [item.makespan_s / 3600 for item in reports],
            "without soak / bound": [(r.makespan_s - r.soak_s) / r.lower_bound_s for r in reports],
            "migrated / drained": [item.migrated_to_drained_memory_ratio for item in reports],
            "refused creates": [item.extra["refused_create_count"] for item in reports],
            "aborted migrations": [item.extra["aborted_migration_count"] for item in reports],
        }
        if policy == "planner":
            rows["forecast / makespan"] = [r.extra["forecast_s"] / r.makespan_s for r in reports]
        elif "planner" in options.policies:
            own = [futures[seed, "planner"].result().makespan_s for seed in options.seeds]
            rows["makespan / planner's"] = [
                report.makespan_s / makespan_s
                for report, makespan_s in zip(reports, own, strict=True)
            ]
        states = collections.Counter(f"{item.final_state}, {item.result}" for item in reports)
        print(f"{policy}: {dict(states)}")
        for name, values in rows.items():
            print(f"  {name:<22}{format_range(values)}")
        for violation in next((item.violations for item in reports if item.violations), [])[:2]:
            print(f"  violates {violation.promise}: {violation.detail}")


if __name__ == "__main__":
    main()
