"""What tenants do meanwhile: creates, deletes and changing dirty rates."""

import asyncio
import itertools
import random
from collections.abc import Callable

from hitless.rpc.tasks import TaskSet
from hitless_lab.layout import PlannedGuest
from hitless_lab.scenario_values import DEFAULT_POOL
from hitless_lab.simulator import timings
from hitless_lab.simulator.ledger import SimulatedGuest
from hitless_lab.simulator.world import World


class Tenants:
    def __init__(self, world: World) -> None:
        self._world = world
        self._ledger = world.ledger
        self._scenario = world.scenario
        self._random = random.Random(f"tenants-{world.scenario.seed}")
        self._numbers = itertools.count()
        self._deletable = [guest.name for guest in world.layout.guests if not guest.named_guest]
        self._random.shuffle(self._deletable)
        self._load_tasks: dict[str, asyncio.Task[None]] = {}
        self.tasks = TaskSet()
        self.create_count = self.refused_count = 0

    def start(self) -> None:
        churn = self._scenario.churn
        self.tasks.spawn(self._repeat("create", churn.creates_per_minute, self._create_from_churn))
        self.tasks.spawn(
            self._repeat("delete", churn.initial_guest_deletes_per_minute, self._delete_initial)
        )
        for guest in self._ledger.guests.values():
            if guest.plan.idle_s:
                self._load_tasks[guest.plan.name] = self.tasks.spawn(self._alternate_load(guest))

    def create_guest(self, memory_mib: int, pool: str, lifetime_s: float | None) -> None:
        rates = self._scenario.guests.dirty_rates
        (rate,) = self._random.choices(rates, [item.share for item in rates])
        name = f"created-{next(self._numbers)}"
        plan = PlannedGuest(name, memory_mib, pool, rate.mib_per_s, rate.working_set_ratio, 0, 0)
        self.create_count += 1
        if guest := self._ledger.add_guest(plan, running=False):
            self.tasks.spawn(self._run_guest(guest, lifetime_s))
        else:
            self.refused_count += 1

    async def delete_guest(self, name: str) -> None:
        if not (guest := self._ledger.guests.get(name)) or not guest.view.running:
            return
        self._ledger.update_guest(guest, running=False)
        self._world.migrator.abort(guest.migration_id, "cancelled")
        await asyncio.sleep(timings.GUEST_STOP_S)
        while guest.migration_id:
            await asyncio.sleep(timings.GUEST_STOP_S)
        self._ledger.remove_guest(guest)

    def set_dirty_rate(self, guest: SimulatedGuest, mib_per_s: float) -> None:
        """Also ends a periodic load."""
        if task := self._load_tasks.pop(guest.plan.name, None):
            task.cancel()
        self._change_dirty_rate(guest, mib_per_s)

    def _change_dirty_rate(self, guest: SimulatedGuest, mib_per_s: float) -> None:
        def report() -> None:
            if guest.plan.name in self._ledger.guests:
                self._ledger.update_guest(guest, dirty_mib_per_s=mib_per_s)

        guest.set_dirty_rate(mib_per_s)
        asyncio.get_running_loop().call_later(timings.DIRTY_RATE_REPORT_S, report)

    async def _alternate_load(self, guest: SimulatedGuest) -> None:
        while guest.plan.name in self._ledger.guests:
            await asyncio.sleep(guest.plan.busy_s)
            self._change_dirty_rate(guest, guest.plan.idle_mib_per_s)
            await asyncio.sleep(guest.plan.idle_s)
            self._change_dirty_rate(guest, guest.plan.dirty_mib_per_s)

    async def _repeat(self, name: str, per_minute: float, act: Callable[[], None]) -> None:
        arrivals = random.Random(f"{name}-{self._scenario.seed}")
        while per_minute:
            await asyncio.sleep(arrivals.expovariate(per_minute / 60))
            act()

    def _create_from_churn(self) -> None:
        lifetimes = self._scenario.churn.lifetimes
        (lifetime,) = self._random.choices(lifetimes, [item.share for item in lifetimes])
        memory_mib = self._random.choice(self._scenario.get_created_sizes_mib())
        self.create_guest(memory_mib, DEFAULT_POOL, self._random.uniform(*lifetime.range_s))

    def _delete_initial(self) -> None:
        if self._deletable:
            self.tasks.spawn(self.delete_guest(self._deletable.pop()))

    async def _run_guest(self, guest: SimulatedGuest, lifetime_s: float | None) -> None:
        await asyncio.sleep(timings.GUEST_START_S)
        self._ledger.update_guest(guest, running=True)
        if lifetime_s is not None:
            await asyncio.sleep(lifetime_s)
            await self.delete_guest(guest.plan.name)
