"""The operator's commands on single hosts, members and nodes. Each is journaled first."""

import asyncio
import collections

from hitless.orchestrator import records
from hitless.orchestrator.calls import call_with_retry, run_concurrently
from hitless.orchestrator.context import DrainSupport
from hitless.orchestrator.core import Orchestrator
from hitless.orchestrator.drain_protocol import DrainPlanner
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.environment import NotFoundError, RefusedError
from hitless.orchestrator.status import HostState, HostStatus
from hitless.orchestrator.survey import list_hosts
from hitless.protocol.node_api import NodeStatus

CORDON_OWNER = "operator"
_MAX_DRAIN_ATTEMPT_COUNT = 10


class ManualOperations:
    def __init__(self, orchestrator: Orchestrator) -> None:
        self._orchestrator = orchestrator
        self._environment = orchestrator.environment
        self._driver = orchestrator.environment.driver
        self._nodes = orchestrator.environment.nodes
        self._recorder = orchestrator.environment.recorder
        self._drain_lock = asyncio.Lock()  # Two planners would compete for the same bandwidth.
        self._baselines: dict[str, bytes] = {}  # From before a switch, until a check passes.

    async def list_hosts(self) -> list[HostStatus]:
        members = collections.defaultdict(list)
        for member in await self._driver.list_members():
            members[member.node].append(member)
        statuses = []
        for name, host in sorted((await list_hosts(self._environment)).items()):
            releases = {member.release for member in members[name]}
            statuses.append(
                HostStatus(
                    name=name,
                    rack=host.rack,
                    pool=host.pool,
                    state=self._get_host_state(name, releases),
                    releases=tuple(sorted(releases)),
                    reachable=all(member.reachable for member in members[name]),
                    cordons=host.cordons,
                    guest_count=len(host.guests),
                    memory_mib=host.memory_mib,
                    claimed_mib=host.claimed_mib,
                )
            )
        return statuses

    async def cordon_host(self, host: str, *, actor: str) -> None:
        await self._record_host_command("host cordon", host, actor)
        await self._driver.cordon(host, CORDON_OWNER)

    async def uncordon_host(self, host: str, *, actor: str) -> None:
        await self._record_host_command("host uncordon", host, actor)
        await self._driver.uncordon(host, CORDON_OWNER)

    async def drain_host(self, host: str, *, actor: str) -> None:
        """Return once `host` is empty. It stays cordoned, also after a failure."""
        async with self._drain_lock:
            self._require_no_running_operation(f"drain {host}")
            await self._record_host_command("host drain", host, actor)
            await self._driver.cordon(host, CORDON_OWNER)
            planner = self._environment.create_drain_planner(DrainSupport(self._environment, None))
            following = asyncio.create_task(planner.run())
            try:
                await self._drain(planner, host)
            except BlockedError:
                await call_with_retry(lambda: planner.release(host))
                raise
            finally:
                following.cancel()
                await asyncio.gather(following, return_exceptions=True)

    async def defer_host(self, host: str, *, deferred: bool, actor: str) -> None:
        if deferred:
            await self._require_host(host)
        if deferred != (host in self._recorder.state.deferred_hosts):
            self._recorder.submit(records.HostDeferred(host, deferred), actor)
            self._orchestrator.restart_pass()
        await self._recorder.commit()

    async def remove_host(self, host: str, *, powered_off: bool, actor: str) -> list[str]:
        """Can be repeated for a removed host, to confirm that it is powered off."""
        if host not in self._recorder.state.removed_nodes:
            await self._require_node(host)
        record = records.ManualCommand("host remove", host, f"powered_off={powered_off}")
        await self._recorder.record(record, actor)
        guest_ids = await self._driver.remove_host(host, powered_off=powered_off)
        await self.defer_host(host, deferred=False, actor=actor)
        self._orchestrator.restart_pass()
        return guest_ids

    async def remove_member(self, node: str, component: str, *, actor: str) -> None:
        members = await self._driver.list_members()
        if all((member.node, member.component) != (node, component) for member in members):
            raise NotFoundError(f"no member {node}/{component} is registered")
        record = records.ManualCommand("member remove", f"{node}/{component}")
        await self._recorder.record(record, actor)
        await self._driver.remove_member(node, component)

    async def get_node_status(self, node: str) -> NodeStatus:
        await self._require_node(node)
        return await call_with_retry(lambda: self._nodes.get_status(node), node, node_retry_s=0)

    async def stage_node(self, node: str, release: str, *, actor: str) -> NodeStatus:
        bundle = self._environment.get_bundle(release)
        await self.get_node_status(node)
        await self._recorder.record(records.ManualCommand("node stage", node, release), actor)
        await call_with_retry(lambda: self._nodes.stage(node, bundle), node)
        return await self.get_node_status(node)

    async def switch_node(self, node: str, release: str, *, actor: str) -> NodeStatus:
        self._require_no_running_operation(f"switch {node}")
        manifest = self._environment.get_bundle(release).manifest
        floor = (await self._driver.get_version()).floor
        if floor != release and floor not in manifest.upgrades_from:
            raise RefusedError(f"release {release} cannot run in a cloud whose floor is {floor}")
        if release not in (await self.get_node_status(node)).staged:
            raise RefusedError(f"release {release} is not staged; run `hitless node stage` first")
        if node not in self._baselines:
            self._baselines[node] = await self._driver.record_baseline(node)
        self._recorder.submit(records.ManualCommand("node switch", node, release), actor)
        step_id = (
            f"manual-{int(self._environment.clock.get_time())}-{self._recorder.state.sequence}"
        )
        await self._recorder.commit()
        outcome = await call_with_retry(lambda: self._nodes.switch(node, step_id, release), node)
        if outcome.state != "succeeded":
            detail = f"switch to release {release} {outcome.state}: {outcome.detail}"
            raise BlockedError(Blocker("step_failed", node, detail))
        return await self.get_node_status(node)

    async def check_node(self, node: str) -> list[Blocker]:
        await self._require_node(node)
        baseline = self._baselines.get(node) or await self._driver.record_baseline(node)
        node_blockers, cloud_blockers = await run_concurrently(
            self._driver.check_node(node, baseline), self._driver.check_cloud()
        )
        if not node_blockers:
            self._baselines.pop(node, None)
        return node_blockers + cloud_blockers

    async def _drain(self, planner: DrainPlanner, host: str) -> None:
        for _ in range(_MAX_DRAIN_ATTEMPT_COUNT):
            if await call_with_retry(lambda: planner.drain(host, "all_guests"), host):
                return
            await asyncio.sleep(0.2)
        await call_with_retry(lambda: planner.select_host({host: "all_guests"}, ()))  # Names why.
        raise BlockedError(Blocker("insufficient_capacity", host, "its guests have no destination"))

    def _get_host_state(self, host: str, releases: set[str]) -> HostState:
        state = self._recorder.state
        if host in state.deferred_hosts:
            return "deferred"
        if host in state.maintenances:
            return "in_maintenance"
        if (operation := state.get_unfinished_operation()) is None:
            return "idle"
        return "completed" if releases == {operation.plan.target_release} else "pending"

    def _require_no_running_operation(self, action: str) -> None:
        operation = self._recorder.state.operation
        if operation and operation.state in ("running", "rolling_back"):
            raise RefusedError(
                f"cannot {action} while {operation.state}; run `hitless pause` first"
            )

    async def _require_node(self, node: str) -> None:
        if all(item.name != node for item in await self._driver.list_nodes()):
            raise NotFoundError(f"no node is named {node!r}")

    async def _require_host(self, host: str) -> None:
        if await self._driver.get_host(host) is None:
            raise NotFoundError(f"no host is named {host!r}")

    async def _record_host_command(self, command: str, host: str, actor: str) -> None:
        await self._require_host(host)
        await self._recorder.record(records.ManualCommand(command, host), actor)
