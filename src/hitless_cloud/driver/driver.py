"""The built-in cloud behind the driver protocol."""

import asyncio
import contextlib
import time
import uuid
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Mapping, Sequence
from typing import Literal

import asyncpg
import httpx
import msgspec

from hitless.database.client import OPERATION_TIMEOUT_S, Connection, Database
from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    CloudVersion,
    DestinationRefusal,
    Guarantees,
    Member,
    Metric,
    Migration,
    MigrationAhead,
    Move,
    Node,
    PauseReason,
    RemovedNode,
    ReservationRefusedError,
    Sample,
    SchemaProgress,
)
from hitless.orchestrator.model.errors import RefusedError
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless.protocol.node_api import NodeApi, StaleEpochError
from hitless.rpc.batcher import Batcher
from hitless.rpc.tasks import run_concurrently, wait_for_event
from hitless.rpc.tls import TlsConfig, create_anonymous_context, create_context
from hitless_cloud.compat import cap, release_names
from hitless_cloud.driver.acknowledgements import wait_for_acknowledgements
from hitless_cloud.driver.bundle_checks import find_bundle_problems, find_predecessor_problems
from hitless_cloud.driver.checks import GateChecks
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.interface import USE_INTERFACE_SQL, USE_TABLES_SQL
from hitless_cloud.driver.leftover_members import LeftoverMembers
from hitless_cloud.driver.probes.collector import ProbeCollector
from hitless_cloud.driver.probes.gate import GuestGate
from hitless_cloud.driver.probes.measurements import METRICS
from hitless_cloud.driver.running_guests import find_guest_blocker
from hitless_cloud.driver.schema_runner import SchemaRunner
from hitless_cloud.failover.client import AgentClient, SwitchoverError
from hitless_cloud.services.store import cordons, ledger, operations, reservations
from hitless_cloud.services.store.cordons import CordonChange
from hitless_cloud.services.store.group_commit import GroupCommitter
from hitless_cloud.services.store.host_revisions import HostRevisions
from hitless_cloud.services.store.migration_state import MigrationRow
from hitless_cloud.services.store.reservations import Reservation
from hitless_cloud.services.store.transactions import HOSTS_KEY, LEDGER_CHANNEL

DRAIN_TIMEOUT_S = 3.0  # The orchestrator repeats the call for 25 s, and must pause within 30 s.
_TRANSACTION_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.02
_MAX_EXCHANGE_BATCH_SIZE = 100
_MAX_CHANGED_KEY_COUNT = 1000
_FENCE_LOCK = 0x6665_6E63
_REMOVED_NODES_SQL = f"""
SELECT json_build_object(
    'name', name, 'role', role, 'agent_address', agent_address, 'rack', rack,
    'guests', ARRAY(
        SELECT {ledger.GUEST_JSON} FROM guests g WHERE host = name AND {ledger.HOLDS_CLAIM}))
FROM nodes WHERE removed ORDER BY name
"""
_OTHER_GATEWAYS_SQL = """
SELECT FROM nodes JOIN node_state USING (name)
WHERE role = 'network' AND name <> $1 AND NOT removed AND cordons = '{}'
AND applied_route_revision >= (
    SELECT coalesce(drain_route_revision, 0) FROM node_state WHERE name = $1)
AND EXISTS (SELECT FROM member_status WHERE node = name AND reachable)
"""


class BuiltinDriver:
    guarantees = Guarantees(
        rollback_after_activation=True, only_first_roles_write_rows=True, exchanges_cordons=True
    )

    def __init__(
        self,
        config: BuiltinConfig,
        nodes: NodeApi,
        tls: TlsConfig,
        get_bundle: Callable[[str], Bundle] | None = None,
    ) -> None:
        context = create_anonymous_context(tls.authority)
        self._http = httpx.AsyncClient(verify=context, timeout=1.5, trust_env=False)
        self._database = Database(config.database, session_sql=USE_INTERFACE_SQL)
        self._nodes = nodes
        self._get_bundle = get_bundle
        self._probes = ProbeCollector(config, self._database, self._change, nodes, context)
        self._gate = GuestGate(self._database, nodes, self._probes.prober)
        self._checks = GateChecks(self._gate, nodes, self._http, config.api_health_url)
        self._schema = SchemaRunner(
            self._database, self._change_tables, self._checks.measure_api_latency
        )
        self._database_agents = AgentClient(
            config.database_agents, create_context(tls, server_side=False)
        )
        self._starts = GroupCommitter(
            self._change, operations.MigrationLimits, operations.start_migrations
        )
        self._copies_ahead = GroupCommitter(
            self._change, dict[str, float], operations.start_copies_ahead
        )
        self._cordons = Batcher(self._change_cordons)
        self._exchanges = Batcher(self._apply_exchanges, max_size=_MAX_EXCHANGE_BATCH_SIZE)
        self._host_revisions = HostRevisions(self._database)
        self._leftovers = LeftoverMembers(self._database, nodes, self._change)
        self._epoch = 0
        self._roles: dict[str, str] = {}
        self._changed = asyncio.Event()
        self._changed_keys: set[str] = set()  # Of LEDGER_CHANNEL.
        self._database.listen(LEDGER_CHANNEL, self._record_change)

    async def warm_up(self) -> None:
        await self._database.refresh_connections()

    async def close(self) -> None:
        await self._probes.close()
        await self._schema.stop_index_build()
        await self._wait_for_batches()
        await self._http.aclose()
        await self._database.close()

    async def fence(self, epoch: int) -> None:
        await self._wait_for_batches()  # A cancelled change must not commit afterwards.
        async with self._database.transaction(_TRANSACTION_TIMEOUT_S) as connection:
            # Waits for every effect in flight, each of which holds the lock shared.
            await connection.execute(
                f"SELECT pg_advisory_xact_lock({_FENCE_LOCK}); {USE_TABLES_SQL}"
            )
            await connection.execute("UPDATE leader_fence SET epoch = greatest(epoch, $1)", epoch)
            with _convert_stale_epoch():
                await connection.execute(_format_fence(epoch))
        self._epoch = epoch

    async def list_nodes(self) -> list[Node]:
        sql = "SELECT name, role, agent_address, rack FROM nodes WHERE NOT removed ORDER BY name"
        nodes = [Node(*row) for row in await self._database.fetch(sql)]
        self._roles |= {node.name: node.role for node in nodes}
        return nodes

    async def list_removed_nodes(self) -> list[RemovedNode]:
        rows = await self._database.fetch(_REMOVED_NODES_SQL)
        nodes = [msgspec.json.decode(row[0], type=RemovedNode) for row in rows]
        self._roles |= {node.name: node.role for node in nodes}
        return nodes

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        rows = await self._database.fetch(
            f"SELECT node, component, incarnation, {release_names.MEMBER_RELEASE_SQL}, reachable,"
            " exited OR acknowledged_epoch >= epoch FROM member_status, version_state"
            " WHERE NOT (reachable AND $1) ORDER BY 1, 2",
            unreachable_only,
        )
        members = [Member(*row) for row in rows]
        nodes = {member.node for member in members if not member.reachable}
        retired = await self._leftovers.retire_members(nodes)
        return [member for member in members if member.incarnation not in retired]

    async def get_version(self) -> CloudVersion:
        [names] = await self._database.fetch(release_names.NAMES_SQL)
        return CloudVersion(*names)

    async def set_cap(self, release: str) -> None:
        with _convert_refusal("member_version_mismatch"):
            async with (
                self._change() as connection,
                operations.cancel_unsupported_copies(connection),
            ):
                await release_names.move_cap(connection, release)
        await wait_for_acknowledgements(self._database, self._nodes, self._change)
        with _convert_refusal("member_unreachable"):
            async with self._change_tables() as connection:
                await release_names.lower_floor(connection)  # Runs the release's downgrade.

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        version = await self._database.fetch_value("SELECT contracted FROM version_state")
        problems = list(find_bundle_problems(bundle, version))
        if self._get_bundle is not None:
            with contextlib.suppress(RefusedError):  # The orchestrator reports a missing bundle.
                running = self._get_bundle((await self.get_version()).contracted)
                problems += find_predecessor_problems(bundle, running)
        return problems

    async def commit_contract(self, bundle: Bundle) -> None:
        with _convert_refusal("member_unreachable"):
            await self._schema.commit_contract(bundle)

    async def advance_schema_step(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        return await self._schema.advance(bundle, step)

    async def undo_schema_step(self, bundle: Bundle, step: SchemaStep) -> None:
        await self._schema.undo(bundle, step)

    async def cordon(self, node: str, owner: str) -> Host | None:
        self._gate.record_cordon(node, owner)
        return await self._change_cordon(CordonChange(node, owner, True))

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        await self._change_cordon(CordonChange(node, owner, False, preferred))
        self._probes.resume_node(node)

    async def exchange_cordons(
        self, released: Mapping[str, bool | None], added: Sequence[str], owner: str
    ) -> dict[str, Host]:
        """Concurrent calls share a transaction."""
        hosts = await run_concurrently(
            *(self.uncordon(name, owner, preferred=value) for name, value in released.items()),
            *(self.cordon(name, owner) for name in added),
        )
        return {host.name: host for host in hosts if host}

    async def set_preferred(self, hosts: Collection[str]) -> None:
        async with self._change() as connection:
            await operations.set_preferred(connection, hosts)

    async def prepare_reboot(self, node: str) -> None:
        await self._probes.prepare_reboot(node)
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while blocker := await self._find_drain_blocker(node):
            if time.monotonic() > deadline:
                raise BlockedError(blocker)
            await asyncio.sleep(_POLL_INTERVAL_S)
        try:
            await self._database_agents.release_member(node)
        except SwitchoverError as error:
            raise BlockedError(Blocker("member_unreachable", node, str(error))) from None

    async def record_baseline(self, node: str) -> bytes:
        return await self._checks.record_baseline(node, await self._get_role(node))

    async def check_node(self, node: str, baseline: bytes) -> list[Blocker]:
        return await self._checks.check_node(node, await self._get_role(node), baseline)

    async def check_cloud(self) -> list[Blocker]:
        return await self._checks.check_api()

    async def list_metrics(self) -> list[Metric]:
        return METRICS

    async def collect_evidence(self, nodes: Sequence[Node]) -> list[Sample]:
        return await self._probes.collect([node.name for node in nodes])

    async def check_migration(self, host: str, peers: Sequence[str]) -> list[Blocker] | None:
        return await self._probes.check_migration(host, peers)

    async def stop_evidence(self) -> None:
        await self._probes.stop()

    async def measure_api_latency(self) -> float | None:
        return await self._checks.measure_api_latency()

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        return await self._host_revisions.list_hosts(known_revisions)

    async def get_host(self, name: str) -> Host | None:
        async with self._database.transaction() as connection:
            return await operations.get_host(connection, name)

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        async with self._change() as connection:
            is_reserved = await reservations.reserve(connection, moves, cordon=cordon, owner=owner)
        return is_reserved or await self._explain_refusal(moves)

    async def exchange_reservations(
        self, released_ids: Collection[str], moves: Sequence[Move]
    ) -> bool:
        """Cancel the reservations `released_ids` and reserve `moves`, or change nothing.

        `moves` need new IDs, and may use the capacity and the guests of the released ones. Returns
        False if one of those has started, and is otherwise refused like `reserve`. Concurrent calls
        share a transaction. After a cancellation it can still commit, until `fence` returns.
        """
        for move in moves:
            uuid.UUID(move.guest_id)  # An invalid one would fail the other calls of its batch.
        is_reserved = await self._exchanges.submit(self._epoch, Reservation(moves, released_ids))
        return is_reserved or await self._explain_refusal(moves)

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        limits = (link_mib_per_s, max_throttle_ratio)
        await self._starts.commit_change(lambda batch: batch.setdefault(migration_id, limits))

    async def find_copy_ahead_obstacle(self) -> str:
        async with self._database.transaction() as connection:
            return await operations.find_copy_ahead_obstacle(connection)

    async def copy_ahead(self, migration_id: str, link_mib_per_s: float) -> None:
        try:
            await self._copies_ahead.commit_change(
                lambda batch: batch.setdefault(migration_id, link_mib_per_s)
            )
        except operations.CopyAheadRefusedError as error:
            raise BlockedError(Blocker("step_failed", migration_id, str(error))) from None

    async def cancel_migration(self, migration_id: str) -> None:
        async with self._change() as connection:
            await operations.cancel_migration(connection, migration_id)

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        rows = await operations.list_migrations(self._database, migration_ids)
        return list(map(_describe_migration, rows))

    async def get_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        rows = await operations.get_migrations(self._database, migration_ids)
        return list(map(_describe_migration, rows))

    async def wait_for_change(self, timeout_s: float) -> Collection[str] | None:
        await wait_for_event(self._changed, timeout_s)
        self._changed.clear()
        keys, self._changed_keys = self._changed_keys, set()
        return None if "" in keys else keys - {HOSTS_KEY}

    async def remove_member(self, node: str, component: str) -> None:
        async with self._change() as connection:
            await cap.remove_members(connection, node, component)

    async def remove_host(self, host: str, *, powered_off: bool) -> list[str]:
        async with self._change() as connection:
            await cap.remove_members(connection, host, None)
            return await operations.remove_host(connection, host, powered_off=powered_off)

    @contextlib.asynccontextmanager
    async def _change(
        self,
        timeout_s: float = _TRANSACTION_TIMEOUT_S,
        *,
        first_sql: str = "",
        epoch: int | None = None,
    ) -> AsyncIterator[Connection]:
        """A transaction that cannot commit after a newer leader's `fence` has returned."""
        fence_sql = _format_fence(self._epoch if epoch is None else epoch)
        async with contextlib.AsyncExitStack() as stack:
            with _convert_stale_epoch():
                transaction = self._database.transaction(
                    timeout_s, first_sql=f"{fence_sql}; {first_sql}"
                )
                connection = await stack.enter_async_context(transaction)
            yield connection

    @contextlib.asynccontextmanager
    async def _change_tables(
        self, timeout_s: float = _TRANSACTION_TIMEOUT_S
    ) -> AsyncIterator[Connection]:
        """Like `_change`, for a release's own SQL: no view of the interface hides its table."""
        async with self._change(timeout_s) as connection:
            await connection.execute(USE_TABLES_SQL)
            yield connection

    def _record_change(self, payload: str) -> None:
        self._changed_keys.update(payload.split(","))
        if len(self._changed_keys) > _MAX_CHANGED_KEY_COUNT:  # Nothing is waiting for changes.
            self._changed_keys = {""}
        self._changed.set()

    async def _wait_for_batches(self) -> None:
        for batches in (self._starts, self._copies_ahead, self._cordons, self._exchanges):
            await batches.wait_until_idle()

    async def _change_cordon(self, change: CordonChange) -> Host | None:
        """Hosts share transactions. Any other node has its own, which locks the whole ledger."""
        other_node = None if await self._get_role(change.node) == "host" else change.node
        return await self._cordons.submit((self._epoch, other_node), change)

    async def _change_cordons(
        self, key: tuple[int, str | None], changes: list[CordonChange]
    ) -> list[Host | None]:
        epoch, are_hosts = key[0], key[1] is None
        sql = cordons.format_cordon_changes(changes, are_hosts=are_hosts)
        names = [change.node for change in changes if change.is_cordoned]
        # Not autocommit: a statement that the network delays would undo a later change. A delayed
        # COMMIT holds the node's lock, so a retry waits for its outcome.
        async with self._change(OPERATION_TIMEOUT_S, first_sql=sql, epoch=epoch) as connection:
            cordons.notify_at_commit(connection, changes, are_hosts=are_hosts)
            hosts = await ledger.load_hosts(connection, names) if names else []
        hosts_by_name = {host.name: host for host in hosts}
        return [hosts_by_name.get(change.node) for change in changes]

    async def _apply_exchanges(self, epoch: int, exchanges: list[Reservation]) -> list[bool]:
        async with self._change(epoch=epoch) as connection:
            return await reservations.apply_reservations(connection, exchanges)

    async def _explain_refusal(self, moves: Sequence[Move]) -> Literal[False]:
        async with self._database.transaction() as connection:
            refusals = await reservations.explain_refused_moves(connection, moves)
        if refusals:
            raise ReservationRefusedError(*(DestinationRefusal(*item) for item in refusals))
        return False

    async def _find_drain_blocker(self, node: str) -> Blocker | None:
        role = await self._get_role(node)
        async with self._database.transaction() as connection:
            if role == "network" and not await connection.fetch(_OTHER_GATEWAYS_SQL, node):
                detail = "no other network node is reachable and uncordoned to take its traffic"
                return Blocker("insufficient_capacity", node, detail)
            is_drained = await operations.is_drained(connection, node)
        if is_drained and role == "host":
            return await find_guest_blocker(self._nodes, self._database, node)
        if is_drained:
            return None
        reason: PauseReason = "step_failed" if role == "host" else "member_unreachable"
        return Blocker(reason, node, "it still has guests or traffic")

    async def _get_role(self, node: str) -> str:
        if node not in self._roles:
            await self.list_nodes()
        return self._roles.get(node, "")


def _describe_migration(row: MigrationRow) -> Migration:
    migration = Migration(
        Move(row.id, row.guest_id, row.source, row.destination),
        operations.get_migration_state(row),
        row.copied_mib,
        row.link_mib_per_s,
        row.reason,
        row.detail,
        has_switched=row.phase in ("switched", "completed"),
    )
    if row.is_ahead:
        fields = msgspec.structs.asdict(migration)
        return MigrationAhead(**fields, is_idle=row.phase == "idle_ahead")
    return migration


@contextlib.contextmanager
def _convert_refusal(member_reason: PauseReason) -> Iterator[None]:
    try:
        yield
    except cap.VersionChangeRefusedError as error:
        blockers = [Blocker(member_reason, "/".join(item), str(error)) for item in error.members]
        raise BlockedError(*blockers or [Blocker("step_failed", "cap", str(error))]) from None


@contextlib.contextmanager
def _convert_stale_epoch() -> Iterator[None]:
    try:
        yield
    except asyncpg.AssertError as error:
        raise StaleEpochError(str(error)) from None


def _format_fence(epoch: int) -> str:
    return f"SELECT hold_leader_fence({_FENCE_LOCK}, {epoch:d})"
