"""Runs the recovery of one term, and holds back the effects that have to wait for it."""

import asyncio
import contextlib
import logging
import uuid
from typing import cast

from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, Blocker, CloudVersion, Driver
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import CORDON_COMMANDS
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.formats import FLEET_ID_FORMAT_VERSION
from hitless.orchestrator.model.status import Status, describe_blockers
from hitless.orchestrator.runtime.bundles import BundleCatalog
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.orchestrator.runtime.recovery import adoption, comparison, operations
from hitless.orchestrator.runtime.recovery.comparison import DisagreementError, Finding
from hitless.orchestrator.runtime.recovery.exchange import RETRY_INTERVAL_S, HeaderExchange
from hitless.orchestrator.runtime.recovery.guards import GuardedDriver, GuardedNodes
from hitless.orchestrator.runtime.recovery.lost_cordons import restore_operator_cordon
from hitless.protocol.headers import Header, SchemaRun
from hitless.protocol.node_api import NodeApi, StaleEpochError, UnknownMethodError
from hitless.rpc.tasks import wait_for_event

# The first status should show a lost operation. Only a restored or empty journal waits for this.
_START_TIMEOUT_S = 15.0
_COMPARING = Blocker(
    "journal_restored", "journal", "is being compared with the cloud and the nodes' headers"
)
_log = logging.getLogger(__name__)


class Recovery:
    """Also implements `SchemaTable`."""

    def __init__(
        self, recorder: Recorder, driver: Driver, nodes: NodeApi, bundles: BundleCatalog
    ) -> None:
        self._recorder = recorder
        self._state = recorder.state
        self._driver = driver
        self._nodes = nodes
        self._bundles = bundles
        self._exchange = HeaderExchange(recorder, driver, nodes)
        self._environment: Environment | None = None
        self._started_s = 0.0
        self._blocker: Blocker | None = None  # Why the latest attempt has failed.
        self._restored_nodes: set[str] = set()  # Whose cordons an attempt has restored.
        self._has_old_agent = self._has_seen_headers = False  # In the latest attempt.
        self._is_version_confirmed = False  # At least once in this term.
        self._lock = asyncio.Lock()
        self._has_tried = asyncio.Event()

    def guard_driver(self) -> Driver:
        guarded = GuardedDriver(
            self._driver, self._prepare_effect, self._get_confirmed_version, self._exchange
        )
        return cast(Driver, guarded)

    def guard_nodes(self, nodes: NodeApi) -> NodeApi:
        return cast(NodeApi, GuardedNodes(nodes, self._prepare_effect))

    async def run(self, environment: Environment) -> None:
        """Run until cancelled. Start it before the executor. Raises StaleEpochError."""
        self._environment, self._started_s = environment, asyncio.get_running_loop().time()
        if self._state.recovery.is_outdated:
            self._recorder.submit(records.JournalRestored())
        while not self._exchange.is_writable:
            with contextlib.suppress(BlockedError):
                await self.require_recovery_complete(is_optional=True)
            if not self._exchange.is_writable:
                self._has_tried.set()
                await asyncio.sleep(RETRY_INTERVAL_S)
        self._has_tried.set()
        await self._exchange.run()

    async def wait_for_first_attempt(self) -> None:
        await wait_for_event(self._has_tried, _START_TIMEOUT_S)

    async def require_recovery_complete(self, *, is_optional: bool = False) -> None:
        """Compare the journal with the headers, if that is due. Raises BlockedError.

        With `is_optional`, a fleet gets no ID while a node has hitless 0.2.1, whose server would
        exit at that entry.
        """
        async with self._lock:
            limit = self._state.max_format_version or FLEET_ID_FORMAT_VERSION
            if self._exchange.is_writable or limit < FLEET_ID_FORMAT_VERSION:
                return
            subject = "is restored" if self._state.is_restored else "has no fleet yet"
            try:
                finding = await self._read_headers()
                if operation := finding.fleet.operation:
                    subject = operations.describe_operation(operation)
                await self._adopt_finding(finding)
                is_delayed = self._state.max_format_version or (is_optional and self._has_old_agent)
                # Nodes without the backup's ID are another fleet, such as a copy for staging.
                has_id = self._state.recovery.fleet_id and (
                    finding.headers or not finding.has_quorum
                )
                if not (has_id or is_delayed):
                    self._recorder.submit(records.FleetRegistered(uuid.uuid4().hex))
                await self._recorder.commit()
                self._blocker = None
            except StaleEpochError:
                raise
            except DisagreementError as error:
                self._blocker = error.blockers[0]
                raise
            except Exception as error:  # It must not end a leader, whose successor would fail too.
                if not isinstance(error, ConnectionError | BlockedError | RefusedError):
                    _log.exception("the comparison of the journal with the headers failed")
                detail = f"{subject}; it cannot be adopted yet: {error}"
                blocker = Blocker("journal_restored", "journal", detail)
                is_new_fleet = not (self._state.is_restored or self._has_seen_headers)
                self._blocker = None if is_new_fleet else blocker
                if isinstance(error, BlockedError) and not self._state.is_restored:
                    raise
                raise BlockedError(blocker) from None

    def get_blocker(self, version: CloudVersion | None = None) -> Blocker | None:
        """Return why the journal's state is unconfirmed. `version` is the cloud's."""
        state = self._state
        if state.is_restored or state.recovery.is_outdated:
            return self._blocker or _COMPARING
        if state.get_unfinished_operation():
            return None  # It reports the blockers of its effects itself.
        if version and operations.has_version_conflict(state, version):
            return _COMPARING
        return self._blocker

    def add_to_status(self, status: Status) -> Status:
        if (blocker := self.get_blocker(status.version)) is None:
            return status
        blockers = (*describe_blockers([blocker], is_pause=False), *status.blockers)
        fields = (status.sequence, status.epoch, status.time, status.version, blockers)
        paused = Status("paused", *fields, next_command="hitless release list")
        return replace(paused, operation_id=status.operation_id)

    @property
    def is_writable(self) -> bool:
        return self._exchange.is_writable

    def list_runs(self) -> tuple[SchemaRun, ...] | None:
        return self._state.recovery.schema_runs

    async def save_runs(self, runs: tuple[SchemaRun, ...]) -> None:
        await self._recorder.record(records.SchemaTableChanged(runs))

    async def publish_runs(self) -> None:
        await self._exchange.publish()

    async def _prepare_effect(self, node: str | None) -> None:
        """No step and no job changes the cloud or a node before the recovery has ended."""
        state = self._state
        if not state.is_recovered:
            # A paused operation only finishes its steps, while servers may be replaced by hand.
            operation = state.get_unfinished_operation()
            if operation and node is None:  # In the hold, a takeover only repeats the backfills.
                await self._recorder.wait_until(
                    lambda: state.is_recovered or not operation.awaits_finalize
                )
            is_active = operation is not None and operation.state in ("running", "rolling_back")
            await self.require_recovery_complete(is_optional=not is_active)
        if self._exchange.is_writable:
            if node is None or not self._is_version_confirmed:
                await self._get_confirmed_version()
            if node is None:
                await self._exchange.compare_quorum()
            if self._state.get_unfinished_operation() or node is None:
                await self._exchange.publish()
            if node:
                await self._exchange.save_header(node)

    async def _get_confirmed_version(self) -> CloudVersion:
        """Raises StaleEpochError if the version contradicts the journal, which is then recovered.

        Every decision takes the version from here, so none follows a restore of the cloud alone.
        """
        while True:
            expected = operations.derive_expected_version(self._state)
            version = await self._driver.get_version()
            if not operations.has_version_conflict(self._state, version):
                self._is_version_confirmed = True
                return version
            if expected == operations.derive_expected_version(self._state):
                await self._recorder.record(records.JournalOutdated("cloud"))
                raise StaleEpochError(f"the cloud has {version}, which contradicts the journal")

    async def _read_headers(self) -> Finding:
        async def load_header(node: str) -> Header | None:
            try:
                return await self._nodes.load_header(node)
            except UnknownMethodError:
                self._has_old_agent = True
                return None

        async def load_or_block(node: str) -> Header | None:
            return await call_with_retry(lambda: load_header(node), node, node_retry_s=0)

        self._has_old_agent = False
        names = [node.name for node in await self._driver.list_nodes()]
        if not names:
            raise BlockedError(Blocker("precondition_failed", "cloud", "has no node"))
        replies, failures = await map_concurrently(load_or_block, names)
        self._has_seen_headers = any(item and not item.is_converted for item in replies.values())
        return comparison.compare_headers(self._state, replies, failures)

    async def _restore_cordons(self, finding: Finding) -> None:
        """Keep the cordons that the operator has added while the recovery was waiting."""
        owners = {}
        for node in finding.headers.keys() - self._restored_nodes:
            header = finding.headers[node]
            if header.is_converted or self._state.recovery.is_ahead(node, header.position):
                owners[node] = header.node.cordons | self._exchange.list_added_cordons(node)
        if owners:
            await self._driver.restore_cordons(owners)
            self._restored_nodes.update(owners)
        if self._state.is_restored:
            commands = self._state.command_sequences
            nodes = (node for command, node in commands if command in CORDON_COMMANDS)
            cordoned = (node for node, item in finding.headers.items() if item.node.cordons)
            # An unread header may have a later `host uncordon`.
            for node in sorted({*nodes, *cordoned}.difference(finding.unread_nodes)):
                own = finding.headers.get(node)
                await restore_operator_cordon(self._recorder, self._driver, node, own)

    async def _adopt_finding(self, finding: Finding) -> None:
        state, driver, submit = self._state, self._driver, self._recorder.submit
        assert self._environment is not None
        if finding.lost_position and not state.is_restored:
            if state.get_unfinished_operation() or state.maintenances:
                node = max(finding.headers, key=lambda name: finding.headers[name].position)
                await self._recorder.record(records.JournalOutdated(node))
                raise StaleEpochError(f"the header of {node} has entries that the journal has lost")
            submit(records.JournalRestored())
            submit(records.DriverStateRestored("initial_release"))
        if state.is_restored:
            await driver.restore_version(
                operations.derive_version(finding.fleet) if finding.headers else None
            )
        await self._restore_cordons(finding)
        version = await driver.get_version()
        operation = finding.fleet.operation
        if state.is_restored:
            operation = operations.select_operation(state, finding.fleet, version)
        if state.is_restored or not state.cloud_release:
            running = {item.release for item in await driver.list_members() if item.reachable}
            comparison.check_releases(state, finding, operation, version.contracted, running)
        if state.is_restored:
            operations.check_version(finding.fleet, operation, version)
            headers = {
                node: header
                for node, header in finding.headers.items()
                if state.recovery.is_ahead(node, header.position)
            }
            has_lost_upgrade = operations.has_lost_upgrade(state, finding.fleet, version)
            attempt = adoption.Adoption(self._environment, self._bundles, finding)
            if operation:
                elapsed_s = asyncio.get_running_loop().time() - self._started_s
                await attempt.adopt_operation(operation, version, elapsed_s)
            else:
                await attempt.adopt_idle_fleet(version.contracted)
            for node in sorted(state.postponed_hosts if has_lost_upgrade else ()):
                submit(records.RebootPostponed(node, False))  # That upgrade has consumed it.
            for node, header in sorted(headers.items()):
                adoption.restore_postponement(self._recorder, node, header)
