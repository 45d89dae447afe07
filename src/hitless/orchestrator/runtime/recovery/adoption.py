"""Turns the headers into journal records.

Every step compares the cloud with its target, so an adopted operation needs only the progress that
no node or driver shows: the platforms, the reboots in flight and the end of the rollback.
"""

import dataclasses
from collections.abc import Collection, Mapping
from typing import cast

import msgspec
from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, Blocker, CloudVersion, Driver
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.formats import get_readable_version
from hitless.orchestrator.model.headers import build_fleet_header, describe_reboot
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.planning.replacement import list_pending_contract_steps
from hitless.orchestrator.planning.survey import Survey, find_remaining_nodes
from hitless.orchestrator.runtime.bundles import BundleCatalog, build_local_bundle
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.orchestrator.runtime.recovery import platforms
from hitless.orchestrator.runtime.recovery.comparison import Finding
from hitless.orchestrator.runtime.recovery.lost_cordons import (
    remove_lost_cordons,
    restore_late_cordons,
)
from hitless.orchestrator.runtime.recovery.operations import describe_operation
from hitless.orchestrator.runtime.survey import list_hosts, survey_nodes
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.headers import (
    FleetHeader,
    Header,
    MaintenanceHeader,
    NodeHeader,
    OperationHeader,
    Position,
    has_postponed_reboot,
)
from hitless.protocol.installation import is_hitless_release

_UNKNOWN_STEPS_DETAIL = (
    "; no node has a header, so any schema step may have run unrecorded: `resume` or `finalize`"
    " runs it again, and `rollback` does not undo it"
)


async def recover_late_node(recorder: Recorder, driver: Driver, node: str, header: Header) -> None:
    """Take the part of a node that the latest recovery could not read."""
    state = recorder.state
    if not state.recovery.lacks_position(header.position):
        return
    await restore_late_cordons(recorder, driver, node, header)
    restore_postponement(recorder, node, header)
    if node not in state.maintenances:
        _, reboot = platforms.find_reboots(build_fleet_header(state), node, header.node)
        operation = state.get_unfinished_operation()
        if operation and operation.newer_release == header.node.release:
            recorder.submit(records.PlatformObserved(node, header.node.platform))
        _submit_reboot(recorder, node, reboot)


def restore_postponement(recorder: Recorder, node: str, header: Header) -> None:
    """Call it after the adoption. An upgrade that is later than `header` has consumed it."""
    state = recorder.state
    if not has_postponed_reboot(header) or node in state.postponed_hosts:
        return
    if header.fleet.releases.keys() >= state.source_releases.keys():
        recorder.submit(records.RebootPostponed(node, True))


def _submit_reboot(recorder: Recorder, node: str, reboot: records.RebootPending | None) -> None:
    pending = recorder.state.pending_reboots.get(node)
    if reboot and reboot != pending:
        recorder.submit(reboot)
    elif pending and not reboot:
        recorder.submit(records.RebootDropped(node, pending.release))


class Adoption:
    """One attempt. It submits its records at once, so a failure leaves the journal restored."""

    def __init__(self, environment: Environment, bundles: BundleCatalog, finding: Finding) -> None:
        self._environment = environment
        self._recorder = environment.recorder
        self._state = state = environment.recorder.state
        self._submit = environment.recorder.submit
        self._bundles = bundles
        self._finding = finding
        # The journal's own record of a node is later than a header that it does not lack.
        own = {
            node: NodeHeader(pending_reboot=describe_reboot(reboot))
            for node, reboot in state.pending_reboots.items()
        }
        self._node_headers = own | {
            node: header.node
            for node, header in finding.headers.items()
            if state.recovery.is_ahead(node, header.position)
        }

    async def adopt_idle_fleet(self, contracted: str) -> None:
        await remove_lost_cordons(self._environment, self._finding.unread_nodes)
        await self._environment.driver.stop_evidence()
        fleet = self._finding.fleet
        self._submit_fleet(fleet)
        for node, (_, reboot) in self._find_reboots(fleet).items():
            _submit_reboot(self._recorder, node, reboot)
        if self._state.discarded_operation:  # Its end has cleared these.
            for node in sorted(self._state.deferred_hosts):
                if not self._state.has_command_since_restore(node, "host defer"):
                    self._submit(records.HostDeferred(node, False))
        digest = fleet.releases[contracted].digest if contracted in fleet.releases else ""
        self._submit(records.RecoveryEnded(contracted, digest))

    async def adopt_operation(
        self, operation: OperationHeader, version: CloudVersion, elapsed_s: float
    ) -> None:
        """Pause it, unless its direction is decided. `elapsed_s` counts from the term's start."""
        environment = self._environment.select_for_release(operation.new_release)
        transition = self._find_transition(operation)
        survey = await survey_nodes(environment, node_retry_s=0)
        hosts = await list_hosts(environment)
        rebooting = self._list_rebooting_nodes(transition, operation, survey, hosts)
        # A lost floor excludes every service of the old release, so a delay would be an outage.
        is_urgent = "deactivate" in operation.finished_steps and version.floor != version.contracted
        reboot_commands = transition.new.manifest.reboot
        if reboot_commands and elapsed_s < reboot_commands.timeout_s and not is_urgent:
            self._require_answers(operation, survey, hosts, rebooting)
        await remove_lost_cordons(self._environment, self._finding.unread_nodes, rebooting)
        await self._bundles.save_transition(transition)

        is_self = is_hitless_release(operation.new_release)
        is_committed = not operation.is_rollback and (
            "commit_contract" in operation.finished_steps
            if is_self
            else version.contracted == operation.new_release
        )
        policy = msgspec.convert(operation.policy, Policy)
        policy = replace(policy, finalize=is_committed, canary_hosts=())
        if is_committed or operation.is_finished:
            policy = replace(policy, window_end=None)
        if is_committed or operation.is_rollback or operation.is_finished:
            policy = replace(policy, soak_s=0)
        nodes = [] if is_committed else find_remaining_nodes(transition, survey, {}, hosts, {})
        guarantees = environment.driver.guarantees
        runs = self._finding.fleet.schema_runs
        pending_steps = list_pending_contract_steps(self._state, transition.old.manifest, runs)
        new = transition.new.manifest
        may_correct = new.is_patch_of(transition.old.manifest) or not new.cloud_format_version
        if is_committed and may_correct and not pending_steps:
            # The commit has discarded the runs of the old release.
            pending_steps = list_pending_contract_steps(self._state, new, runs)
        plan = build_plan(
            transition, nodes, policy, guarantees, pending_contract_steps=pending_steps
        )
        plan = replace(plan, excused_signals=operation.excused_signals)
        reboots = self._start_upgrade(operation, transition, plan, survey, is_committed)

        detail = describe_operation(operation)
        # A server of 0.3.0 may have run any step without updating the replicas of 0.2.1.
        has_headers = any(not item.is_converted for item in self._finding.headers.values())
        if not has_headers and self._state.has_stale_driver_state and not is_self:
            detail += _UNKNOWN_STEPS_DETAIL
            if not any(node.name in survey.statuses for node in nodes):
                operation = replace(operation, is_irreversible=True)
        if operation.is_irreversible and not is_committed:
            self._submit(records.RollbackEnded(operation.new_release))
        is_decided = is_committed or is_urgent or "verify" in operation.finished_steps
        is_decided |= operation.is_finished  # If the cloud has lost the contract, the hold follows.
        pause = records.Paused((Blocker("journal_restored", "journal", detail),), needs_resume=True)
        needs_pause = bool(operation.pause_cause) or not (is_decided and self._finding.headers)
        for node in rebooting.keys() - self._finding.headers.keys():
            self._submit(records.PlatformObserved(node, "changing"))
        if operation.is_rollback:
            if needs_pause:  # It marks the upgrade's steps as attempted.
                self._submit(pause)
            transition = dataclasses.replace(transition, direction="rollback")
            undos = {node: item for node, item in reboots.items() if item and item.is_undo}
            nodes = find_remaining_nodes(transition, survey, self._state.platforms, hosts, undos)
            plan = build_plan(
                transition,
                nodes,
                policy,
                guarantees,
                attempted_steps=self._state.attempted_steps,
                pending_contract_steps=pending_steps,
            )
            self._start_operation(plan)
            for node, reboot in undos.items():
                _submit_reboot(self._recorder, node, reboot)
        for name, progress in rebooting.items():
            if name in self._state.maintenances:  # Of a job that has started since the restore.
                continue
            role, rack = survey.nodes[name].role, survey.nodes[name].rack
            self._submit(records.MaintenanceStarted(name, role, "reboot", b"", name in hosts, rack))
            if progress:
                self._submit(_convert_progress(name, progress))
        if needs_pause:
            self._submit(pause)

    def _require_answers(
        self,
        operation: OperationHeader,
        survey: Survey,
        hosts: Collection[str],
        rebooting: Collection[str],
    ) -> None:
        """Without the header of a node that is rebooting, that reboot would have to be repeated."""
        installed = platforms.list_installed_nodes(self._state, self._finding, operation)
        others = {  # No cordon shows their maintenance.
            name
            for name in installed.difference(hosts) & survey.nodes.keys()
            if f"role:{survey.nodes[name].role}" not in operation.finished_steps
        }
        silent = others.union(rebooting).intersection(self._finding.unread_nodes)
        silent -= self._state.deferred_hosts
        if silent:
            detail = "may be rebooting; the leader waits for it until the reboot's timeout"
            raise BlockedError(*(Blocker("member_unreachable", n, detail) for n in sorted(silent)))

    def _start_upgrade(
        self,
        operation: OperationHeader,
        transition: Transition,
        plan: Plan,
        survey: Survey,
        is_committed: bool,
    ) -> dict[str, records.RebootPending | None]:
        """Start `plan` with the progress that the headers show. Return the pending reboots."""
        finding, manifest = self._finding, transition.new.manifest
        installed = platforms.list_installed_nodes(self._state, finding, operation)
        fleet = replace(finding.fleet, operation=replace(operation, is_finished=False))
        if fleet.schema_runs and not is_committed:  # A node may have run the old release since.
            names = {step.name for step in manifest.schema_steps if step.phase == "migrate"}
            runs = (
                replace(run, is_outdated=True) if run.step in names and not run.is_undo else run
                for run in fleet.schema_runs
            )
            fleet = replace(fleet, schema_runs=tuple(runs))
        reboots = self._find_reboots(fleet)
        self._submit_fleet(fleet)
        for node, (earlier, _) in reboots.items():
            _submit_reboot(self._recorder, node, earlier)
        if is_hitless_release(plan.target_release):
            self._submit(records.FormatLimited(get_readable_version(plan.source_release)))
        self._start_operation(plan)
        for node, (_, reboot) in reboots.items():
            if not (operation.is_rollback and reboot and reboot.is_undo):
                _submit_reboot(self._recorder, node, reboot)
        for node in filter(manifest.requires_reboot, sorted(installed | survey.nodes.keys())):
            header = finding.headers.get(node)
            platform = platforms.find_platform(
                plan, survey, node, header.node if header else None, is_installed=node in installed
            )
            pending = self._state.pending_reboots.get(node)
            is_postponed = pending and pending.release == plan.target_release and not header
            if platform != self._state.platforms.get(node) and not is_postponed:
                self._submit(records.PlatformObserved(node, platform))
        # A driver without state of its own shows the schema itself, which may have lost commits.
        driver = self._environment.driver
        has_state = any(driver.get_saved_cordons(node) is not None for node in survey.nodes)
        for step in plan.steps:
            is_finished = step.name in operation.finished_steps and not operation.is_rollback
            if (is_committed and step.kind != "contract") or (
                has_state and is_finished and step.kind in ("expand", "contract")
            ):
                self._submit(records.StepStarted(step.name))
                self._submit(records.StepFinished(step.name))
        return {node: reboot for node, (_, reboot) in reboots.items()}

    def _start_operation(self, plan: Plan) -> None:
        window_end = plan.policy.get_window_end(self._environment.clock.get_time())
        self._submit(records.OperationStarted(plan, window_end))

    def _submit_fleet(self, fleet: FleetHeader) -> None:
        finding = self._finding
        if not (finding.lost_position or self._state.recovery.fleet_id):
            return  # The journal may have to stay readable for hitless 0.2.1.
        previous = self._state.recovery.recovered
        position = finding.lost_position or (previous.position if previous else Position(0, 0))
        if finding.has_quorum:  # Whatever else an unread node knows has had no effect.
            position = max(position, Position(self._recorder.epoch, 0))
        unread_nodes = frozenset((*finding.unread_nodes, *self._state.removed_nodes))
        self._submit(records.FleetRecovered(fleet, position, unread_nodes))

    def _find_reboots(
        self, fleet: FleetHeader
    ) -> dict[str, tuple[records.RebootPending | None, records.RebootPending | None]]:
        reboots = {
            node: platforms.find_reboots(fleet, node, header)
            for node, header in sorted(self._node_headers.items())
        }
        backup, operation = self._state.discarded_operation, fleet.operation
        if backup and operation and backup.newer_release in operation.list_new_releases():
            for node, (_, pending) in reboots.items():
                if not self._node_headers[node].release and not operation.is_finished:
                    reboots[node] = (self._state.earlier_reboots.get(node), pending)
        return reboots

    def _list_rebooting_nodes(
        self,
        transition: Transition,
        operation: OperationHeader,
        survey: Survey,
        hosts: Mapping[str, Host],
    ) -> dict[str, MaintenanceHeader | None]:
        """Return the nodes that were in maintenance for a reboot, each with its progress."""
        nodes: dict[str, MaintenanceHeader | None] = {}
        if operation.is_finished or "commit_contract" in operation.finished_steps:
            return nodes  # Such a cordon is from an outdated journal or a restored cloud.
        for name in filter(transition.new.manifest.requires_reboot, sorted(survey.nodes)):
            header, progress = self._finding.headers.get(name), None
            if header and (own := header.fleet.operation):
                target = (operation.new_release, operation.is_rollback)
                if (own.new_release, own.is_rollback) == target:
                    progress = header.node.maintenance
            if (host := hosts.get(name)) and UPGRADE_OWNER in host.cordons:
                # Progress implies a finished drain, and may be that of an earlier maintenance.
                nodes[name] = None if host.guests or host.incoming else progress
            elif progress and not host:
                nodes[name] = progress
        return nodes

    def _find_transition(self, operation: OperationHeader) -> Transition:
        """Take the bundles by their digests, since a file or an upload may reuse their names."""

        def find_bundle(release: str) -> Bundle:
            known = self._finding.fleet.releases.get(release)
            return self._bundles.find_bundle(release, known.digest or None if known else None)

        new = find_bundle(operation.new_release)
        source = operation.old_release or new.manifest.upgrades_from[0]
        old = build_local_bundle(source) if is_hitless_release(source) else find_bundle(source)
        return Transition("upgrade", old, new, tuple(map(find_bundle, operation.replaced_releases)))


def _convert_progress(node: str, progress: MaintenanceHeader) -> records.MaintenanceRecovered:
    succeeded = tuple((cast(records.NodeAction, a.action), a.release) for a in progress.succeeded)
    pending = None
    if item := progress.pending:
        action = cast(records.NodeAction, item.action)
        pending = records.ActionStarted(node, action, item.step_id, item.release, item.boot_id)
    return records.MaintenanceRecovered(node, succeeded, pending)
