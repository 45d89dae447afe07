"""Runs an orchestrator for as long as this server is the leader.

A standby prepares its term before the election, so that a takeover needs no import, handshake or
replay of the whole journal (journal/design/leader-election.md).
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import time
from collections.abc import Coroutine
from typing import Any, NoReturn, TypeVar

from hitless.database.client import Database
from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.discovery import DriverContext, DriverFactory
from hitless.node.client import NodeClient
from hitless.orchestrator.driver import BlockedError, Node
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeUnreachableError, StaleEpochError
from hitless.rpc.tasks import run_concurrently, wait_for_event
from hitless.rpc.tls import create_context
from hitless.server.config import ServerConfig
from hitless.server.drivers import ClosableDriver
from hitless.server.leadership import self_upgrade
from hitless.server.leadership.election import Candidate, LeaseKeeper
from hitless.server.leadership.forecasts import Forecaster
from hitless.server.leadership.hooks import CommandHooks
from hitless.server.leadership.older_servers import OlderServers
from hitless.server.leadership.server_checks import DirectoryServerChecks
from hitless.server.leadership.side_tasks import run_side_task
from hitless.server.leadership.signals import ConfiguredSignals
from hitless.server.storage.bundle_store import PostgresBundleStore
from hitless.server.storage.bundles import BundleDirectory
from hitless.server.storage.directory import publish_url
from hitless.server.storage.store import JournalStore, PostgresJournal
from hitless.server.users import UserStore

T = TypeVar("T")
_ADDRESS_CACHE_S = 2.0
_CONNECT_INTERVAL_S = 15.0
_REPLAY_INTERVAL_S = 1.0
_log = logging.getLogger(__name__)


class Term:
    """Everything that lives for one epoch. It only reads until it has won the election."""

    def __init__(self, leadership: "Leadership") -> None:
        config = leadership.config
        self.lease: LeaseKeeper | None = None
        self.is_ready = False
        self.has_ended = False
        self._leadership = leadership
        self._is_elected = asyncio.Event()
        journal = self._journal = PostgresJournal(leadership.store)
        tls_context = create_context(config.tls, server_side=False)
        self.nodes = NodeClient(self._resolve_address, tls_context, journal.confirm_epoch)
        context = DriverContext(
            self.nodes,
            self._get_bundle,
            config.journal,
            config.tls,
            self._list_operation_releases,
            lambda: self.orchestrator.recovery,
        )
        self.driver: ClosableDriver = DriverAdapter(leadership.create_driver(context))
        self.orchestrator = Orchestrator(
            clock=SystemClock(),
            journal=journal,
            snapshots=journal,
            driver=self.driver,
            nodes=self.nodes,
            bundles=leadership.bundles,
            create_drain_planner=create_planner,
            hooks=CommandHooks(config.hooks, journal.confirm_epoch, lambda: self.orchestrator.state)
            if config.hooks
            else None,
            signals=ConfiguredSignals(config.signals, config.prometheus)
            if config.signals
            else None,
            bundle_store=leadership.bundle_store,
            server_checks=DirectoryServerChecks(config, leadership.database),
            create_self_environment=functools.partial(self_upgrade.create_environment, self.nodes),
        )
        self.manual = ManualOperations(self.orchestrator)
        self.forecaster = Forecaster(self.orchestrator, leadership.store)
        self._commands: set[asyncio.Task[Any]] = set()
        self._refusals = asyncio.Queue[StaleEpochError]()  # Of commands.
        self._known_nodes: dict[str, Node] = {}
        self._nodes_listed_at = -float("inf")
        self._listing_lock = asyncio.Lock()

    @property
    def epoch(self) -> int:
        return self._journal.epoch

    async def run(self) -> None:
        """Wait for the election, then lead. Raises StaleEpochError."""
        try:
            await run_concurrently(
                self._hold_lease(),
                self._run_orchestrator(),
                self._leadership.older_servers.run(self.orchestrator.state),
                self._keep_warm(),
                self._mark_ready(),
                self._raise_refusal(),
                run_side_task(self._preconnect_nodes),
            )
        finally:
            self.has_ended = True
            for task in self._commands:
                task.cancel()
            await asyncio.gather(*self._commands, return_exceptions=True)
            await self.forecaster.close()
            self.nodes.close()
            await self.driver.close()

    async def run_command(self, command: Coroutine[Any, Any, T]) -> T:
        """A command outlives its HTTP connection, and never the term."""
        task = asyncio.create_task(command)
        self._commands.add(task)
        task.add_done_callback(self._commands.discard)
        if self.has_ended:
            task.cancel()
        await asyncio.wait([task])
        if task.cancelled():
            raise StaleEpochError(f"the term of epoch {self.epoch} has ended")
        if isinstance(error := task.exception(), StaleEpochError):
            self._refusals.put_nowait(error)
        return task.result()

    async def _raise_refusal(self) -> NoReturn:
        """A node from another fleet can know a later epoch, which only a new election exceeds."""
        raise StaleEpochError(str(await self._refusals.get()))

    def _get_bundle(self, release: str) -> Bundle:
        return self.orchestrator.environment.get_bundle(release)

    def _list_operation_releases(self) -> tuple[str, ...]:
        operation = self.orchestrator.state.get_unfinished_operation()
        return operation.plan.list_releases() if operation else ()

    async def _hold_lease(self) -> NoReturn:
        # On an empty or outdated database, a count would repeat the epoch of a stopped leader.
        self._journal.epoch = await self._leadership.candidate.win_election(time.time)
        _log.info("%s is the leader of epoch %d", self._leadership.config.name, self.epoch)
        self.lease = LeaseKeeper(self._leadership.store, self.epoch)
        await self.orchestrator.environment.recorder.retry_call(  # A renewal fails until then.
            lambda: self._leadership.store.record_restore(self.epoch, time.time())
        )
        self._is_elected.set()
        await self.lease.run()

    async def _run_orchestrator(self) -> None:
        """JournalError also ends a standby, which could otherwise win a lease and not lead."""
        while not await wait_for_event(self._is_elected, _REPLAY_INTERVAL_S):
            await self.orchestrator.environment.recorder.load()
        await self._leadership.older_servers.wait_for_first_check()
        # Loads again: only a read that starts after the election has the predecessor's last entry.
        await self.orchestrator.run()

    async def _keep_warm(self) -> None:
        """Run one step after each renewal by the leader, so that none delays a due takeover."""
        leadership = self._leadership

        async def load_bundles() -> None:
            await asyncio.to_thread(leadership.bundles.load_bundles)
            await leadership.bundle_store.refresh()

        # An HTTP client's first request imports modules, which would delay the first answer.
        first_steps = (self.driver.warm_up, self.driver.measure_api_latency)
        steps = itertools.cycle((load_bundles, leadership.database.warm_up, self.driver.warm_up))
        for step in itertools.chain(first_steps, steps):
            await leadership.candidate.wait_for_renewal()
            try:
                await step()
            except NotImplementedError:
                pass
            except Exception as error:  # It only makes a takeover slower.
                _log.warning("the standby's %s failed: %r", step.__name__, error)

    async def _mark_ready(self) -> None:
        await self.orchestrator.wait_until_ready()
        self.is_ready = True

    async def _preconnect_nodes(self) -> NoReturn:
        """Keeps the handshakes with a whole fleet out of the first `plan` or `apply`."""

        async def connect_node(node: Node) -> None:
            with contextlib.suppress(OSError):
                await self.nodes.connect(node.name)

        await self.orchestrator.wait_until_ready()
        while True:
            await asyncio.sleep(_CONNECT_INTERVAL_S)
            if self.orchestrator.state.get_unfinished_operation() is None:
                with contextlib.suppress(ConnectionError, BlockedError):
                    await map_concurrently(connect_node, await self.driver.list_nodes())

    async def _resolve_address(self, node: str) -> str:
        """Known addresses keep working while the cloud's database is down."""
        loop = asyncio.get_running_loop()
        async with self._listing_lock:
            is_known = node in self._known_nodes
            if not is_known or loop.time() - self._nodes_listed_at > _ADDRESS_CACHE_S:
                ignored_errors = (ConnectionError,) if is_known else ()
                with contextlib.suppress(*ignored_errors):
                    # In this order, so that a node which registers meanwhile is listed.
                    nodes = [
                        *await self.driver.list_removed_nodes(),
                        *await self.driver.list_nodes(),
                    ]
                    self._known_nodes = {item.name: item for item in nodes}
                self._nodes_listed_at = loop.time()
        if node not in self._known_nodes:
            raise NodeUnreachableError(f"{node} is not a node of the cloud")
        return self._known_nodes[node].agent_address


class Leadership:
    def __init__(
        self,
        config: ServerConfig,
        database: Database,
        create_driver: DriverFactory,
        config_path: str | None = None,
    ) -> None:
        self.config = config
        self.users = UserStore(config.users, config_path)
        self.database = database
        self.store = JournalStore(database)
        self.has_tables = asyncio.Event()
        self.create_driver = create_driver
        self.bundle_store = PostgresBundleStore(database, config.release_key)
        self.bundles = BundleDirectory(
            config.bundle_directory, config.release_key, lambda: self.bundle_store.uploads.bundles
        )
        self.candidate = Candidate(database, config.name)
        self.older_servers = OlderServers(database, config.name, config.url)
        self._term: Term | None = None

    def get_term(self) -> Term | None:
        term = self.get_elected_term()
        return term if term and term.is_ready and term.lease and term.lease.is_current else None

    def get_elected_term(self) -> Term | None:
        """Unlike `get_term`, also before the term is ready and during a database outage."""
        term = self._term
        return None if term is None or term.lease is None or term.has_ended else term

    async def can_reach_cloud_api(self) -> bool:
        """A standby probes too. A cloud without an API passes."""
        if self._term is None:
            return False
        try:
            return await self._term.driver.measure_api_latency() is not None
        except NotImplementedError:
            return True

    def describe_refusal(self) -> str:
        """Return why `get_term` returns None."""
        if (term := self._term) is None or term.lease is None or term.has_ended:
            reason = self.candidate.reason
        elif not term.lease.is_current:
            reason = term.lease.describe_expiry()
        else:
            reason = f"it has won epoch {term.epoch}, and has yet to load the journal and fence"
            if cause := term.orchestrator.environment.recorder.outage_cause:
                reason += f": {cause}"
        return f"{self.config.name} is not the leader: {reason}"

    async def run(self) -> NoReturn:
        await self._join_election()
        while True:
            self._term = Term(self)
            try:
                await self._term.run()
            except StaleEpochError as error:
                _log.warning("%s has ended its term: %s", self.config.name, error)
                self.candidate.reason = str(error)
            await asyncio.sleep(0.1)

    async def _join_election(self) -> None:
        while True:
            try:
                await self.store.create_tables()
                # The rest of the start overlaps the wait for a dead leader's lease.
                await self.candidate.observe_lease()
                await publish_url(self.database, self.config.name, self.config.url)
                return self.has_tables.set()
            except ConnectionError as error:
                _log.warning("waiting for the journal database: %s", error)
                self.candidate.record_outage(error)
                await asyncio.sleep(0.5)
