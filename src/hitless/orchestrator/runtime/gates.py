"""The checks that a node must pass after a change. Missing evidence is a failure."""

import asyncio
from collections.abc import Callable, Collection, Coroutine, Iterable, Sequence
from typing import Any

from hitless.orchestrator.control.node.effects import CheckName, RunGate
from hitless.orchestrator.control.node.gate import (
    MIXED_RELEASES_DETAIL,
    SWITCH_GATE_TIMEOUT_S,
    names_other_node,
)
from hitless.orchestrator.driver import BlockedError, Blocker, Member
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.hooks import HookKind
from hitless.orchestrator.model.state import Maintenance
from hitless.orchestrator.planning.survey import is_on_release
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.manifest import Manifest
from hitless.rpc.tasks import run_concurrently

_RECONNECT_TIMEOUT_S = 10.0  # After an outage of the cloud's database.
_EXIT_POLL_INTERVAL_S = 0.25
Check = Callable[[], Coroutine[Any, Any, list[Blocker]]]


def describe_unreachable(members: Iterable[Member]) -> list[Blocker]:
    return [
        Blocker(
            "member_unreachable",
            f"{member.node}/{member.component}",
            # In a self-upgrade, `release` stands for the node agent's and not for this member's.
            "is registered, and sends no heartbeat"
            if is_hitless_release(member.release)
            else f"registered with release {member.release}, and sends no heartbeat",
        )
        for member in members
        if not member.reachable
    ]


def is_known_failure(
    blocker: Blocker, known_blockers: Collection[Blocker], accepted_blockers: Collection[Blocker]
) -> bool:
    """Whether `blocker` predates the node's rollback.

    A check that fails with another detail is a new failure. Details can vary by themselves, so they
    are not compared once the operator has resumed after such a failure of that component.
    """

    def get_kind(item: Blocker) -> tuple[str, str]:
        return item.reason, item.subject.partition("/")[2]

    return blocker in known_blockers or (
        any((k.reason, k.subject) == (blocker.reason, blocker.subject) for k in known_blockers)
        and get_kind(blocker) in map(get_kind, accepted_blockers)
    )


async def renew_baseline(environment: Environment, node: str) -> None:
    """Call it for a drained host, whose reboot would otherwise be blamed for earlier exits.

    If the drain has harmed the guests, the baseline stays, and the gate reports them.
    """
    driver, recorder = environment.driver, environment.recorder
    baseline = recorder.state.maintenances[node].baseline
    checks = [lambda: driver.check_node(node, baseline)]
    if baseline and not await run_gate(environment, node, checks, timeout_s=0):
        renewed = await call_with_retry(lambda: driver.record_baseline(node), node)
        if renewed != baseline:
            recorder.submit(records.BaselineRecorded(node, renewed))


async def wait_for_exits(environment: Environment, node: str, timeout_s: float) -> None:
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while loop.time() < deadline:
        status = await call_with_retry(lambda: environment.nodes.get_status(node), node)
        if all(process.phase != "stopping" for process in status.processes):
            break
        await asyncio.sleep(_EXIT_POLL_INTERVAL_S)


async def check_versions(
    environment: Environment, node: str, manifest: Manifest, excluded: Collection[str] = ()
) -> list[Blocker]:
    status = await environment.nodes.get_status(node)
    serving = {
        process.component
        for process in status.processes
        if (process.phase, process.release) == ("serving", manifest.release)
    }
    blockers = [
        Blocker("step_failed", f"{node}/{item.name}", f"release {manifest.release} is not serving")
        for item in manifest.get_components(status.role)
        if item.name not in serving and item.name not in excluded
    ]
    if not blockers and not is_on_release(status, manifest, excluded):
        processes = [f"{p.component} {p.release} ({p.phase})" for p in status.processes]
        detail = (
            f"{MIXED_RELEASES_DETAIL} {manifest.release}: it has selected {status.selected},"
            f" and runs {', '.join(processes)}"
        )
        blockers.append(Blocker("step_failed", node, detail))
    return blockers


async def check_serving(
    environment: Environment, node: str, components: Collection[str]
) -> list[Blocker]:
    """Require a serving process, of any release, for those `components` that the node has."""
    status = await environment.nodes.get_status(node)
    serving = {process.component for process in status.processes if process.phase == "serving"}
    return [
        Blocker("step_failed", f"{node}/{name}", "is not serving")
        for name in components
        if name in status.selected and name not in serving
    ]


async def check_members(environment: Environment, node: str) -> list[Blocker]:
    members = await environment.driver.list_members(unreachable_only=True)
    return describe_unreachable(member for member in members if member.node == node)


async def run_gate(
    environment: Environment,
    node: str,
    checks: Sequence[Check],
    timeout_s: float = SWITCH_GATE_TIMEOUT_S,
    known_blockers: Collection[Blocker] = (),
) -> list[Blocker]:
    """Repeat `checks` until all pass together; return the blockers left after `timeout_s`."""
    loop = asyncio.get_running_loop()
    operation = environment.recorder.state.operation
    accepted_blockers = operation.accepted_blockers if operation else ()
    lost_hosts = environment.recorder.state.lost_hosts  # A guest of `node` may have moved to one.
    deadline = loop.time() + timeout_s
    interval_s = 0.02

    async def run_check(check: Check) -> list[Blocker]:
        try:
            return await check()
        except BlockedError as error:
            return list(error.blockers)

    async def run_checks() -> list[Blocker]:
        nonlocal deadline
        try:
            results = await run_concurrently(*(run_check(check) for check in checks))
            blockers = [
                item
                for result in results
                for item in result
                if not is_known_failure(item, known_blockers, accepted_blockers)
                and not (names_other_node(item, node) and get_subject_node(item) in lost_hosts)
            ]
            if blockers:
                await environment.driver.get_version()  # A failure in an outage is not the node's.
            return blockers
        except ConnectionError:
            deadline = max(deadline, loop.time() + _RECONNECT_TIMEOUT_S)
            raise

    while (blockers := await call_with_retry(run_checks, node)) and loop.time() < deadline:
        await asyncio.sleep(interval_s)
        interval_s = min(interval_s * 2, 0.5)
    return blockers


async def run_node_gate(
    environment: Environment,
    maintenance: Maintenance,
    gate: RunGate,
    manifest: Manifest,
    excluded: Collection[str],
) -> tuple[Blocker, ...]:
    driver, node = environment.driver, maintenance.start.node
    functions: dict[CheckName, Check] = {
        "versions": lambda: check_versions(environment, node, manifest, excluded),
        "node": lambda: driver.check_node(node, maintenance.baseline),
        "hook": lambda: environment.run_hooks("check_host", node, manifest.release),
        "cloud": environment.check_cloud,
        "members": lambda: check_members(environment, node),
        "serving": lambda: check_serving(environment, node, excluded),
        "registered": lambda: _check_registered(environment, node),
    }
    checks = [functions[name] for name in gate.checks]
    return tuple(await run_gate(environment, node, checks, gate.timeout_s, gate.known_blockers))


async def _check_registered(environment: Environment, node: str) -> list[Blocker]:
    if any(item.name == node for item in await environment.driver.list_nodes()):
        return []
    return [Blocker("step_failed", node, "none of its processes has registered")]


async def run_hooks_of_running_releases(
    environment: Environment, kind: HookKind, node: str
) -> list[Blocker]:
    """A restored journal does not know the release that a lost maintenance had as its target."""
    if environment.hooks is None:
        return []
    status = await call_with_retry(lambda: environment.nodes.get_status(node), node)
    releases = sorted(set(status.selected.values()))
    return [item for name in releases for item in await environment.run_hooks(kind, node, name)]


async def check_unknown_host(environment: Environment, node: str) -> tuple[Blocker, ...]:
    """The gate of a host whose baseline and actions a restore of the journal has lost."""
    driver = environment.driver

    async def check_node() -> list[Blocker]:
        return await driver.check_node(node, await driver.record_baseline(node))

    checks = [
        lambda: check_members(environment, node),
        check_node,
        lambda: run_hooks_of_running_releases(environment, "check_host", node),
    ]
    try:
        return tuple(await run_gate(environment, node, checks))
    except BlockedError as error:
        return error.blockers
