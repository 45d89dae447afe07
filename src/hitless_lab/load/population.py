"""The guests of a run: creates and deletes them, and assigns each one to a probe shard."""

import asyncio
import random
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from hitless.rpc.tasks import wait_for_event
from hitless_lab.checker.history import Guest, History, format_rule
from hitless_lab.description import LabDescription, LabGuest
from hitless_lab.guests import build_planned_rules
from hitless_lab.load.traffic import ApiTraffic
from hitless_lab.probes.shard import ProbeShard, Shard
from hitless_lab.probes.watcher import ProcessWatcher
from hitless_lab.probes.worker import ObserverTasks, Worker
from hitless_lab.scenario_values import DEFAULT_POOL

INITIAL_BATCH_SIZE = 150  # For each machine that probes.
# Guests of one host for one shard, which the fast probes of a whole host would saturate.
MAX_GROUP_SIZE = 4
BATCH_TIMEOUT_S = 1
RULE_CHANGES_PER_S = 2


def _convert_guest(description: LabDescription, guest: LabGuest) -> Guest:
    plan = guest.plan
    return Guest(
        guest.guest_id,
        description.tenants[plan.tenant_index].tenant_id,
        plan.memory_mib,
        guest.address,
        guest.floating_address,
        guest.volume_id,
        guest.workload.seed,
        plan.connection_count,
        plan.disk_writes_per_s,
        initial=True,
        rules=tuple(format_rule(**rule) for rule in build_planned_rules(plan)),
        group=plan.group,
        group_scope=plan.group_scope,
        coarse_probes=plan.coarse_probes,
        resident_ratio=plan.resident_ratio,
        changed_word_count=plan.changed_word_count,
    )


class Population:
    def __init__(
        self,
        description: LabDescription,
        history: History,
        traffic: Worker[ApiTraffic],
        shards: Sequence[Shard],
        watcher: Worker[ProcessWatcher],
    ) -> None:
        self.guests: dict[str, Guest] = {}  # Those that are not being deleted.
        self.shards_by_guest: dict[str, Shard] = {}
        self._description = description
        self._scenario = description.scenario
        self._history = history
        self._traffic = traffic
        self._shards = shards
        self._watcher = watcher
        self._guest_counts: Counter[Shard] = Counter()
        self._tasks = ObserverTasks(history)
        self._running: set[asyncio.Task[None]] = set()
        self._stopping = asyncio.Event()
        self._random = random.Random(f"churn-{self._scenario.seed}")
        self._deletable_ids = [g.guest_id for g in description.guests if not g.plan.named_guest]
        self._rule_changes: dict[str, asyncio.Task[None]] = {}
        self._changed_ids: list[str] = []
        pools = [item.pool for item in self._scenario.fleet.host_classes]
        self._pool = DEFAULT_POOL if DEFAULT_POOL in pools else pools[0]

    async def add_initial_guests(self) -> None:
        """In batches, because thousands of simultaneous handshakes overflow a real link's queue."""
        guests_by_host = defaultdict(list)
        for item in self._description.guests:
            guests_by_host[item.plan.host].append(_convert_guest(self._description, item))
        batch_size = 0
        for guests in guests_by_host.values():
            await self._add_guests(guests)
            batch_size += len(guests)
            if batch_size >= INITIAL_BATCH_SIZE * max(self._description.probe_machine_count, 1):
                batch_size = 0
                await asyncio.gather(
                    *(
                        s.call(ProbeShard.wait_until_connected, BATCH_TIMEOUT_S)
                        for s in self._shards
                    )
                )

    def start_churn(self, get_preferred_ids: Callable[[], list[str]]) -> None:
        """Half of the rule changes go to `get_preferred_ids()`: guests whose agents restart."""
        churn = self._scenario.churn
        self._spawn(self._repeat(churn.creates_per_minute / 60, self._create_for_churn))
        self._spawn(self._repeat(churn.initial_guest_deletes_per_minute / 60, self._delete_initial))
        self._spawn(self._repeat(RULE_CHANGES_PER_S, lambda: self._change_rules(get_preferred_ids)))

    async def stop_churn(self) -> None:
        """Return once the requests in flight are finished."""
        self._stopping.set()
        while self._running:
            await asyncio.wait(self._running)

    def find_named_guests(self, name: str) -> list[str]:
        guests = [item for item in self._description.guests if item.guest_id in self.guests]
        return [item.guest_id for item in guests if name in (item.plan.named_guest, item.plan.name)]

    async def create_guests(
        self, count: int, memory_mib: int, within_s: float, lifetime_s: float | None, pool: str
    ) -> None:
        for _ in range(count):
            self._spawn(self._run_guest(memory_mib, pool, lifetime_s))
            if await wait_for_event(self._stopping, within_s / count):
                return

    async def delete_guest(self, guest_id: str) -> None:
        # Shielded: a guest whose probes have stopped must not stay in the cloud.
        await asyncio.shield(self._spawn(self._delete_guest(guest_id)))

    def _spawn(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._tasks.spawn(coroutine)
        self._running.add(task)
        task.add_done_callback(self._running.discard)
        return task

    async def _add_guests(self, guests: Sequence[Guest]) -> None:
        """`guests` are those of one host."""
        self._history.guests += guests
        phase_s = random.random() * self._scenario.probes.ping_interval_s

        async def add_group(group: Sequence[Guest]) -> None:
            shard = min(self._shards, key=self._guest_counts.__getitem__)
            self._guest_counts[shard] += len(group)
            await shard.call(ProbeShard.add_guests, group, phase_s)
            self.shards_by_guest |= {guest.guest_id: shard for guest in group}

        starts = range(0, len(guests), MAX_GROUP_SIZE)
        await asyncio.gather(*(add_group(guests[i : i + MAX_GROUP_SIZE]) for i in starts))
        self.guests |= {guest.guest_id: guest for guest in guests}

    async def _repeat(self, rate_per_s: float, action: Callable[[], Awaitable[None]]) -> None:
        async def run_action() -> None:
            await action()

        generator = random.Random(self._random.random())
        while rate_per_s and not await wait_for_event(
            self._stopping, generator.expovariate(rate_per_s)
        ):
            self._spawn(run_action())

    async def _create_for_churn(self) -> None:
        lifetimes = self._scenario.churn.lifetimes
        (lifetime,) = self._random.choices(lifetimes, [item.share for item in lifetimes])
        memory_mib = self._random.choice(self._scenario.get_created_sizes_mib())
        await self._run_guest(memory_mib, self._pool, self._random.uniform(*lifetime.range_s))

    async def _run_guest(self, memory_mib: int, pool: str, lifetime_s: float | None) -> None:
        if guest := await self._traffic.call(ApiTraffic.create_guest, memory_mib, pool):
            await self._add_guests([guest])
            if lifetime_s is not None and not await wait_for_event(self._stopping, lifetime_s):
                await self._delete_guest(guest.guest_id)

    async def _delete_initial(self) -> None:
        if self._deletable_ids:
            index = self._random.randrange(len(self._deletable_ids))
            await self._delete_guest(self._deletable_ids.pop(index))

    async def _delete_guest(self, guest_id: str) -> None:
        if (guest := self.guests.pop(guest_id, None)) is None:
            return
        if change := self._rule_changes.get(guest_id):
            await asyncio.wait([change])
        await self.shards_by_guest[guest_id].call(ProbeShard.retire_guest, guest_id)
        await self._watcher.call(ProcessWatcher.find_guest_process, guest_id)
        await self._traffic.call(ApiTraffic.delete_guest, guest)

    async def _change_rules(self, get_preferred_ids: Callable[[], list[str]]) -> None:
        """Only initial guests, which are known to run, and one change at a time for each."""
        preferred_ids = get_preferred_ids() if self._random.random() < 0.5 else []
        if not self._description.guests:
            return
        guest_id = self._random.choice(self._description.guests).guest_id
        if self._changed_ids and self._random.random() < 0.5:  # Or few rules would be removed.
            guest_id = self._random.choice(self._changed_ids)
        guest = self.guests.get(self._random.choice(preferred_ids or [guest_id]))
        if guest is None or not guest.initial or guest.guest_id in self._rule_changes:
            return
        change = self._spawn(self._traffic.call(ApiTraffic.change_rules, guest))
        self._rule_changes[guest.guest_id] = change
        self._changed_ids.append(guest.guest_id)
        change.add_done_callback(lambda _: self._rule_changes.pop(guest.guest_id))
