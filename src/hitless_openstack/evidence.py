"""Canary evidence: new connections to a server on each observed host, and repeated boots.

Established connections survive most faults of OVN, so only new ones are evidence. Every probe also
depends on the control plane, whose replicas share the work. So the results of all hosts count for
the node without guests that has changed last. No soak ends before a canary has been probed.
"""

import asyncio
import collections
import itertools
import logging
import time
from collections.abc import Mapping, Sequence

from hitless.orchestrator.driver import BlockedError, Blocker, Metric, Node, Sample
from hitless.placement.model import Host
from hitless.rpc.tasks import TaskSet
from hitless_openstack.canary_servers import (
    CanaryError,
    CanaryServer,
    CanaryServers,
    NoValidHostError,
)
from hitless_openstack.config import COMPUTE_ROLE
from hitless_openstack.migration_check import MigrationCheck
from hitless_openstack.nova import Nova

CONNECTIONS_METRIC = "canary.failed_connections"
BOOTS_METRIC = "canary.failed_boots"
# Never a failure. It has a sample while a canary is probed, also on nodes that changed earlier.
COVERAGE_METRIC = "canary.running_server"
_MIN_CONNECTION_COUNT = 50  # To one canary, before it counts as probed.
_CONNECTION_INTERVAL_S = 0.2
_HOST_CHECK_INTERVAL_S = 5.0
_BOOT_INTERVAL_S = 5.0
_log = logging.getLogger(__name__)


def build_metrics(roles: tuple[str, ...], boot_timeout_s: float) -> list[Metric]:
    return [
        Metric(CONNECTIONS_METRIC, "ratio", roles, min_effect=0.1, reason="guest_probe_failed"),
        Metric(BOOTS_METRIC, "event", roles, reason="guest_probe_failed"),
        Metric(COVERAGE_METRIC, "event", roles, is_required=True, start_timeout_s=boot_timeout_s),
    ]


class Evidence:
    def __init__(self, nova: Nova, servers: CanaryServers) -> None:
        self.last_changed_node: str | None = None  # Unknown to a new leader.
        self._nova = nova
        self._servers = servers
        self._tasks = TaskSet()
        self._probes: dict[str, asyncio.Task[None]] = {}  # By host.
        self._boot_loop: asyncio.Task[None] | None = None
        self._removal_count = 0
        # Whether each trial failed, by host and metric.
        self._trials: dict[tuple[str, str], list[bool]] = collections.defaultdict(list)

    def collect_samples(self, nodes: Sequence[Node], default_hosts: Sequence[str]) -> list[Sample]:
        """`default_hosts` are probed if `nodes` has no host."""
        hosts = {node.name for node in nodes if node.role == COMPUTE_ROLE} or set(default_hosts)
        for host in self._probes.keys() - hosts:
            self._probes.pop(host).cancel()
        for host in hosts - self._probes.keys():
            self._probes[host] = self._tasks.spawn_isolated(self._keep_server(host))
        self._boot_loop = self._boot_loop or self._tasks.spawn_isolated(self._repeat_boots())
        trials, self._trials = self._trials, collections.defaultdict(list)
        samples = []
        metrics = (CONNECTIONS_METRIC, BOOTS_METRIC, COVERAGE_METRIC)
        for node, metric in itertools.product(nodes, metrics):
            is_shared = node.role != COMPUTE_ROLE and (
                metric == COVERAGE_METRIC or self.last_changed_node in (None, node.name)
            )
            sources = hosts if is_shared else [node.name]
            if failures := [item for host in sources for item in trials[host, metric]]:
                samples.append(Sample(node.name, metric, len(failures), sum(failures)))
        return samples

    async def check_migration(
        self, host: str, peers: Sequence[str], hosts: Mapping[str, Host]
    ) -> list[Blocker] | None:
        """Return None if `remove_probes` may have deleted the server meanwhile."""
        removal_count, check = self._removal_count, MigrationCheck(self._nova, self._servers)
        try:
            blockers = await check.check_host(host, peers, hosts)
        except BlockedError as error:
            blockers = list(error.blockers)
        return blockers if removal_count == self._removal_count else None

    async def cancel_probes(self) -> None:
        await self._tasks.cancel()
        self._probes.clear()
        self._trials.clear()
        self._boot_loop = None

    async def remove_probes(self) -> None:
        self._removal_count += 1
        await self.cancel_probes()
        await self._servers.delete_all()

    async def _keep_server(self, host: str) -> None:
        while True:
            await self._run_server(host, is_kept=True)
            await asyncio.sleep(_BOOT_INTERVAL_S)

    async def _repeat_boots(self) -> None:
        for index in itertools.count():
            await asyncio.sleep(_BOOT_INTERVAL_S)
            changed = [host for host in self._probes if host == self.last_changed_node]
            if hosts := changed or sorted(self._probes):
                await self._run_server(hosts[index % len(hosts)], is_kept=False)

    async def _run_server(self, host: str, *, is_kept: bool) -> None:
        try:
            services = await self._nova.list_compute_services(host)
            if not any((item.status, item.state) == ("enabled", "up") for item in services):
                return
            async with self._servers.run_server(host) as server:
                self._trials[host, BOOTS_METRIC].append(False)
                if is_kept:
                    await self._open_connections(host, server)
        except (CanaryError, BlockedError, ConnectionError) as error:
            _log.warning("the canary on %s failed: %s", host, error)
            if not isinstance(error, NoValidHostError):
                self._trials[host, BOOTS_METRIC].append(True)

    async def _open_connections(self, host: str, server: CanaryServer) -> None:
        """Return once a drain has moved `server`."""
        connection_count = 0
        while (current := await self._nova.find_server(server.id)) and current.host == host:
            deadline = time.monotonic() + _HOST_CHECK_INTERVAL_S
            while time.monotonic() < deadline:
                has_failed = not await self._servers.open_connection(server)
                self._trials[host, CONNECTIONS_METRIC].append(has_failed)
                connection_count += 1
                if connection_count >= _MIN_CONNECTION_COUNT:
                    self._trials[host, COVERAGE_METRIC].append(False)
                await asyncio.sleep(_CONNECTION_INTERVAL_S)
