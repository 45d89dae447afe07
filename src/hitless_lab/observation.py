"""Puts a running lab under load, records what can be seen from outside, and checks the promises."""

import asyncio
import math
import shutil
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from msgspec.structs import replace

from hitless.orchestrator.model.records import Entry, MigrationFinished
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_lab.checker.history import (
    HISTORY_DIRECTORY,
    CalendarStart,
    Fault,
    History,
    OperationRequest,
    Run,
    load_history,
    save_history,
)
from hitless_lab.checker.limits import MAX_CREATE_DURATION_S, SAMPLING_INTERVAL_S
from hitless_lab.checker.verdict import build_report
from hitless_lab.cpu_usage import CpuMeter
from hitless_lab.description import LabDescription, LabError, load_description
from hitless_lab.load.bulk import BulkLoad, list_loads
from hitless_lab.load.population import Population
from hitless_lab.load.traffic import ApiTraffic
from hitless_lab.probes.database import DatabaseObserver
from hitless_lab.probes.database_servers import DatabaseServerObserver
from hitless_lab.probes.journal import JournalFollower
from hitless_lab.probes.observers import MachineObservers
from hitless_lab.probes.remote import RemoteMachine, RemoteShard, issue_observer_certificate
from hitless_lab.probes.selection import (
    FINE_SAMPLE_SIZE,
    LINGER_S,
    LOCAL_SETUP_S,
    LOOKAHEAD_INTERVAL_S,
    REMOTE_SETUP_S,
    ProbeSelector,
)
from hitless_lab.probes.shard import ProbeSetting, ProbeShard, Shard
from hitless_lab.probes.watcher import ProcessWatcher
from hitless_lab.probes.worker import ObserverTasks
from hitless_lab.report import FaultOutcome, Report
from hitless_lab.scenario_values import DEFAULT_POOL, Release

# About a third of a core each. A busier shard sends its fast probes late (journal/design/lab.md).
EXCHANGES_PER_SHARD_PER_S = 1000
FAST_PINGS_PER_SHARD_PER_S = 5000
_EXTRA_EXCHANGES_PER_ECHO_INTERVAL = 3  # A status, a page, and a share of the new connections.
START_TIMEOUT_S = 60
MAX_SHARDS_PER_MACHINE = 16


class Counters(NamedTuple):
    """Live estimates for a progress display. The report counts again from the history."""

    guest_count: int = 0
    pings_sent: int = 0
    pings_lost: int = 0
    max_pause_ms: float = 0  # The longest round trip of a fast probe.
    api_requests: int = 0
    api_refused: int = 0


def _get_shard_count(description: LabDescription) -> int:
    scenario, guest_count = description.scenario, len(description.guests)
    # The hosts in maintenance and as many upcoming ones get fast probes, and can be the densest.
    host_count = min(2 * scenario.upgrade.max_hosts_in_maintenance, scenario.fleet.host_count)
    counts = Counter(item.plan.host for item in description.guests if not item.plan.coarse_probes)
    fast_interval_s = scenario.probes.fast_interval_ms / 1000
    fast_pings_per_s = (guest_count - counts.total()) / LOOKAHEAD_INTERVAL_S + sum(
        count / max(fast_interval_s, SAMPLING_INTERVAL_S) + FINE_SAMPLE_SIZE / fast_interval_s
        for _, count in counts.most_common(host_count)
    )
    echo_count = scenario.guests.connection_count + _EXTRA_EXCHANGES_PER_ECHO_INTERVAL
    exchanges_per_s = guest_count * (
        echo_count / scenario.probes.echo_interval_s + 2 * scenario.guests.disk_writes_per_s
    )
    demand = (
        exchanges_per_s / EXCHANGES_PER_SHARD_PER_S + fast_pings_per_s / FAST_PINGS_PER_SHARD_PER_S
    )
    machine_count = max(description.probe_machine_count, 1)
    return machine_count * min(max(math.ceil(demand / machine_count), 1), MAX_SHARDS_PER_MACHINE)


class Observation:
    """Call `start`, then the `record_*` and load methods, then `finish`; always call `close`.

    The observers run in worker processes in the client's network namespace, so the caller may be
    in any. They save the history in the lab's directory.
    """

    def __init__(self, description: LabDescription) -> None:
        self._description = description
        self._directory = description.directory
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        # For the workers: a region's guests would exceed the size of a call.
        self._site = replace(description, guests=())
        self._observers = MachineObservers(self._site)
        self._remote_shards: list[RemoteShard] = []
        self._settings: dict[Shard, dict[str, ProbeSetting]] = {}
        self._settings_selected = Signal()
        scenario = description.scenario
        self._selector = ProbeSelector(
            scenario.probes.fast_interval_ms / 1000,
            scenario.seed,
            scenario.probes.waiting_interval_ms,
            REMOTE_SETUP_S if description.machines else LOCAL_SETUP_S,
        )
        self._selector.coarse_ids = {g.guest_id for g in description.guests if g.plan.coarse_probes}
        self._selection_changed = asyncio.Event()
        self._tls = issue_observer_certificate(description)
        self._machines = [
            RemoteMachine(node, self._tls)
            for node in description.get_nodes("client")
            if node.machine != description.machine
        ]
        self._counters = Counters()
        self._started = 0.0
        self._placements_listed = math.inf
        self._cpu_meter: CpuMeter | None = None

    async def start(self) -> None:
        """Return once the load runs and every guest is connected. Raises LabError."""
        shutil.rmtree(Path(self._directory, HISTORY_DIRECTORY), ignore_errors=True)
        self._started = time.time()
        await self._start_workers()
        await asyncio.gather(*(machine.connect() for machine in self._machines))
        for machine in self._machines:
            self._tasks.spawn(self._follow_remote_guests(machine))
            self._tasks.spawn(machine.follow_processes())
        self._population = Population(
            self._description, self._history, self._traffic, self._shards, self._watcher
        )
        await self._population.add_initial_guests()
        await asyncio.gather(
            self._database.call(DatabaseObserver.start), self._journal.call(JournalFollower.start)
        )
        previous_count = len(self._population.guests)
        while unresponsive_ids := await self._wait_until_connected(START_TIMEOUT_S):
            if len(unresponsive_ids) >= previous_count:  # The wait continues while any connect.
                raise LabError(
                    f"{len(unresponsive_ids)} guests did not answer within {START_TIMEOUT_S} s,"
                    f" such as {unresponsive_ids[0]}"
                )
            previous_count = len(unresponsive_ids)
        self._observers.raise_probe_priority()
        await self._traffic.call(ApiTraffic.start)
        await asyncio.gather(*(load.call(BulkLoad.start) for load in self._bulk_loads))
        self._population.start_churn(self._selector.get_next_guests)
        for loop in (
            self._follow_journal,
            self._follow_guests,
            self._select_settings,
            self._poll_counters,
        ):
            self._tasks.spawn(loop())
        for shard in self._shards:
            self._tasks.spawn(self._send_settings(shard))

    def record_operation(self, kind: Literal["upgrade", "rollback"], release: Release) -> None:
        """Call just before the command that moves the cloud to `release`."""
        self._cpu_meter = self._cpu_meter or CpuMeter()
        self._history.requests.append(OperationRequest(kind, release, time.time()))

    def start_calendar(self) -> CalendarStart:
        """The first call sets the time from which the scenario's calendar counts."""
        if not self._history.calendar_starts:
            guests = {g.guest_id: g.plan for g in self._description.guests if g.plan.named_guest}
            self._history.calendar_starts.append(CalendarStart(time.time(), guests))
        return self._history.calendar_starts[0]

    def record_fault_start(
        self,
        fault_id: str,
        action: str,
        nodes: Sequence[str],
        component: str = "",
        network: str = "",
        disk: str = "intact",
        peer: str = "",
    ) -> None:
        """Call just before the injection.

        `component` is empty for whole nodes, and "successor" for a hypervisor that does not serve
        yet. `network` is the one that a partition cuts, and `peer` the primary of a replication
        fault.
        """
        fault = Fault(
            fault_id, action, list(nodes), component, time.time(), None, network, disk, peer
        )
        self._history.faults.append(fault)
        if component in ("", "orchestrator", "database") and any(
            node.name in nodes for node in self._description.get_nodes("control")
        ):
            self._selector.feed_faults[fault_id] = fault
        if disk != "intact" or action == "restart_with_release":
            network_nodes = {node.name for node in self._description.get_nodes("network")}
            self._selector.reverted_network_nodes |= network_nodes.intersection(nodes)
        if action == "restart_with_release":
            self._selector.reverted_hosts.update(nodes)
        if action in ("restart_with_release", "drain_host", "reboot"):  # Outside any plan.
            self._selector.manual_nodes[fault_id] = list(nodes)
            self._selection_changed.set()

    def record_fault_end(self, fault_id: str) -> None:
        self._selector.manual_nodes.pop(fault_id, None)
        for fault in self._history.faults:
            if fault.fault_id == fault_id and fault.ended is None:
                fault.ended = time.time()

    async def create_guests(
        self,
        count: int,
        memory_mib: int,
        within_s: float = 0,
        lifetime_s: float | None = None,
        pool: str = DEFAULT_POOL,
    ) -> None:
        await self._population.create_guests(count, memory_mib, within_s, lifetime_s, pool)

    async def delete_guest(self, name: str) -> None:
        """`name` is that of a `named_guests` entry, or of one guest."""
        guest_ids = self._population.find_named_guests(name)
        await asyncio.gather(*map(self._population.delete_guest, guest_ids))

    async def set_dirty_rate(self, name: str, mib_per_s: float) -> None:
        for guest_id in self._population.find_named_guests(name):
            shard = self._population.shards_by_guest[guest_id]
            await shard.call(ProbeShard.set_dirty_rate, guest_id, mib_per_s)

    def set_api_rate(self, requests_per_s: float) -> None:
        self._tasks.spawn(self._traffic.call(ApiTraffic.set_rate, requests_per_s))

    def get_counters(self) -> Counters:
        return self._counters

    async def finish(
        self,
        final_state: str,
        faults: Sequence[FaultOutcome] = (),
        unfired_required_ids: Sequence[str] = (),
    ) -> Report:
        """Stop the load, collect the final evidence from the running lab, and check the history."""
        history, load_stopped = self._history, time.time()
        cpus = self._cpu_meter.get_usage() if self._cpu_meter else None
        self._selector.stop()
        history.observer_errors += [f"fault {name} never fired" for name in unfired_required_ids]
        await asyncio.gather(
            self._population.stop_churn(),
            self._traffic.call(ApiTraffic.stop),
            *(load.call(BulkLoad.finish) for load in self._bulk_loads),
        )
        are_placements_listed = await self._wait_until_settled()
        await self._tasks.cancel()
        await asyncio.gather(
            self._traffic.call(ApiTraffic.finish),
            self._journal.call(JournalFollower.finish),
            *(shard.call(ProbeShard.finish) for shard in self._shards),
        )
        # Last, so that the process table covers the final checks.
        await asyncio.gather(
            self._observers.finish(),
            self._database.call(DatabaseObserver.finish),
            self._database_servers.call(DatabaseServerObserver.finish),
            *map(self._save_remote_history, self._machines),
        )
        nodes = load_description(self._directory).nodes  # With the hosts that were added.
        history.run = Run(
            self._description.scenario,
            {node.name: node.role for node in nodes},
            {node.name: node.host for node in nodes if node.host},
            self._started,
            time.time(),
            final_state,
            list(faults),
            load_stopped,
            are_placements_listed,
            {node.name: node.machine for node in nodes},
            self._placements_listed,
        )
        save_history(history, self._directory, "run")
        await self.close()
        return replace(build_report(load_history(self._directory)), cpus=cpus)

    async def close(self) -> None:
        await self._tasks.cancel()
        await self._observers.close()
        for machine in self._machines:
            machine.close()
        for shard in self._remote_shards:
            shard.close()

    async def _save_remote_history(self, machine: RemoteMachine) -> None:
        try:
            save_history(await machine.finish(), self._directory, machine.name)
        except OSError as error:
            self._history.observer_errors.append(f"{machine.name} gave no evidence: {error}")

    async def _start_shard(self, index: int) -> Shard:
        description = self._site
        if not description.probe_machine_count:
            name = f"guests-{index}"
            return await self._observers.start_worker(ProbeShard, description, name, self._tls)
        node = description.get_nodes("client")[1 + index % description.probe_machine_count]
        self._remote_shards.append(shard := RemoteShard(node, self._tls, index))
        await shard.start()
        return shard

    async def _start_workers(self) -> None:
        description, start_worker = self._site, self._observers.start_worker
        observers = asyncio.ensure_future(self._observers.start())
        loads = [start_worker(x[0], description, *x[1:]) for x in list_loads(self._description)]
        (
            self._shards,
            self._bulk_loads,
            self._traffic,
            self._database,
            self._database_servers,
            self._journal,
        ) = await asyncio.gather(
            asyncio.gather(*map(self._start_shard, range(_get_shard_count(self._description)))),
            asyncio.gather(*loads),
            start_worker(ApiTraffic, description),
            start_worker(DatabaseObserver, self._directory, description.database),
            start_worker(DatabaseServerObserver, description),
            start_worker(JournalFollower, description),
        )
        await observers
        self._watcher = self._observers.watcher

    async def _wait_until_connected(self, timeout_s: float) -> list[str]:
        calls = (shard.call(ProbeShard.wait_until_connected, timeout_s) for shard in self._shards)
        return [guest_id for guest_ids in await asyncio.gather(*calls) for guest_id in guest_ids]

    async def _wait_until_settled(self) -> bool:
        """Give the last creates and deletes the time that A2 allows.

        Return whether the guests could be listed.
        """
        deadline = time.monotonic() + MAX_CREATE_DURATION_S
        await self._wait_until_connected(MAX_CREATE_DURATION_S)
        live_ids = self._population.guests.keys()
        while True:
            try:
                listed = time.time()
                placements = await self._traffic.call(ApiTraffic.fetch_placements)
            except Exception as error:
                self._history.observer_errors.append(f"no final guest list: {error}")
                return False
            self._history.placements, self._placements_listed = placements, listed
            settled = self._selector.hosts_by_guest.keys() <= live_ids and not any(
                item.status in ("pending", "starting", "deleting") for item in placements
            )
            if settled or time.monotonic() > deadline:
                return True
            await asyncio.sleep(0.2)

    async def _follow_journal(self) -> None:
        while True:
            for event in await self._journal.call(JournalFollower.wait_for_events):
                self._selector.apply_event(event)
                if isinstance(event, Entry) and isinstance(event.record, MigrationFinished):
                    guest_id = event.record.move.guest_id
                    if shard := self._population.shards_by_guest.get(guest_id):
                        self._tasks.spawn(shard.call(ProbeShard.check_memory, guest_id))
            self._selection_changed.set()

    async def _follow_guests(self) -> None:
        while True:
            self._selector.update_guests(
                await self._watcher.call(ProcessWatcher.wait_for_guest_changes)
            )
            self._selection_changed.set()

    async def _follow_remote_guests(self, machine: RemoteMachine) -> None:
        while True:
            try:
                self._selector.update_guests(await machine.wait_for_guest_changes(), machine.name)
            except OSError:  # It may return; `finish` reports it if it does not.
                await asyncio.sleep(1)
            self._selection_changed.set()

    async def _select_settings(self) -> None:
        while True:
            await wait_for_event(self._selection_changed, LINGER_S / 2)
            self._selection_changed.clear()
            self._settings = {shard: {} for shard in self._shards}
            for guest_id, setting in self._selector.compute_settings(time.monotonic()).items():
                if shard := self._population.shards_by_guest.get(guest_id):
                    self._settings[shard][guest_id] = setting
            self._settings_selected.notify()

    async def _send_settings(self, shard: Shard) -> None:
        """Each shard has its own loop, so that a stalled one delays no other."""
        sent: dict[str, ProbeSetting] = {}
        while True:
            if (settings := self._settings.get(shard, {})) == sent:
                await self._settings_selected.wait(LINGER_S)
            else:
                await shard.call(ProbeShard.replace_settings, settings)
                sent = settings

    async def _poll_counters(self) -> None:
        while True:
            pings = await asyncio.gather(*(s.call(ProbeShard.get_counters) for s in self._shards))
            self._counters = Counters(
                len(self._population.guests),
                sum(item.sent_count for item in pings),
                sum(item.lost_count for item in pings),
                max(item.max_fast_round_trip_s for item in pings) * 1000,
                *await self._traffic.call(ApiTraffic.get_counts),
            )
            await asyncio.sleep(0.25)
