"""The operator's commands on single hosts, members and nodes. Each is journaled first."""

import collections
import contextlib
from collections.abc import AsyncIterator, Collection, Mapping

from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, Blocker, Member
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import (
    FAILURE_OWNER,
    OPERATOR_OWNER,
)
from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.model.selectors import check_label, check_selector, parse_selector
from hitless.orchestrator.model.status import HostState, HostStatus
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.command_guards import Observed, require_no_later_opposite
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.gates import check_members
from hitless.orchestrator.runtime.jobs.effects import (
    find_node,
    get_node_status,
)
from hitless.orchestrator.runtime.postponements import require_components
from hitless.orchestrator.runtime.selection import list_labels
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.node_api import NodeStatus
from hitless.rpc.tasks import run_concurrently


class ManualOperations:
    def __init__(self, orchestrator: Orchestrator) -> None:
        self._environment = orchestrator.environment
        self._driver = orchestrator.environment.driver
        self._nodes = orchestrator.environment.nodes
        self._recorder = orchestrator.environment.recorder
        self._jobs = orchestrator.executor.jobs
        self._baselines: dict[str, bytes] = {}  # From before a switch, until a check passes.

    async def list_hosts(self, known_members: list[Member] | None = None) -> list[HostStatus]:
        members = collections.defaultdict(list)
        for member in known_members or await self._driver.list_members():
            members[member.node].append(member)
        has_registry = bool(members)  # With one, a host that lacks members confirms nothing.
        statuses, reboots = [], self._recorder.state.pending_reboots
        hosts = await list_hosts(self._environment)
        labels = await list_labels(self._environment, hosts)
        for name, host in sorted(hosts.items()):
            releases = {member.release for member in members[name]}
            statuses.append(
                HostStatus(
                    name=name,
                    rack=host.rack,
                    pool=host.pool,
                    state=self._get_host_state(name, releases),
                    releases=tuple(sorted(releases)),
                    reachable=all(m.reachable for m in members[name])
                    and (bool(releases) or not has_registry),
                    cordons=host.cordons,
                    guest_count=len(host.guests),
                    memory_mib=host.memory_mib,
                    claimed_mib=host.claimed_mib,
                    pending_reboot=reboots[name].release if name in reboots else "",
                    labels=dict(labels.get(name, {})),
                )
            )
        return statuses

    async def select_hosts(self, selector: str) -> list[HostStatus]:
        """Raises RefusedError if `selector` is invalid or matches no host."""
        hosts = await self.list_hosts()
        try:
            check_selector(selector, {host.name: host.labels for host in hosts}, "host")
        except ValueError as error:
            raise RefusedError(str(error)) from None
        return [host for host in hosts if parse_selector(selector).matches(host.labels)]

    async def label_nodes(
        self, nodes: Collection[str], labels: Mapping[str, str | None], *, actor: str
    ) -> None:
        """A value of None removes that label."""
        try:
            for key, value in labels.items():
                check_label(key, value)
        except ValueError as error:
            raise RefusedError(str(error)) from None
        known_nodes = {node.name for node in await self._driver.list_nodes()}
        if unknown := sorted(set(nodes) - known_nodes):
            raise NotFoundError(f"no node is named {unknown[0]!r}")
        await self._recorder.record(records.LabelsChanged(tuple(nodes), dict(labels)), actor)

    async def cordon_host(self, host: str, *, actor: str, observed: Observed | None = None) -> None:
        await self._record_host_command("host cordon", host, actor, observed)
        async with self._record_refusal("host cordon", host, actor):
            await self._driver.cordon(host, OPERATOR_OWNER)

    async def uncordon_host(
        self, host: str, *, actor: str, observed: Observed | None = None
    ) -> None:
        await self._record_host_command("host uncordon", host, actor, observed)
        async with self._record_refusal("host uncordon", host, actor):
            for owner in (OPERATOR_OWNER, FAILURE_OWNER):
                await self._driver.uncordon(host, owner)

    async def drain_host(self, host: str, *, actor: str, observed: Observed | None = None) -> None:
        """Return once `host` is empty. It stays cordoned, also after a failure."""
        await self._require_host(host)
        require_no_later_opposite(self._recorder.state, "host drain", host, observed)
        await self._jobs.run_request("drain", host, actor=actor)

    async def rebalance_hosts(self, *, actor: str) -> None:
        await self._jobs.run_request("rebalance", "all", actor=actor)

    async def postpone_reboot(self, host: str, *, actor: str, postponed: bool = True) -> None:
        """Have the operation, or else the next upgrade, switch `host` in place.

        Its reboot is then pending. Only a postponement for the next upgrade can be undone.
        """
        await self._require_host(host)
        state = self._recorder.state
        if (operation := state.get_unfinished_operation()) is None:
            if postponed != (host in state.postponed_hosts):
                self._recorder.submit(records.RebootPostponed(host, postponed), actor)
            await self._recorder.commit()
            return
        if not postponed:
            raise RefusedError(
                f"the operation has begun; after its switch, run `hitless host reboot {host}`"
            )
        release, is_undo = operation.newer_release, operation.is_rollback
        if not self._environment.get_bundle(release).manifest.requires_reboot(host):
            raise RefusedError(f"release {release} does not reboot {host}")
        if not is_undo:
            await require_components(self._environment, host, operation.older_release, release)
        reboot, known = (
            records.RebootPending(host, release, is_undo),
            state.pending_reboots.get(host),
        )
        if known is None or replace(known, detail="") != reboot:
            maintenance = state.maintenances.get(host)
            # A rollback may have taken over a maintenance that has not started the undo yet.
            awaits_undo = is_undo and state.platforms.get(host) == "new"
            has_started = maintenance is not None and maintenance.has_actions and not awaits_undo
            if has_started or state.platforms.get(host) == ("old" if is_undo else "new"):
                raise RefusedError(f"the reboot of {host} has started, or is not needed")
            self._recorder.submit(reboot, actor)
        await self._recorder.commit()

    async def reboot_host(self, node: str, *, actor: str) -> None:
        """Return once `node` has no pending reboot."""
        await self._jobs.run_request("reboot", node, actor=actor)

    async def defer_host(
        self, host: str, *, deferred: bool, actor: str, observed: Observed | None = None
    ) -> None:
        """An undo first brings the host up to date, unless the operation will. If that fails, the
        host stays deferred.
        """
        state, command = self._recorder.state, "host defer" if deferred else "host defer --undo"
        await (self._require_host(host) if deferred else find_node(self._environment, host))
        require_no_later_opposite(state, command, host, observed)
        if not deferred:
            await self.update_node(host, actor=actor)
            require_no_later_opposite(state, command, host, observed)
        await self._set_deferred(host, deferred, actor)

    async def update_node(self, node: str, *, actor: str) -> NodeStatus:
        await self._jobs.run_request("update", node, actor=actor)
        status = await self.get_node_status(node)
        _, is_registered = await find_node(self._environment, node)
        if not is_registered:
            detail = "is removed and fenced, and its release has no rejoin command; restart it"
            raise BlockedError(Blocker("member_unreachable", node, detail))
        if self._recorder.state.get_unfinished_operation():
            return status
        floor, releases = (await self._driver.get_version()).floor, set(status.selected.values())
        if releases != {floor}:
            detail = f"runs {sorted(releases)}, which is not known to precede release {floor}"
            raise BlockedError(Blocker("member_version_mismatch", node, detail))
        if blockers := await check_members(self._environment, node):
            raise BlockedError(*blockers)
        return status

    async def remove_host(self, host: str, *, powered_off: bool, actor: str) -> list[str]:
        """Can be repeated for a removed host, to confirm that it is powered off."""
        state, detail = self._recorder.state, f"powered_off={powered_off}"
        if host not in state.removed_nodes | state.requested_removals:
            await find_node(self._environment, host)
        await self._recorder.record(
            records.ManualCommand("host remove requested", host, detail), actor
        )
        async with self._record_refusal("host remove", host, actor):
            guest_ids = await self._driver.remove_host(host, powered_off=powered_off)
        self._recorder.submit(records.ManualCommand("host remove", host, detail), actor)
        await self._set_deferred(host, False, actor)
        return guest_ids

    async def remove_member(self, node: str, component: str, *, actor: str) -> None:
        members = await self._driver.list_members()
        if all((member.node, member.component) != (node, component) for member in members):
            raise NotFoundError(f"no member {node}/{component} is registered")
        record = records.ManualCommand("member remove", f"{node}/{component}")
        await self._recorder.record(record, actor)
        async with self._record_refusal(record.command, record.subject, actor):
            await self._driver.remove_member(node, component)

    async def get_node_status(self, node: str) -> NodeStatus:
        await find_node(self._environment, node)
        return await get_node_status(self._environment, node)

    async def stage_node(self, node: str, release: str, *, actor: str) -> NodeStatus:
        bundle = self._environment.get_bundle(release)
        await self.get_node_status(node)
        await self._recorder.record(records.ManualCommand("node stage", node, release), actor)
        await call_with_retry(lambda: self._nodes.stage(node, bundle), node)
        return await self.get_node_status(node)

    async def switch_node(self, node: str, release: str, *, actor: str) -> NodeStatus:
        manifest = self._environment.get_bundle(release).manifest
        floor = (await self._driver.get_version()).floor
        if floor != release and floor not in manifest.upgrades_from:
            raise RefusedError(f"release {release} cannot run in a cloud whose floor is {floor}")
        if release not in (await self.get_node_status(node)).staged:
            raise RefusedError(f"release {release} is not staged; run `hitless node stage` first")
        if floor != release:
            await require_components(self._environment, node, floor, release)
        if node not in self._baselines:
            self._baselines[node] = await self._driver.record_baseline(node)
        await self._jobs.run_request("switch", node, release, actor=actor)
        return await self.get_node_status(node)

    async def check_node(self, node: str) -> list[Blocker]:
        await find_node(self._environment, node)
        baseline = self._baselines.get(node) or await self._driver.record_baseline(node)
        node_blockers, cloud_blockers = await run_concurrently(
            self._driver.check_node(node, baseline), self._driver.check_cloud()
        )
        if not node_blockers:
            self._baselines.pop(node, None)
        return node_blockers + cloud_blockers

    @contextlib.asynccontextmanager
    async def _record_refusal(self, command: str, subject: str, actor: str) -> AsyncIterator[None]:
        try:
            yield
        except BlockedError as error:
            record = records.ManualCommand(f"{command} refused", subject, str(error))
            await self._recorder.record(record, actor)
            raise

    async def _set_deferred(self, host: str, deferred: bool, actor: str) -> None:
        state = self._recorder.state  # An operator's deferral replaces the budget's.
        if deferred != (host in state.deferred_hosts) or host in state.lost_hosts:
            self._recorder.submit(records.HostDeferred(host, deferred), actor)
        await self._recorder.commit()

    def _get_host_state(self, host: str, releases: set[str]) -> HostState:
        state = self._recorder.state
        if host in state.deferred_hosts:
            return "deferred"
        if host in state.maintenances:
            return "in_maintenance"
        if (operation := state.get_unfinished_operation()) is None:
            return "idle"
        if is_hitless_release(operation.newer_release):  # Members report the cloud's release.
            return "completed" if host in operation.completed_hosts else "pending"
        return "completed" if releases == {operation.plan.target_release} else "pending"

    async def _require_host(self, host: str) -> None:
        if await self._driver.get_host(host) is None:
            roles = [node.role for node in await self._driver.list_nodes() if node.name == host]
            cause = f"; that node has the role {roles[0]}, which runs no guests" if roles else ""
            raise NotFoundError(f"no host is named {host!r}{cause}")

    async def _record_host_command(
        self, command: str, host: str, actor: str, observed: Observed | None
    ) -> None:
        await self._require_host(host)
        require_no_later_opposite(self._recorder.state, command, host, observed)
        await self._recorder.record(records.ManualCommand(command, host), actor)
