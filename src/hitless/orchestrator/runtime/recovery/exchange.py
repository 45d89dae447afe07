"""Reads and writes the headers of one term. An unchanged header costs no request."""

import asyncio
import collections
import contextlib
import functools
import hashlib
import itertools
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple, NoReturn, TypeVar

from hitless.orchestrator.driver import BlockedError, Blocker, Driver
from hitless.orchestrator.model import records
from hitless.orchestrator.model.headers import (
    build_fleet_header,
    build_node_header,
    list_journaled_cordons,
)
from hitless.orchestrator.runtime.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.orchestrator.runtime.recovery.adoption import recover_late_node
from hitless.orchestrator.runtime.recovery.comparison import count_witnesses, is_unrecovered
from hitless.orchestrator.runtime.recovery.lost_cordons import restore_operator_cordon
from hitless.protocol.headers import (
    ExtendedHeader,
    FleetHeader,
    Header,
    NodeHeader,
    Position,
    has_postponed_reboot,
)
from hitless.protocol.node_api import NodeApi, NodeRefusedError, StaleEpochError, UnknownMethodError
from hitless.rpc.tasks import TaskSet, run_concurrently, wait_for_event

T = TypeVar("T")
RETRY_INTERVAL_S = 5.0
_LISTING_INTERVAL_S = 60.0  # For nodes that join, or that lose their header.
_REREAD_COUNT = 64  # At each such listing: of the nodes with a cordon or reboot, and of the others.
_SLOW_WITNESS_TIMEOUT_S = 1.0
_log = logging.getLogger(__name__)


class _Content(NamedTuple):
    fleet: FleetHeader
    node: NodeHeader
    is_reboot_postponed: bool


async def _call_isolated(function: Callable[[], Awaitable[T]], subject: str) -> T:
    """A defect in one node's reply must not end the leader, whose successor would fail too."""
    try:
        return await call_with_retry(function, subject, node_retry_s=0)
    except (BlockedError, StaleEpochError):
        raise
    except Exception as error:
        _log.exception("the exchange of a header with %s failed", subject)
        detail = f"{type(error).__name__}: {error}"
        raise BlockedError(Blocker("step_failed", subject, detail)) from None


class HeaderExchange:
    def __init__(self, recorder: Recorder, driver: Driver, nodes: NodeApi) -> None:
        self._recorder = recorder
        self._state = recorder.state
        self._driver = driver
        self._nodes = nodes
        self._names: list[str] = []  # In the order in which they serve as witnesses.
        # By node, in the order of their reads. None if it has none of this fleet, or a save failed.
        self._stored: dict[str, _Content | None] = {}
        self._suspect_nodes: set[str] = set()  # Their disks may have changed since that read.
        self._locks = collections.defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._added_owners = collections.defaultdict[str, list[str | None]](list)  # In flight.
        self._early_cordons: set[tuple[str, str]] = set()
        self._due_nodes: set[str] = set()
        self._failed_nodes: set[str] = set()
        self._is_listing_due = True
        self._has_due_nodes, self._has_entries = asyncio.Event(), asyncio.Event()
        self._built: tuple[int, FleetHeader] | None = None  # With the journal's sequence.
        self._published: FleetHeader | None = None
        self._are_witnesses_compared = self._is_quorum_compared = False
        self._comparison_lock, self._publication_lock = asyncio.Lock(), asyncio.Lock()
        self._witness_calls = TaskSet(on_failure=self._fail_term)
        self._failure: BaseException | None = None

    @property
    def is_writable(self) -> bool:
        """Until a recovery has ended, the headers may know more than the journal."""
        return self._state.is_recovered

    async def run(self) -> None:
        """Keep the headers current until cancelled. Raises StaleEpochError."""
        unsubscribe = self._recorder.subscribe(self._handle_event)
        try:
            await run_concurrently(
                self._update_nodes(), self._retry_failed_nodes(), self._publish_changes()
            )
        finally:
            unsubscribe()
            await self._witness_calls.cancel()

    async def publish(self) -> None:
        """Return once the witnesses store the fleet's header. Raises BlockedError."""
        self._require_current_journal()
        if self._get_fleet_header() == self._published:
            return
        await self._compare_witnesses()
        async with self._publication_lock:
            if (fleet := self._get_fleet_header()) != self._published:
                await self._call_witnesses(functools.partial(self._store_header, is_whole=True), 0)
                self._published = fleet

    async def compare_quorum(self) -> None:
        """Return once this term has read a witness of every earlier effect. Raises BlockedError."""
        if self._is_quorum_compared:
            return
        if not self._names:
            await self._list_nodes()
        limit = max(count_witnesses(len(self._names)), 1)
        unread = sorted(set(self._names) - self._stored.keys() - self._state.deferred_hosts)
        if len(unread) >= limit:
            compare = functools.partial(self._call_node, self._compare_header)
            results, _ = await map_concurrently(compare, unread)
            if sum(map(bool, results.values())) >= limit:
                self._names = []  # Those nodes may have been removed.
                raise BlockedError(*flatten_blockers(results))
        self._is_quorum_compared = True

    async def save_header(self, node: str, *, is_whole: bool = False) -> None:
        """Save it if the node's part has changed; with `is_whole`, also if the fleet's part has."""
        with contextlib.suppress(UnknownMethodError):  # Each listing tries that node again.
            await self._store_header(node, is_whole=is_whole)

    async def _store_header(self, node: str, *, is_whole: bool) -> None:
        await self._compare_witnesses()
        await self._compare_header(node)
        async with self._locks[node]:
            if (cordons := self._driver.get_saved_cordons(node)) is None:
                cordons = list_journaled_cordons(self._state, node)
            cordons = cordons.union(filter(None, self._added_owners.get(node, ())))
            fleet, own = self._get_fleet_header(), build_node_header(self._state, node, cordons)
            is_postponed = node in self._state.postponed_hosts
            content = _Content(fleet, own, is_postponed and not self._state.is_format_limited())
            stored = self._stored[node]
            if stored and content == (stored if is_whole else stored._replace(fleet=fleet)):
                return
            position = Position(self._state.recovery.epoch, self._recorder.required_sequence)
            await self._recorder.commit(position.sequence)
            self._stored[node] = None
            await self._send_header(node, position, content)
            self._stored[node] = content

    async def _send_header(self, node: str, position: Position, content: _Content) -> None:
        if content.is_reboot_postponed:
            with contextlib.suppress(NodeRefusedError):  # By a node agent of 0.3.0.
                await self._nodes.save_header(node, ExtendedHeader(2, position, *content))
                return
        await self._nodes.save_header(node, Header(1, position, content.fleet, content.node))

    @contextlib.asynccontextmanager
    async def track_cordon(self, node: str, added_owner: str | None) -> AsyncIterator[None]:
        """Save the header before and after a change of the node's cordons, or else later.

        A node that fails here cannot run a command that takes it out of service either.
        """
        added = self._added_owners[node]
        added.append(added_owner)
        try:
            if self.is_writable:
                await self._update_node(node)
            elif added_owner:
                self._early_cordons.add((node, added_owner))
            yield
        finally:
            added.remove(added_owner)
            self._due_nodes.add(node)
            self._has_due_nodes.set()
        if self.is_writable and node not in self._failed_nodes:
            await self._update_node(node)

    async def read_returned_nodes(self) -> None:
        """Recover the saved cordons of the nodes that were silent in a recovery, if they answer."""

        async def read_node(node: str) -> None:
            if not self._locks[node].locked():
                await self._call_node(self._compare_header, node)
            else:  # Further attempts would queue up behind a silent node.
                async with self._locks[node]:
                    pass

        unread = self._state.recovery.unread_nodes.difference(self._stored)
        attempts = [
            self._witness_calls.spawn(read_node(node))
            for node in sorted(unread if self.is_writable else ())
            if self._driver.get_saved_cordons(node) is not None
        ]
        if attempts:
            await asyncio.wait(attempts, timeout=_SLOW_WITNESS_TIMEOUT_S)

    def list_added_cordons(self, node: str) -> set[str]:
        """Return the owners that `node` has gained while its header could not be written."""
        saved = self._driver.get_saved_cordons(node) or ()
        return {owner for owner in saved if (node, owner) in self._early_cordons}

    def _get_fleet_header(self) -> FleetHeader:
        if self._built is None or self._built[0] != self._state.sequence:
            self._built = (self._state.sequence, build_fleet_header(self._state))
        return self._built[1]

    async def _compare_header(self, node: str) -> None:
        """Read the header unless it is known. Raises StaleEpochError if the journal is outdated."""
        async with self._locks[node]:
            recovery = self._state.recovery
            if node not in self._stored or node in self._suspect_nodes:
                header = None
                with contextlib.suppress(UnknownMethodError):
                    header = await self._nodes.load_header(node)
                if header and (header.fleet.fleet_id != recovery.fleet_id or header.is_converted):
                    header = None
                if header and is_unrecovered(self._state, node, header):
                    await self._recorder.record(records.JournalOutdated(node))
                elif node in recovery.unread_nodes and node not in self._stored:
                    if header and recovery.lacks_position(header.position):
                        await recover_late_node(self._recorder, self._driver, node, header)
                    elif list_journaled_cordons(self._state, node):
                        await restore_operator_cordon(self._recorder, self._driver, node, None)
                self._suspect_nodes.discard(node)
                self._stored.pop(node, None)
                self._stored[node] = (
                    _Content(header.fleet, header.node, has_postponed_reboot(header))
                    if header
                    else None
                )
        self._require_current_journal()

    def _require_current_journal(self) -> None:
        if self._state.recovery.is_outdated:
            raise StaleEpochError("a node's header has entries that the journal has lost")

    async def _compare_witnesses(self) -> None:
        """An outdated journal must not leave its position on any node, since it is the later."""
        if self._are_witnesses_compared:
            return
        async with self._comparison_lock:
            if not self._are_witnesses_compared:
                await self._call_witnesses(self._compare_header, _SLOW_WITNESS_TIMEOUT_S)
                self._are_witnesses_compared = True

    async def _call_witnesses(
        self, function: Callable[[str], Awaitable[None]], slow_timeout_s: float
    ) -> None:
        """Call twice as many nodes as are needed, and wait `slow_timeout_s` for the spare ones."""
        if not self._names:
            await self._list_nodes()
        names, deferred = self._names, self._state.deferred_hosts
        needed_count = count_witnesses(len(names))  # A recovery does not know the deferrals.
        responsive = (n for n in names if n not in self._failed_nodes and n not in deferred)
        candidates = itertools.chain(responsive, (n for n in names if n not in deferred), names)
        blockers: dict[str, tuple[Blocker, ...]] = {}  # By node that was called.

        async def call_one_node() -> bool:
            while not is_over and (node := next((n for n in candidates if n not in blockers), "")):
                blockers[node] = ()
                blockers[node] = await self._call_node(function, node)
                if not blockers[node]:
                    return True
            return False

        is_over, success_count = False, 0
        pending = {self._witness_calls.spawn(call_one_node()) for _ in range(2 * needed_count)}
        try:
            while pending and success_count < needed_count:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                success_count += sum(task.result() for task in done)
        finally:
            is_over = True
        if success_count < needed_count:
            self._names = []  # Those nodes may have been removed.
            raise BlockedError(*flatten_blockers(blockers))
        if pending and slow_timeout_s:
            for task in (await asyncio.wait(pending, timeout=slow_timeout_s))[0]:
                task.result()

    async def _call_node(
        self, function: Callable[[str], Awaitable[None]], node: str
    ) -> tuple[Blocker, ...]:
        """Return the blockers of a failure, after which the node is updated in the background."""
        try:
            await _call_isolated(lambda: function(node), node)
        except BlockedError as error:
            self._failed_nodes.add(node)
            self._suspect_nodes.add(node)
            return error.blockers
        self._failed_nodes.discard(node)
        return ()

    async def _update_node(self, node: str) -> None:
        """During an operation, only the witnesses follow each change of the fleet's part."""
        is_whole = self._state.get_unfinished_operation() is None
        await self._call_node(functools.partial(self.save_header, is_whole=is_whole), node)

    async def _list_nodes(self) -> None:
        """Every leader has the same order, which is independent of roles and racks."""
        names = {node.name for node in await _call_isolated(self._driver.list_nodes, "cloud")}
        self._names = sorted(names, key=lambda name: hashlib.sha256(name.encode()).digest())
        self._failed_nodes &= names

    def _handle_event(self, event: records.Event) -> None:
        if not isinstance(event, records.Entry):
            return
        self._has_entries.set()
        match event.record:
            case records.OperationStarted() | records.OperationFinished():
                self._is_listing_due = True
            case (
                records.MaintenanceEnded(node)
                | records.RebootPending(node)
                | records.RebootPostponed(node)
                | records.ManualCommand("host cordon" | "host uncordon" | "host drain", node)
            ):
                self._due_nodes.add(node)
            case _:
                return
        self._has_due_nodes.set()

    def _fail_term(self, error: BaseException) -> None:
        """The call of a spare witness can fail after its caller has returned."""
        if not self._recorder.is_closed:
            self._failure = error
            self._has_entries.set()

    async def _update_nodes(self) -> NoReturn:
        loop, listed_at = asyncio.get_running_loop(), 0.0
        while True:
            self._has_due_nodes.clear()
            with contextlib.suppress(BlockedError):
                if self._is_listing_due or loop.time() - listed_at > _LISTING_INTERVAL_S:
                    await self._list_nodes()
                    if not self._is_listing_due:
                        self._select_suspect_nodes()
                    self._is_listing_due, listed_at = False, loop.time()
                    self._due_nodes.update(set(self._names) - self._failed_nodes)
                await self._compare_witnesses()
                nodes, self._due_nodes = self._due_nodes, set()
                for node in sorted(nodes & self._failed_nodes):  # It must not delay the others.
                    self._witness_calls.spawn(self._update_node(node))
                await map_concurrently(self._update_node, sorted(nodes - self._failed_nodes))
            await wait_for_event(self._has_due_nodes, RETRY_INTERVAL_S)

    def _select_suspect_nodes(self) -> None:
        """Take those that were read longest ago, so the cost is independent of the fleet's size."""
        groups, names = collections.defaultdict[bool, list[str]](list), set(self._names)
        for node, stored in self._stored.items():
            if stored and node in names and node not in self._failed_nodes:
                has_reboot = stored.node.pending_reboot or stored.is_reboot_postponed
                groups[bool(stored.node.cordons or has_reboot)].append(node)
        for nodes in groups.values():
            self._suspect_nodes.update(nodes[:_REREAD_COUNT])

    async def _retry_failed_nodes(self) -> NoReturn:
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S)
            await map_concurrently(self._update_node, sorted(self._failed_nodes))

    async def _publish_changes(self) -> NoReturn:
        """No effect follows a pause or an operation's end, so no guard would publish those."""
        while True:
            self._has_entries.clear()
            if self._failure:
                raise self._failure
            try:
                await self.publish()
            except BlockedError:
                await asyncio.sleep(RETRY_INTERVAL_S)
            else:
                await self._has_entries.wait()
