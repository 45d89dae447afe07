"""Presents hitless's own daemons to the executor as a fleet with one component.

An operation on a release `hitless-VERSION` thus has the plan, journal, gates and rollback of any
other. The cloud's driver still supplies the nodes and the checks, and nothing in the cloud changes.
"""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping
from typing import Any, cast

from msgspec.structs import replace

from hitless.node.self_upgrade.installations import get_running_version
from hitless.node.self_upgrade.replacement import MAX_DURATION_S
from hitless.orchestrator.driver import CloudVersion, Driver, Guarantees, Member, Node
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.runtime.bundles import build_local_bundle
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import (
    COMPONENT,
    HOST_ROLE,
    INFRASTRUCTURE_ROLE,
    LOCAL_DIGEST,
    RELEASE_PREFIX,
    InstallationApi,
    is_hitless_release,
)
from hitless.protocol.node_api import (
    NodeApi,
    NodeRefusedError,
    NodeStatus,
    NodeUnreachableError,
    ProcessStatus,
    StepOutcome,
)
from hitless.protocol.readiness import ReadinessReport, ReadinessRequest

_POLL_INTERVAL_S = 0.1
_AGENT_ERRORS = (NodeUnreachableError, NodeRefusedError, ValueError)


def create_environment(nodes: InstallationApi, cloud: Environment) -> Environment:
    bundles = _Bundles(cloud)
    return dataclasses.replace(
        cloud,
        driver=cast(Driver, _Driver(cloud)),
        nodes=cast(NodeApi, _Nodes(cloud, nodes, bundles)),
        bundles=bundles,
        known_hosts={},
        known_hosts_lock=asyncio.Lock(),
    )


def _get_operation(state: JournalState) -> Operation | None:
    operation = state.get_unfinished_operation()
    return operation if operation and is_hitless_release(operation.newer_release) else None


def _get_older_release(state: JournalState) -> str:
    """Return the release that an operation leaves or returns to; without one, the leader's."""
    if (operation := _get_operation(state)) is None:
        return RELEASE_PREFIX + get_running_version()
    return operation.older_release


def _get_role(cloud: Environment, node: str) -> str:
    return HOST_ROLE if node in cloud.known_hosts else INFRASTRUCTURE_ROLE


def _allow_switch_in_place(host: Host | None) -> Host | None:
    """No hypervisor changes, so no guest has to leave and a migration is no obstacle."""
    if host is None:
        return None
    guests = tuple(replace(guest, handoff=True) for guest in host.guests)
    fields = {name: getattr(host, name) for name in Host.__struct_fields__}  # Also if unlisted.
    return replace(Host(**fields), guests=guests, incoming=())


class _Bundles(Mapping[str, Bundle]):
    """The older release needs no bundle: each node has its installation already."""

    def __init__(self, cloud: Environment) -> None:
        self._cloud = cloud

    def __getitem__(self, release: str) -> Bundle:
        if release == _get_older_release(self._cloud.recorder.state):
            return build_local_bundle(release)
        return self._cloud.bundles[release]

    def __iter__(self) -> Iterator[str]:
        return filter(is_hitless_release, self._cloud.bundles)

    def __len__(self) -> int:
        return sum(1 for _ in self)


class _Driver:
    guarantees = Guarantees(rollback_after_activation=True)

    def __init__(self, cloud: Environment) -> None:
        self._cloud = cloud
        self._state = cloud.recorder.state

    def __getattr__(self, name: str) -> Any:
        return getattr(self._cloud.driver, name)

    async def list_nodes(self) -> list[Node]:
        nodes = await self._cloud.driver.list_nodes()
        await list_hosts(self._cloud)
        return [replace(node, role=_get_role(self._cloud, node.name)) for node in nodes]

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        """A node whose agent does not answer has yet to change, unless the journal knows better."""
        members = await self._cloud.driver.list_members(unreachable_only=unreachable_only)
        operation, older = _get_operation(self._state), _get_older_release(self._state)
        source = operation.plan.source_release if operation else older
        unchanged = self._state.unchanged_nodes
        return [replace(m, release=older if m.node in unchanged else source) for m in members]

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        hosts = await self._cloud.driver.list_hosts(known_revisions)
        return {name: _allow_switch_in_place(host) for name, host in hosts.items()}

    async def get_host(self, name: str) -> Host | None:
        return _allow_switch_in_place(await self._cloud.driver.get_host(name))

    async def get_version(self) -> CloudVersion:
        await self._cloud.driver.get_version()  # A gate tells an outage from a failure by this.
        release = _get_older_release(self._state)
        operation = _get_operation(self._state)
        if operation and "commit_contract" in operation.started_steps:
            release = operation.newer_release
        return CloudVersion(release, release, release)

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        version = await self._cloud.driver.get_version()
        releases = {member.release for member in await self._cloud.driver.list_members()}
        if len(releases := releases | {version.cap, version.contracted}) > 1:
            return [f"the cloud runs the releases {sorted(releases)}; bring it to one first"]
        return []

    async def set_cap(self, release: str) -> None:
        """Only the end of the operation allows newer formats, so nothing is activated earlier."""

    async def commit_contract(self, bundle: Bundle) -> None:
        """The journal's record of this step is the commit."""

    async def cordon(self, node: str, owner: str) -> None:
        """A node's services keep running, and can take new guests."""

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        pass

    async def prepare_switch(self, node: str) -> None:
        pass

    async def finish_switch(self, node: str) -> None:
        pass

    async def set_preferred(self, hosts: Collection[str]) -> None:
        pass


class _Nodes:
    def __init__(self, cloud: Environment, nodes: InstallationApi, bundles: _Bundles) -> None:
        self._cloud = cloud
        self._nodes = nodes
        self._bundles = bundles

    def __getattr__(self, name: str) -> Any:
        return getattr(self._nodes, name)

    async def get_status(self, node: str) -> NodeStatus:
        status = await self._nodes.get_status(node)
        installation = await self._nodes.get_installation(node)
        await self._load_roles()
        staged = {RELEASE_PREFIX + name: digest for name, digest in installation.digests.items()}
        if (older_release := _get_older_release(self._cloud.recorder.state)) in staged:
            staged[older_release] = LOCAL_DIGEST
        selected_version = installation.selected_version or installation.agent_version
        release = RELEASE_PREFIX + selected_version
        # The operator has installed it on this node, which therefore accepts no bundle of it.
        if staged.get(release) == LOCAL_DIGEST and release in self._cloud.bundles:
            staged[release] = self._bundles[release].digest
        processes = tuple(
            ProcessStatus(COMPONENT, RELEASE_PREFIX + item.version, item.name, item.pid, "serving")
            for item in installation.daemons
        )
        return replace(
            status,
            role=_get_role(self._cloud, node),
            staged=staged,
            selected={COMPONENT: release},
            processes=processes,
        )

    async def check_readiness(self, node: str, request: ReadinessRequest) -> ReadinessReport:
        report = await self._nodes.check_readiness(node, replace(request, bundles=()))
        installation = await self._nodes.get_installation(node)
        version = _get_older_release(self._cloud.recorder.state).removeprefix(RELEASE_PREFIX)
        # A restore can reopen a finalized operation, after which the old version was deleted.
        operation = _get_operation(self._cloud.recorder.state)
        selected = RELEASE_PREFIX + (installation.selected_version or installation.agent_version)
        has_target = operation is not None and selected == operation.newer_release
        if installation.daemons and (version in installation.digests or has_target):
            return ReadinessReport(report.problems)  # Staging verifies the signature.
        problem = (
            f"its node agent (version {installation.agent_version}) does not run from the link"
            f" `current`, or cannot return to version {version}; install that version there,"
            " and run its `hitless self replace`"
        )
        return ReadinessReport((*report.problems, problem))

    async def stage(self, node: str, bundle: Bundle) -> None:
        release = bundle.manifest.release
        if (await self.get_status(node)).staged.get(release) == bundle.digest:
            return
        if bundle.digest == LOCAL_DIGEST:
            raise NodeRefusedError(f"{node} has no installation of {release}")
        await self._nodes.stage_installation(node, bundle)

    async def prepare(self, node: str, release: str) -> None:
        pass

    async def discard_successors(self, node: str) -> None:
        pass

    async def switch(
        self, node: str, step_id: str, release: str, excluded: tuple[str, ...] = ()
    ) -> StepOutcome:
        error: Exception = NodeUnreachableError(f"{node} did not receive step {step_id}")
        try:
            await self._nodes.switch_installation(node, step_id, release)
        except _AGENT_ERRORS as cause:  # A repeated call may meet the new node agent.
            error = cause
        if (outcome := await self._wait_for_outcome(node, step_id)).state == "unknown":
            raise error
        return outcome

    async def observe(self, node: str, step_id: str) -> StepOutcome:
        async def observe_step() -> StepOutcome:
            await self.get_status(node)  # Must work before `observe` confirms the step.
            return await self._nodes.observe(node, step_id)

        return await _retry_until_restored(observe_step)

    async def cancel(self, node: str, step_id: str) -> StepOutcome:
        await _retry_until_restored(lambda: self._nodes.cancel(node, step_id))
        return await self._wait_for_outcome(node, step_id)

    async def _load_roles(self) -> None:
        if not self._cloud.known_hosts:
            await list_hosts(self._cloud)

    async def _wait_for_outcome(self, node: str, step_id: str) -> StepOutcome:
        while (outcome := await self.observe(node, step_id)).state == "running":
            await asyncio.sleep(_POLL_INTERVAL_S)
        return outcome


async def _retry_until_restored(call: Callable[[], Awaitable[StepOutcome]]) -> StepOutcome:
    """A defective node agent may fail in any way, until its node has restored the old one."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + MAX_DURATION_S
    while True:
        try:
            return await call()
        except _AGENT_ERRORS:
            if loop.time() > deadline:
                raise
        await asyncio.sleep(_POLL_INTERVAL_S)
