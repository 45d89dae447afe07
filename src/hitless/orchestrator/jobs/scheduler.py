"""Starts and adopts jobs, one at a time. The operation starts nothing while one is active."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection
from typing import NoReturn

from msgspec.structs import replace

from hitless.orchestrator import records
from hitless.orchestrator.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.driver import BlockedError, Blocker, Node
from hitless.orchestrator.environment import Environment, NotFoundError, RefusedError
from hitless.orchestrator.jobs import decisions
from hitless.orchestrator.jobs.drain import empty_host
from hitless.orchestrator.jobs.runner import JobRunner, end_job, list_guests
from hitless.orchestrator.status import BlockerStatus, describe_blockers
from hitless.protocol.node_api import NodeStatus, StaleEpochError

SCAN_INTERVAL_S = 5.0
_log = logging.getLogger(__name__)


class JobScheduler:
    def __init__(self, environment: Environment, restart_pass: Callable[[], None]) -> None:
        self._environment = environment
        self._driver = environment.driver
        self._recorder = environment.recorder
        self._state = environment.recorder.state
        self._restart_pass = restart_pass
        self.removed_nodes: set[str] = set()  # As of the latest scan.
        self._lock = asyncio.Lock()  # Two drain planners would compete for the same bandwidth.
        self._waiting: dict[str, tuple[Blocker, ...]] = {}  # Nodes whose job cannot start.

    async def run(self) -> NoReturn:
        while True:
            for node in list(self._state.maintenances):
                with contextlib.suppress(BlockedError):
                    async with self._lock:
                        await self._finish_job(node)
            await asyncio.sleep(SCAN_INTERVAL_S)
            try:
                await self._start_due_jobs()
            except (ConnectionError, BlockedError) as error:
                _log.debug("the scan for outdated nodes failed: %s", error)
            except StaleEpochError:
                raise
            except Exception:  # It must not end a leader, whose successor would fail likewise.
                _log.exception("the scan for outdated nodes failed")

    def list_blockers(self) -> list[BlockerStatus]:
        """The stalled jobs that an operation waits for are among its own blockers."""
        environment = self._environment
        stalled = {} if self._state.get_unfinished_operation() else environment.stalled_jobs
        statuses = list(describe_blockers(flatten_blockers(self._waiting | stalled)))
        for node, blockers in self._state.job_failures.items():
            reboot = self._state.pending_reboots.get(node)
            command = "host reboot" if reboot and not reboot.is_automatic else "node update"
            remedy = (
                f"Read the node's log and fix the cause, then run `hitless {command} {node}`;"
                f" or stop its node agent and run `hitless host remove {node}`."
            )
            statuses += (replace(item, remedy=remedy) for item in describe_blockers(blockers))
        return statuses

    async def find_node(self, name: str) -> tuple[Node, bool]:
        """Return the node, and whether it is registered."""
        for node in await self._driver.list_nodes():
            if node.name == name:
                return node, True
        for node in await self._driver.list_removed_nodes():
            if node.name == name:
                return node, False
        raise NotFoundError(f"no node is named {name!r}")

    async def get_node_status(self, name: str) -> NodeStatus:
        nodes = self._environment.nodes
        return await call_with_retry(lambda: nodes.get_status(name), name, node_retry_s=0)

    async def update_node(self, name: str, *, actor: str = "") -> None:
        """Switch an outdated node to the cloud's floor.

        For an operator, also readmit a node with fenced processes, and repeat a failed gate.
        """
        state, bundles = self._state, self._environment.bundles
        async with self._lock:
            await self._finish_job(name)
            node, is_registered = await self.find_node(name)
            floor = (await self._driver.get_version()).floor
            status = await self.get_node_status(name)
            releases = set(status.selected.values())
            if decisions.needs_update(state, bundles, floor, status, is_registered=is_registered):
                guests = await list_guests(self._environment, name)
                if blockers := decisions.find_handoff_blockers(name, guests):
                    raise BlockedError(*blockers)  # Here, so that a scan journals nothing.
                await self._run_switch(node, "update", floor, status, actor)
            elif actor and decisions.can_rejoin(bundles, status, await self._driver.list_members()):
                await self._run_job(node, "rejoin", releases.pop(), None, actor)
            elif actor and name in state.job_failures and len(releases) == 1:
                await self._run_job(node, "update", releases.pop(), None, actor)

    async def switch_node(self, name: str, release: str, *, actor: str) -> None:
        async with self._lock:
            await self._finish_job(name)
            node, _ = await self.find_node(name)
            await self._run_switch(node, "switch", release, await self.get_node_status(name), actor)

    async def reboot_node(self, name: str, *, actor: str = "") -> None:
        """Perform the node's pending reboot, if it has one."""
        async with self._lock:
            await self._finish_job(name)
            node, is_registered = await self.find_node(name)
            if (reboot := self._state.pending_reboots.get(name)) is None:
                return
            if not is_registered:
                raise RefusedError(f"{name} is not registered; run `hitless node update {name}`")
            release = self._choose_boot_release(await self.get_node_status(name))
            await self._run_job(node, "reboot", release, reboot, actor)

    async def drain_host(self, name: str, cordon_owner: str, *, actor: str) -> None:
        async with self._lock:
            node, _ = await self.find_node(name)
            self._require_no_running_operation(f"drain {name}")
            self._require_slot(node, runs_guests=True)
            self._environment.manual_drains.add(name)
            try:
                await self._recorder.record(records.ManualCommand("host drain", name), actor)
                await self._driver.cordon(name, cordon_owner)
                await empty_host(self._environment, name, cordon_owner)
            finally:
                self._environment.manual_drains.discard(name)
                self._restart_pass()  # Its planner has to see what this one left.

    def _choose_boot_release(self, status: NodeStatus) -> str:
        """The node must already run the release that its reboot belongs to, or a later one."""
        releases, reboot = set(status.selected.values()), self._state.pending_reboots[status.name]
        if len(releases) == 1:
            lineage = decisions.list_lineage(self._state, self._environment.bundles, *releases)
            if (reboot.release in lineage) != reboot.is_undo:
                return lineage[0]
        raise RefusedError(
            f"{status.name} runs {sorted(releases)}, and has to be switched before its reboot"
            f" for release {reboot.release}"
        )

    async def _start_due_jobs(self) -> None:
        waiting: dict[str, tuple[Blocker, ...]] = {}
        self.removed_nodes = {node.name for node in await self._driver.list_removed_nodes()}
        attempts = [(name, self.update_node) for name in await self._find_outdated_nodes()]
        for reboot in decisions.list_due_reboots(self._state, self.removed_nodes):
            attempts.append((reboot.node, self.reboot_node))
        for name, run_job in attempts:
            try:
                await run_job(name)
            except BlockedError as error:
                if name not in self._state.job_failures and name not in self._state.maintenances:
                    waiting[name] = error.blockers
            except RefusedError as error:
                waiting[name] = (Blocker("member_version_mismatch", name, str(error)),)
        self._waiting = waiting

    async def _find_outdated_nodes(self) -> list[str]:
        state, bundles = self._state, self._environment.bundles
        floor = (await self._driver.get_version()).floor
        if not (state.unrestored_nodes or decisions.find_older_releases(state, bundles, floor)):
            return []
        names = await self._list_doubtful_nodes(floor) | self.removed_nodes
        names -= state.deferred_hosts | state.maintenances.keys() | state.job_failures.keys()
        statuses, _ = await map_concurrently(self.get_node_status, sorted(names))
        return sorted(
            name
            for name, status in statuses.items()
            if decisions.needs_update(
                state, bundles, floor, status, is_registered=name not in self.removed_nodes
            )
        )

    async def _list_doubtful_nodes(self, floor: str) -> set[str]:
        """Return the registered nodes whose members do not confirm a current release."""
        releases: Collection[str] = (floor,)
        if operation := self._state.get_unfinished_operation():
            if not (operation.pause or operation.is_holding):
                return set()  # Such a node pauses the operation.
            releases = (operation.plan.source_release, operation.plan.target_release)
        members = await self._driver.list_members()
        names = {node.name for node in await self._driver.list_nodes()}
        doubtful = {m.node for m in members if not m.reachable or m.release not in releases}
        return doubtful | (names - {member.node for member in members})

    async def _run_switch(
        self, node: Node, kind: records.JobKind, release: str, status: NodeStatus, actor: str
    ) -> None:
        reboot = None
        if release == (await self._driver.get_version()).floor:
            bundles = self._environment.bundles
            reboot = decisions.find_missed_reboot(self._state, bundles, release, status)
        await self._run_job(node, kind, release, reboot, actor)

    async def _run_job(
        self,
        node: Node,
        kind: records.JobKind,
        release: str,
        reboot: records.RebootPending | None,
        actor: str,
    ) -> None:
        roles = self._environment.get_bundle(release).manifest.roles
        runs_guests = any(role.name == node.role and role.runs_guests for role in roles)
        baseline = b"" if kind == "switch" else await self._driver.record_baseline(node.name)
        # Nothing is awaited from these checks to the record.
        if kind in ("switch", "reboot"):
            self._require_no_running_operation(f"{kind} {node.name}")
        if node.name in self._state.maintenances:
            raise RefusedError(f"{node.name} is in maintenance, which `hitless resume` continues")
        self._require_slot(node, runs_guests=runs_guests)
        job = records.JobStarted(
            node.name,
            node.role,
            "reboot" if kind == "reboot" else "switch",
            baseline,
            runs_guests,
            node.rack,
            kind=kind,
            release=release,
            reboot=reboot,
        )
        self._recorder.submit(job, actor)
        self._waiting.pop(node.name, None)
        self.removed_nodes.discard(node.name)
        await self._finish_job(node.name)

    async def _finish_job(self, node: str) -> None:
        """Run the journaled job of `node`, if it has one. Raises BlockedError."""
        maintenance = self._state.maintenances.get(node)
        if maintenance is None or maintenance.job is None:
            return
        stalled_jobs = self._environment.stalled_jobs
        try:
            await self._run_until_removal(maintenance.job)
        except BlockedError as error:
            stalled_jobs[node] = error.blockers
            raise
        finally:
            if self._state.maintenances.get(node) is not maintenance:
                stalled_jobs.pop(node, None)
                self._restart_pass()  # What it observed of the node is outdated.
            self._recorder.notify_change()

    async def _run_until_removal(self, job: records.JobStarted) -> None:
        maintenance = self._state.maintenances[job.node]
        task = asyncio.create_task(self._run_guarded(job))
        try:
            while not (task.done() or maintenance.is_removed):
                await asyncio.wait([task], timeout=1)
        finally:
            task.cancel()
            await asyncio.wait([task])
        if not task.cancelled():
            return task.result()
        if job.node in self._state.maintenances:
            await end_job(self._environment, job.node, "abandoned")
        raise BlockedError(Blocker("member_unreachable", job.node, "an operator removed it"))

    async def _run_guarded(self, job: records.JobStarted) -> None:
        try:
            await JobRunner(self._environment, job).run()
        except (BlockedError, StaleEpochError):
            raise
        except Exception as error:  # As in a pass, it is reported and does not end the leader.
            _log.exception("the %s of %s failed", job.kind, job.node)
            detail = f"{type(error).__name__}: {error}"
            raise BlockedError(Blocker("step_failed", job.node, detail)) from None

    def _require_no_running_operation(self, action: str) -> None:
        operation = self._state.operation
        if operation and operation.state in ("running", "rolling_back"):
            raise RefusedError(
                f"cannot {action} while {operation.state}; run `hitless pause` first"
            )

    def _require_slot(self, node: Node, *, runs_guests: bool) -> None:
        if holders := decisions.list_slot_holders(self._state, node, runs_guests=runs_guests):
            raise RefusedError(
                f"{node.name} has to wait for the maintenance of {', '.join(holders)}, which uses"
                " up the limit; let it finish, remove the node, or raise it with `hitless set`"
            )
