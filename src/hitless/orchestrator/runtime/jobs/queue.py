"""Turns commands and scans into requests for `decide`, and answers each with its job's outcome."""

import asyncio
import itertools
import logging
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from msgspec.structs import replace

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.actions import JobRequest
from hitless.orchestrator.control.observations import JobObservations
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.status import BlockerStatus, describe_blockers
from hitless.orchestrator.runtime.calls import flatten_blockers
from hitless.orchestrator.runtime.command_guards import Observed, require_no_later_opposite
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs import drain, effects, rules
from hitless.orchestrator.runtime.jobs.scan import NodeScanner
from hitless.protocol.node_api import StaleEpochError

_log = logging.getLogger(__name__)


class _Submission(NamedTuple):
    """The state in which a command was queued."""

    observed: Observed
    was_removed: bool


class JobQueue:
    def __init__(
        self,
        environment: Environment,
        observed: JobObservations,
        discard_checks: Callable[[], None],
    ) -> None:
        self._environment = environment
        self._recorder = environment.recorder
        self._state = environment.recorder.state
        self._observed = observed
        self._scanner = NodeScanner(environment)
        self._discard_checks = discard_checks
        self._replies: dict[JobRequest, asyncio.Future[None]] = {}
        self._submissions: dict[JobRequest, _Submission] = {}
        self._command_ids = itertools.count(1)
        self._is_closed = False
        self._lost_guests: list[Blocker] = []  # By a previous leader's drain, and not yet reported.
        self._may_have_orphans = True  # A reservation is not journaled.

    async def run_request(
        self, kind: actions.RequestKind, node: str, release: str = "", *, actor: str
    ) -> None:
        """Return once the job has ended. Raises RefusedError, BlockedError or ConnectionError."""
        if self._is_closed:
            raise ConnectionError(f"the leader of epoch {self._recorder.epoch} has stopped")
        request = JobRequest(kind, node, release, actor, next(self._command_ids))
        reply = self._replies[request] = asyncio.get_running_loop().create_future()
        state = self._state
        observed = Observed(state.operation.operation_id if state.operation else 0, state.sequence)
        self._submissions[request] = _Submission(observed, node in state.removed_nodes)
        self._observed.add_manual_request(request)
        self._recorder.notify_change()
        await reply

    def close(self) -> None:
        self._is_closed = True
        for request in list(self._replies):
            self._reply(request, ConnectionError("the leader stopped before the job ended"))

    def list_blockers(self) -> list[BlockerStatus]:
        """The stalled jobs that an operation waits for are among its own blockers."""
        waiting = {request.node: item for request, item in self._observed.waiting.items()}
        stalled = {} if self._state.get_unfinished_operation() else self._observed.stalled
        statuses = list(describe_blockers(flatten_blockers(waiting | stalled), is_pause=False))
        remedy = "Run `hitless node stage`, and then `node switch`, with the expected release."
        mismatches = describe_blockers(self._scanner.list_mismatched_nodes())
        statuses += (replace(item, remedy=remedy) for item in mismatches)
        for node, blockers in self._state.job_failures.items():
            reboot = self._state.pending_reboots.get(node)
            command = "host reboot" if reboot and not reboot.is_automatic else "node update"
            remedy = (
                f"Fix the cause (`hitless node logs {node}` has more), then run"
                f" `hitless {command} {node}`;"
                f" or stop its node agent and run `hitless host remove {node}`."
            )
            statuses += (replace(item, remedy=remedy) for item in describe_blockers(blockers))
        return statuses

    def refuse_request(self, request: JobRequest, reason: str) -> None:
        self._reply(request, RefusedError(reason))

    def start_action(self, action: actions.JobAction) -> Coroutine[Any, Any, None]:
        """Mark `action` as running, and return the coroutine that performs it."""
        self._observed.running.add(action)
        return self._run_action(action)

    async def _run_action(self, action: actions.JobAction) -> None:
        try:
            await self._perform(action)
        except StaleEpochError:
            raise
        except Exception as error:  # It must not end a leader, whose successor would fail likewise.
            if request := action.request:
                self._reply(request, error)
            else:
                _log_failure(action.subject, error)
        self._observed.running.remove(action)
        self._recorder.notify_change()

    async def _perform(self, action: actions.JobAction) -> None:
        environment, observed = self._environment, self._observed
        match action:
            case actions.ScanNodes():
                await self._scan_nodes()
            case actions.PlanJob(request=request) if request:
                proposal = await effects.plan_job(environment, request)
                self._require_no_later_opposite(request)
                observed.proposal = proposal
                if observed.proposal is None:
                    self._reply(request)
            case actions.RunJob(node, request, completes_request):
                await self._run_job(node)
                if request and completes_request:
                    self._reply(request)
            case actions.DrainHost(host, request) if request:
                try:
                    self._report_lost_guests()
                    await drain.drain_host(environment, host, self._submissions[request].observed)
                finally:
                    self._discard_checks()
                self._report_lost_guests()
                self._reply(request)
            case actions.RebalanceHosts(request=request) if request:
                self._report_lost_guests()
                try:
                    await drain.rebalance_hosts(environment)
                finally:
                    self._may_have_orphans = True
                self._reply(request)

    def _require_no_later_opposite(self, request: JobRequest) -> None:
        """A command may have waited for hours behind other jobs."""
        if (submission := self._submissions.get(request)) is None:
            return
        state, node = self._state, request.node
        if node in state.removed_nodes and not submission.was_removed:
            raise RefusedError(f"`host remove` has run for {node} since this command began")
        if request.kind == "drain":
            require_no_later_opposite(state, "host drain", node, submission.observed)
        elif node in state.deferred_hosts:
            require_no_later_opposite(state, "host defer --undo", node, submission.observed)

    def _report_lost_guests(self) -> None:
        """A client repeats its drain after a takeover, and must not take it for a success."""
        if blockers := tuple(self._lost_guests):
            self._lost_guests.clear()
            raise BlockedError(*blockers)

    async def _scan_nodes(self) -> None:
        observed, state = self._observed, self._state
        try:
            has_planner = state.get_unfinished_operation() or len(observed.running) > 1
            if (state.migrations or self._may_have_orphans) and not has_planner:
                await drain.clean_up_migrations(self._environment, self._lost_guests)
                self._may_have_orphans = False
            removed_nodes = await self._environment.driver.list_removed_nodes()
            observed.removed_nodes = frozenset(node.name for node in removed_nodes)
            names = await self._scanner.find_outdated_nodes(observed.removed_nodes)
        finally:
            observed.last_scan_s = asyncio.get_running_loop().time()
        reboots = rules.list_due_reboots(self._state, observed.removed_nodes)
        requests = [JobRequest("update", name) for name in names]
        requests += (JobRequest("reboot", reboot.node) for reboot in reboots)
        observed.waiting = {r: observed.waiting[r] for r in requests if r in observed.waiting}
        observed.requests += requests

    async def _run_job(self, node: str) -> None:
        observed, job = self._observed, self._state.maintenances[node].job
        assert job is not None
        observed.waiting = {r: item for r, item in observed.waiting.items() if r.node != node}
        observed.removed_nodes -= {node}
        try:
            await effects.run_job(self._environment, job)
        except BlockedError as error:
            observed.stalled[node] = error.blockers
            raise
        finally:
            observed.stalled_since_s[node] = asyncio.get_running_loop().time()
            if node not in self._state.maintenances:
                observed.stalled.pop(node, None)
                del observed.stalled_since_s[node]

    def _reply(self, request: JobRequest, error: Exception | None = None) -> None:
        self._observed.remove_request(request)
        self._submissions.pop(request, None)
        self._recorder.notify_change()
        if (reply := self._replies.pop(request, None)) is None:
            self._record_scan_result(request, error)
        elif reply.cancelled():
            return
        elif error:
            reply.set_exception(error)
        else:
            reply.set_result(None)

    def _record_scan_result(self, request: JobRequest, error: Exception | None) -> None:
        observed, state, node = self._observed, self._state, request.node
        observed.last_scan_s = asyncio.get_running_loop().time()
        observed.waiting.pop(request, None)
        if isinstance(error, RefusedError):
            observed.waiting[request] = (Blocker("member_version_mismatch", node, str(error)),)
        elif isinstance(error, BlockedError):
            if node not in state.job_failures and node not in state.maintenances:
                observed.waiting[request] = error.blockers
        elif error:
            _log_failure(f"the {request.kind} of {node}", error)


def _log_failure(subject: str, error: Exception) -> None:
    if isinstance(error, ConnectionError | BlockedError):
        _log.debug("%s failed: %s", subject, error)
    else:
        _log.error("%s failed", subject, exc_info=error)
