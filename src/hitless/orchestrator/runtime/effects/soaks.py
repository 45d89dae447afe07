"""Collects the evidence of a soak from the nodes that the operation has completed."""

import asyncio
import collections
import math
from collections.abc import Callable, Collection, Mapping
from typing import NoReturn

from hitless.orchestrator.control.actions import NodeCheck
from hitless.orchestrator.control.failure_budget import is_canary
from hitless.orchestrator.control.node.gate import names_other_node
from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.parts import list_excluded_components
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.waits import Wait
from hitless.orchestrator.planning.survey import has_selected
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.runtime.effects.evidence import EvidenceCollector
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.protocol.installation import is_hitless_release

_GUEST_POLL_INTERVAL_S = 0.5
_MAX_RECHECK_COUNT = 64
_MAX_QUICK_RECHECK_COUNT = 16  # Without soaks, the checks compete with the handoffs.
_CONFIRMATION_DELAY_S = 10.0
_REASONS_WITHOUT_HARM = ("member_unreachable", "api_unhealthy")
_EXCLUSION_REASONS = ("not_selected", "rolled_back")


async def wait_for_guest(environment: Environment, operation: Operation, timeout_s: float) -> bool:
    async def has_running_guest() -> bool:
        for name in sorted(operation.completed_hosts):
            host = await environment.driver.get_host(name)
            if host and any(guest.running for guest in host.guests):
                return True
        return False

    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while not await call_with_retry(has_running_guest):
        if loop.time() >= deadline:
            return False
        await asyncio.sleep(_GUEST_POLL_INTERVAL_S)
    return True


async def record_wave_baselines(environment: Environment, operation: Operation) -> None:
    driver = environment.driver

    async def record_baseline(node: str) -> None:
        if await call_with_retry(lambda: driver.get_host(node)):
            baseline = await call_with_retry(lambda: driver.record_baseline(node), node)
            environment.recorder.submit(records.BaselineRecorded(node, baseline))

    missing = [n for n in _list_hosts(environment, operation) if n not in operation.baselines]
    if blockers := flatten_blockers((await map_concurrently(record_baseline, missing))[1]):
        raise BlockedError(*blockers)


class SoakChecks:
    """Repeats the gates of changed nodes at the end of a soak. Raises BlockedError."""

    def __init__(
        self,
        environment: Environment,
        operation: Operation,
        evidence: EvidenceCollector,
        report_failure: Callable[[Failure], None],
    ) -> None:
        self._environment = environment
        self._driver = environment.driver
        self._operation = operation
        self._evidence = evidence
        self._report_failure = report_failure

    async def check_wave(self) -> NodeCheck:
        operation = self._operation
        hosts = [n for n in _list_hosts(self._environment, operation) if n in operation.baselines]
        return await self._check_hosts(f"wave:{operation.wave_index + 1}", hosts)

    async def recheck_hosts(self) -> NodeCheck:
        """Check hosts of all ages, from the first that has changed."""
        available = set(_list_hosts(self._environment, self._operation))
        hosts = [node for node in self._operation.soaks.changes if node in available]
        max_count = _MAX_RECHECK_COUNT if self._operation.is_analyzed else _MAX_QUICK_RECHECK_COUNT
        return await self._check_hosts("ramp", hosts[:: math.ceil(len(hosts) / max_count) or 1])

    async def _check_hosts(self, soak: str, hosts: list[str]) -> NodeCheck:
        operation = self._operation
        if operation.rules.tolerates_source_failures:
            # No release is left to restore, so a resume accepts the hosts as they are.
            hosts = [node for node in hosts if node in operation.known_blockers]
        return await self._check_nodes(soak, hosts, dict(operation.baselines))

    async def check_step(self, step: str) -> NodeCheck:
        """After a role's canaries, check those; after a change of all nodes, each changed one."""
        deferred_hosts = self._environment.recorder.state.deferred_hosts
        nodes = [
            node
            for node, change in self._operation.soaks.changes.items()
            if node not in deferred_hosts and step in (f"role:{change.role}", "activate")
        ]
        return await self._check_nodes(step, nodes, {})

    async def check_patch_migration(self, part: str) -> bool:
        """Return False if the driver has no result yet. A failure restores no host."""
        state, hosts = self._environment.recorder.state, await list_hosts(self._environment)
        changed = set(self._operation.soaks.list_changed_nodes(part))
        excluded = state.deferred_hosts | self._operation.rolled_back_hosts
        names = [name for name, item in hosts.items() if not (item.cordons or name in excluded)]
        patched = sorted(changed.intersection(names))
        if not patched or len(names) < 2:
            return True  # No tenant's guest can migrate to a patched host either.
        pool_sizes = collections.Counter(hosts[name].pool for name in patched)
        host = max(patched, key=lambda name: pool_sizes[hosts[name].pool])
        peers = sorted(set(patched if len(patched) > 1 else names) - {host})
        blockers = await call_with_retry(lambda: self._driver.check_migration(host, peers))
        if blockers:
            raise BlockedError(*blockers)
        return blockers is not None

    async def _select_peers(
        self, host: str, peers: Collection[str], waits: Mapping[str, Wait]
    ) -> set[str]:
        """An operator may have excluded a host for a fault, so soaked hosts take precedence."""
        soaks = self._operation.soaks
        unchanged = set(peers) - soaks.changes.keys()
        excluded = {n for n in unchanged if n in waits and waits[n].reason in _EXCLUSION_REASONS}
        if not excluded:
            return unchanged
        hosts = await list_hosts(self._environment)
        soaked = set(_list_hosts(self._environment, self._operation)) - {host}
        soaked.difference_update(*soaks.canaries.values())
        uncordoned = {name for name, item in hosts.items() if not item.cordons}
        pool = hosts[host].pool if host in hosts else None
        for usable in ({name for name in uncordoned if hosts[name].pool == pool}, uncordoned):
            for names in (unchanged - excluded, soaked, excluded):
                if names & usable:
                    return names
        return unchanged

    async def check_migration(
        self, host: str, peers: Collection[str], waits: Mapping[str, Wait]
    ) -> bool:
        """Return False if the driver has no result yet."""
        soaks = self._operation.soaks
        names = sorted(await self._select_peers(host, peers, waits))
        names.sort(key=lambda name: soaks.get_class(name) != soaks.get_class(host))
        if not names:
            return True
        blockers = await call_with_retry(lambda: self._driver.check_migration(host, names))
        if blockers and host in self._operation.rolled_back_hosts:
            return False  # Its restore has cordoned it, or changed its release.
        if any(item.reason == "guest_probe_failed" for item in blockers or ()):
            # An unreachable canary proves nothing about the release.
            await call_with_retry(lambda: self._environment.nodes.get_status(host), host)
            if change := soaks.changes.get(host):
                await self._report_failures(f"role:{change.role}", {host: tuple(blockers or ())})
            return False
        if blockers:
            raise BlockedError(*blockers)
        return blockers is not None

    async def _check_nodes(
        self, soak: str, nodes: list[str], baselines: Mapping[str, bytes]
    ) -> NodeCheck:
        """A node without an entry in `baselines` is checked as it is now."""
        if not nodes:
            return ()
        registered = await self._list_registered_names()
        results, failures = await map_concurrently(
            lambda node: self._check_node(node, baselines.get(node)),
            [node for node in nodes if node in registered],
        )
        if failures:  # A node may have been removed, or entered maintenance, meanwhile.
            registered = await self._list_registered_names()
            registered -= self._environment.recorder.state.maintenances.keys()
            failures = {node: items for node, items in failures.items() if node in registered}
        if failures:
            await self._report_failures(soak, failures)
        return tuple(node for node, has_target in results.items() if not has_target)

    def _needs_confirmation(self, node: str, blockers: Collection[Blocker]) -> bool:
        """Among hundreds of hosts one stalls by chance, so lost probes count if they recur once."""
        operation = self._operation
        return (
            operation.wave_index > 0
            and node in operation.completed_hosts
            and all(item.reason == "guest_probe_failed" for item in blockers)
            and not is_canary(self._environment.recorder.state, operation, node, ())
        )

    async def _list_registered_names(self) -> set[str]:
        return {node.name for node in await call_with_retry(self._driver.list_nodes)}

    async def _check_node(self, node: str, baseline: bytes | None) -> bool:
        """Return False if the node no longer runs the target."""
        environment, operation, driver = self._environment, self._operation, self._driver
        transition = environment.get_transition(operation.plan)
        target, change = transition.target.manifest, operation.soaks.changes.get(node)
        if change is None:  # Harm has restored it meanwhile.
            return False
        status = await call_with_retry(lambda: environment.nodes.get_status(node), node)
        if not has_selected(status, target, list_excluded_components(transition, change.role)):
            return False
        if baseline is None:
            baseline = await call_with_retry(lambda: driver.record_baseline(node), node)
        checks: list[gates.Check] = [lambda: driver.check_node(node, baseline)]
        if change.runs_guests:
            checks.append(lambda: environment.run_hooks("check_host", node, target.release))
        is_tolerant = operation.rules.tolerates_source_failures
        known = operation.known_blockers.get(node, ()) if is_tolerant else ()
        blockers = await gates.run_gate(environment, node, checks, known_blockers=known)
        if blockers and self._needs_confirmation(node, blockers):
            await asyncio.sleep(_CONFIRMATION_DELAY_S)
            blockers = await gates.run_gate(environment, node, checks, known_blockers=known)
        if blockers:
            raise BlockedError(*blockers)
        return True

    async def _report_failures(
        self, soak: str, failures: dict[str, tuple[Blocker, ...]]
    ) -> NoReturn:
        blockers = flatten_blockers(failures)
        # Missing evidence proves nothing about the release.
        outages = [item for item in blockers if item.reason in _REASONS_WITHOUT_HARM]
        operation = self._operation
        if not (outages or operation.is_rollback or is_hitless_release(operation.newer_release)):
            nodes = [
                node
                for node, items in failures.items()
                if not all(names_other_node(item, node) for item in items)
            ]
            self._evidence.record_regression(soak, tuple(blockers), nodes)
        self._report_failure(Failure(tuple(outages or blockers)))
        await call_with_retry(lambda: self._driver.set_preferred(()))
        raise BlockedError(*(outages or blockers))


def _list_hosts(environment: Environment, operation: Operation) -> list[str]:
    return sorted(operation.completed_hosts - environment.recorder.state.deferred_hosts)
