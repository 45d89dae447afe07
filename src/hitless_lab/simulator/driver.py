"""The `Driver` of one simulated leader."""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    CloudVersion,
    Guarantees,
    Member,
    Metric,
    Migration,
    Move,
    Node,
    RemovedNode,
    Sample,
    SchemaProgress,
)
from hitless.orchestrator.model.records import MaintenanceStarted
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless.protocol.node_api import StaleEpochError
from hitless_lab.simulator import timings
from hitless_lab.simulator.loop import get_time
from hitless_lab.simulator.session import Session

T = TypeVar("T")
_LOSS = Metric("probe.loss", "ratio", ("control", "network", "host"), 0.002, is_required=True)
_PROBE_COUNT = 200  # In each sample.


class SimulatedDriver:
    guarantees = Guarantees(
        rollback_after_activation=True, only_first_roles_write_rows=True, exchanges_cordons=True
    )

    def __init__(self, session: Session) -> None:
        self._session = session
        self._world = session.world
        self._ledger = session.world.ledger
        self._migrator = session.world.migrator
        self._seen_change_count = 0

    async def fence(self, epoch: int) -> None:
        def raise_epoch() -> None:
            self._world.fenced_epoch = epoch

        await self._session.wait_for_requests("driver")
        await self._write("fence", raise_epoch)

    async def list_nodes(self) -> list[Node]:
        nodes, removed = self._world.nodes.values(), self._world.removed_nodes
        return await self._read(
            lambda: [
                Node(n.name, n.role, n.name, n.rack, n.hardware_class)
                for n in nodes
                if n.name not in removed
            ]
        )

    async def list_removed_nodes(self) -> list[RemovedNode]:
        def describe_node(name: str) -> RemovedNode:
            node, host = self._world.nodes[name], self._ledger.hosts.get(name)
            return RemovedNode(name, node.role, name, node.rack, guests=host.guests if host else ())

        return await self._read(lambda: list(map(describe_node, self._world.removed_nodes)))

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        return await self._read(lambda: self._world.list_members(unreachable_only))

    async def get_version(self) -> CloudVersion:
        return await self._read(lambda: self._world.version)

    async def set_cap(self, release: str) -> None:
        world, get_rank = self._world, self._world.get_rank

        def change_cap() -> None:
            if get_rank(release) < get_rank(world.version.contracted):
                raise BlockedError(Blocker("step_failed", "cap", "the contract is committed"))
            rank = get_rank(release)
            if old := [item for item in world.list_members() if get_rank(item.release) < rank]:
                subject = f"{old[0].node}/{old[0].component}"
                raise BlockedError(Blocker("member_version_mismatch", subject, "it is older"))
            world.order_checker.observe_cap(release)
            if release != world.version.cap:
                floor = max(world.version.floor, release, key=get_rank)
                world.change_cap(replace(world.version, cap=release, floor=floor))

        def lower_floor() -> None:
            if unresponsive := world.list_unacknowledged_members():
                subject = f"{unresponsive[0].node}/{unresponsive[0].component}"
                raise BlockedError(Blocker("member_unreachable", subject, "no acknowledgement"))
            world.version = replace(world.version, floor=world.version.cap)

        await self._write("set_cap", change_cap)
        deadline = get_time() + timings.ACKNOWLEDGEMENT_TIMEOUT_S
        while await self._read(world.list_unacknowledged_members) and get_time() < deadline:
            await asyncio.sleep(timings.CAP_PROPAGATION_S)
        await self._write("lower_floor", lower_floor)

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        return []  # A simulated bundle has no code.

    def get_saved_cordons(self, node: str) -> frozenset[str] | None:
        return None

    async def restore_cordons(self, owners: Mapping[str, frozenset[str]]) -> None:
        pass

    async def restore_version(self, version: CloudVersion | None) -> None:
        pass

    async def commit_contract(self, bundle: Bundle) -> None:
        release = bundle.manifest.release

        def commit() -> None:
            if self._world.version.cap != release:
                raise BlockedError(Blocker("step_failed", "cap", f"{release} is not activated"))
            contracted = self._world.bundles[self._world.version.contracted]
            cloud_format = bundle.manifest.get_cloud_format()
            has_steps = cloud_format != contracted.manifest.get_cloud_format()
            if has_steps and self._world.schema_lock_count:
                raise BlockedError(
                    Blocker("schema_lock_timeout", "commit_contract", "it is locked")
                )
            self._world.order_checker.observe_contract(release)
            self._world.version = replace(self._world.version, contracted=release)

        await self._write("commit_contract", commit)

    async def advance_schema_step(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        world, key = self._world, (bundle.manifest.get_cloud_format(), step.name)
        row_count = len(world.layout.guests) + world.scenario.api.soft_deleted_row_count
        total = row_count if step.phase == "migrate" else 0

        def advance() -> SchemaProgress:
            if world.schema_lock_count and step.phase != "migrate":
                raise BlockedError(Blocker("schema_lock_timeout", step.name, "the table is locked"))
            count = world.converted_row_counts.get(key, 0) + timings.BACKFILL_BATCH_ROW_COUNT
            count = world.converted_row_counts[key] = min(count, total)
            if count == total:
                world.order_checker.observe_schema_step(
                    bundle.manifest.release, step.phase, step.name
                )
            return SchemaProgress(count == total, count, total)

        duration_s = timings.BACKFILL_BATCH_S if total else timings.SCHEMA_STATEMENT_S
        return await self._write(f"schema {step.name}", advance, duration_s)

    async def undo_schema_step(self, bundle: Bundle, step: SchemaStep) -> None:
        release, checker = bundle.manifest.release, self._world.order_checker

        def undo() -> None:
            if step.phase == "expand" and not step.undo_file:
                return
            # Dropping the new columns drops the backfill too.
            for other in bundle.manifest.schema_steps:
                if other is step or other.phase == "migrate":
                    self._world.converted_row_counts.pop(
                        (bundle.manifest.get_cloud_format(), other.name), None
                    )
                    checker.observe_schema_undo(release, other.phase, other.name)

        await self._write(f"undo {step.name}", undo, timings.SCHEMA_STATEMENT_S)

    async def cordon(self, node: str, owner: str) -> None:
        await self._write(f"cordon {node}", lambda: self._add_cordon(node, owner))

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        await self._write(f"uncordon {node}", lambda: self._remove_cordon(node, owner, preferred))

    async def exchange_cordons(
        self, released: Mapping[str, bool | None], added: Sequence[str], owner: str
    ) -> dict[str, Host]:
        def exchange() -> dict[str, Host]:
            for node, preferred in released.items():
                self._remove_cordon(node, owner, preferred)
            for node in added:
                self._add_cordon(node, owner)
            return {}

        label = f"cordon {added[0]}" if added else f"uncordon {next(iter(released))}"
        return await self._write(label, exchange)

    async def set_preferred(self, hosts: Collection[str]) -> None:
        names = set(hosts)

        def replace_preferences() -> None:
            for host in list(self._ledger.hosts.values()):
                if host.preferred != (host.name in names):
                    self._ledger.update_host(host.name, preferred=host.name in names)

        await self._write("set_preferred", replace_preferences)

    async def prepare_switch(self, node: str) -> None:
        pass

    async def finish_switch(self, node: str) -> None:
        pass

    async def prepare_reboot(self, node: str) -> None:
        def require_empty() -> None:
            if (host := self._ledger.hosts.get(node)) and (host.guests or host.incoming):
                raise BlockedError(Blocker("step_failed", node, "it still has guests"))

        await self._read(require_empty)

    async def record_baseline(self, node: str) -> bytes:
        return await self._read(lambda: node.encode(), timings.CHECK_S)

    async def check_node(self, node: str, baseline: bytes) -> list[Blocker]:
        def run_checks() -> list[Blocker]:
            target, host = self._world.nodes[node], self._ledger.hosts.get(node)
            is_silent = target.defect and target.defect.get_loss_ratio(node) == 1
            if host and host.guests and (is_silent or target.release == target.defective_release):
                self._world.order_checker.allow_repetition(node)
                return [Blocker("guest_probe_failed", host.guests[0].guest_id, "no reply")]
            return [
                Blocker("member_unreachable", f"{node}/{name}", "it does not answer")
                for name in target.components
                if not (target.is_reachable and target.is_member_reachable(name))
            ]

        return await self._read(run_checks, timings.CHECK_S)

    async def check_migration(self, host: str, peers: Sequence[str]) -> list[Blocker] | None:
        await asyncio.sleep(timings.MIGRATION_CHECK_S)
        return []

    async def check_cloud(self) -> list[Blocker]:
        return await self._read(list)

    async def list_metrics(self) -> list[Metric]:
        return [_LOSS]

    async def collect_evidence(self, nodes: Sequence[Node]) -> list[Sample]:
        await self._world.wait_for_informative_evidence()
        targets = (self._world.nodes[node.name] for node in nodes)
        return [
            Sample(node.name, _LOSS.name, _PROBE_COUNT, round(_PROBE_COUNT * loss_ratio))
            for node in targets
            if (loss_ratio := node.get_loss_ratio()) is not None
        ]

    async def stop_evidence(self) -> None:
        pass  # A simulated probe has no process.

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        return await self._read(lambda: self._ledger.list_changed_hosts(known_revisions))

    async def get_host(self, name: str) -> Host | None:
        return await self._read(lambda: self._ledger.hosts.get(name))

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        def claim_destinations() -> bool:
            known = self._migrator.unfinished, self._migrator.finished
            new = [move for move in moves if all(move.migration_id not in ids for ids in known)]
            if not self._ledger.can_reserve(new, cordon):
                return False
            self._migrator.reserve(new)
            if cordon:
                self._add_cordon(cordon, owner)
                is_reboot = cordon in self._world.reboot_nodes and not self._is_partial_drain(
                    cordon
                )
                self._world.capacity_checker.observe_drain_start(cordon, is_reboot)
            return True

        return await self._write(f"reserve {cordon}", claim_destinations)

    async def exchange_reservations(
        self, released_ids: Collection[str], moves: Sequence[Move]
    ) -> bool:
        def exchange() -> bool:
            released = self._migrator.get_migrations(released_ids)
            if any(item.state != "reserved" for item in released):
                return False
            if not self._ledger.can_reserve(moves, None, released_ids):
                return False
            for migration_id in released_ids:
                self._migrator.abort(migration_id, "cancelled")
            self._migrator.reserve(moves)
            return True

        return await self._write("exchange_reservations", exchange)

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        await self._write(
            "start_migration",
            lambda: self._migrator.start(migration_id, link_mib_per_s, max_throttle_ratio),
        )

    async def find_copy_ahead_obstacle(self) -> str:
        return await self._read(str)

    async def copy_ahead(self, migration_id: str, link_mib_per_s: float) -> None:
        await self._write(
            "copy_ahead", lambda: self._migrator.copy_ahead(migration_id, link_mib_per_s)
        )

    async def cancel_migration(self, migration_id: str) -> None:
        await self._write(
            "cancel_migration", lambda: self._migrator.abort(migration_id, "cancelled")
        )

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        return await self._read(lambda: self._migrator.list_migrations(migration_ids))

    async def get_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        return await self._read(lambda: self._migrator.get_migrations(migration_ids))

    async def wait_for_change(self, timeout_s: float) -> list[str]:
        changed_ids = self._migrator.changed_ids
        if self._seen_change_count == len(changed_ids):
            await self._migrator.changed.wait(timeout_s)
        else:
            await asyncio.sleep(0)
        start, self._seen_change_count = self._seen_change_count, len(changed_ids)
        return changed_ids[start:]

    async def remove_member(self, node: str, component: str) -> None:
        raise BlockedError(Blocker("step_failed", node, "the simulator removes no member"))

    async def remove_host(self, host: str, *, powered_off: bool) -> list[str]:
        """The host stays in the ledger with its guests, so it must not be drained meanwhile."""
        await self._write(f"remove {host}", lambda: self._world.remove_node(host))
        return [guest.guest_id for guest in self._ledger.hosts[host].guests]

    def _is_partial_drain(self, host: str) -> bool:
        """A host that has rebooted for a replaced release need not reboot for its correction."""
        if self._world.nodes[host].booted_release == self._world.version.contracted:
            return False
        records = (entry.record for entry in reversed(self._world.journal))
        starts = (item for item in records if isinstance(item, MaintenanceStarted))
        return next((s.strategy == "partial_drain" for s in starts if s.node == host), False)

    def _add_cordon(self, node: str, owner: str) -> None:
        self._world.order_checker.observe_cordon(node, self._world.nodes[node].rack, owner)
        if (host := self._ledger.hosts.get(node)) and owner not in host.cordons:
            self._ledger.update_host(node, cordons=(*host.cordons, owner))

    def _remove_cordon(self, node: str, owner: str, preferred: bool | None) -> None:
        self._world.order_checker.observe_uncordon(node, owner)
        if host := self._ledger.hosts.get(node):
            self._ledger.update_host(
                node,
                cordons=tuple(item for item in host.cordons if item != owner),
                preferred=host.preferred if preferred is None else preferred,
            )

    async def _read(self, get_reply: Callable[[], T], latency_s: float = 0) -> T:
        latency_s = latency_s or timings.DATABASE_CALL_S
        return await self._session.read(lambda: self._execute(get_reply), latency_s)

    async def _write(self, label: str, apply_effect: Callable[[], T], latency_s: float = 0) -> T:
        latency_s = latency_s or timings.DATABASE_CALL_S

        async def execute() -> T:
            if self._session.epoch < self._world.fenced_epoch:
                raise StaleEpochError(f"epoch {self._session.epoch} is fenced")
            return self._execute(apply_effect)

        return await self._session.write(f"driver {label}", execute, latency_s)

    def _execute(self, transaction: Callable[[], T]) -> T:
        if self._world.database_outage_count:
            raise ConnectionError("the database is unavailable")
        return transaction()
