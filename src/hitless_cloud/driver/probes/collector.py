"""Starts a probe session when evidence is first requested, and cleans up after it."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import Sequence

from hitless.database.client import Database
from hitless.orchestrator.driver import Blocker, Sample
from hitless.protocol.node_api import NodeApi, StaleEpochError
from hitless.rpc.tasks import TaskSet
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.probes.context import OpenChange, ProbeContext
from hitless_cloud.driver.probes.guests import DEFAULT_MEMORY_SIZES_MIB
from hitless_cloud.driver.probes.measurements import Measurements
from hitless_cloud.driver.probes.migration import MigrationProber
from hitless_cloud.driver.probes.packets import PacketProber
from hitless_cloud.driver.probes.session import (
    ProbeSession,
    delete_host_guests,
    delete_probe_tenant,
)

_DELETION_WAIT_S = 3.0  # Then the deletion goes on in the background, and delays nothing.
_POLL_INTERVAL_S = 0.05
_OUTAGE_THRESHOLD_S = 2.0
_OUTAGE_RECOVERY_S = 10.0  # Until the probes that began in an outage have timed out.


class ProbeCollector:
    def __init__(
        self,
        config: BuiltinConfig,
        database: Database,
        open_change: OpenChange,
        nodes: NodeApi,
        tls_context: ssl.SSLContext,
    ) -> None:
        self.prober = PacketProber()
        self._config = config
        self._database = database
        self._open_change = open_change
        self._nodes = nodes
        self._tls_context = tls_context
        self._memory_sizes_mib: Sequence[int] = (
            (config.probe_memory_mib,) if config.probe_memory_mib else DEFAULT_MEMORY_SIZES_MIB
        )
        self._session: ProbeSession | None = None
        self._rebooting_nodes: set[str] = set()
        self._recovered_at = 0.0
        self._cleanup = TaskSet()
        self._lock = asyncio.Lock()

    async def collect(self, names: Sequence[str]) -> list[Sample]:
        """Failures in an outage of the database are no node's, and are discarded."""
        started_at = time.monotonic()
        is_prompt = False
        try:
            samples = (await self._select_nodes(names)).take_samples(set(names))
            is_prompt = time.monotonic() - started_at < _OUTAGE_THRESHOLD_S
        finally:
            if not is_prompt:
                self._recovered_at = time.monotonic() + _OUTAGE_RECOVERY_S
        return samples if time.monotonic() > self._recovered_at else []

    async def check_migration(self, host: str, peers: Sequence[str]) -> list[Blocker] | None:
        if (session := self._session) is None:
            return None
        blockers = await MigrationProber(session.context, session.guests).check_host(host, peers)
        return blockers if self._session is session else None  # Its end deletes the probe guest.

    async def _select_nodes(self, names: Sequence[str]) -> Measurements:
        async with self._lock:
            if self._session is None:
                await self._cleanup.cancel()
                context = ProbeContext(self._database, self._open_change, self._nodes, self.prober)
                session = ProbeSession(
                    context, self._tls_context, self._config.api_port, self._memory_sizes_mib
                )
                await session.start()
                self._session = session
            await self._session.select_nodes(names, self._rebooting_nodes)
            return self._session.context.measurements

    async def stop(self) -> None:
        """Deletes in the background, also what an earlier leader has left."""
        async with self._lock:
            await self._cleanup.cancel()
            if (session := self._session) is not None:
                self._session, self._memory_sizes_mib = None, session.guests.memory_sizes_mib
                await session.stop()
            self._cleanup.spawn_isolated(self._clean_up())

    async def _clean_up(self) -> None:
        with contextlib.suppress(StaleEpochError):
            await delete_probe_tenant(self._database, self._open_change)

    async def prepare_reboot(self, node: str) -> None:
        """Stop probing `node` until `resume_node`, and delete its probe guests."""
        async with self._lock:
            self._rebooting_nodes.add(node)
            if self._session is not None:
                await self._session.release_node(node)
        deadline = time.monotonic() + _DELETION_WAIT_S
        while time.monotonic() < deadline:
            if await delete_host_guests(self._database, self._open_change, node):
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    def resume_node(self, node: str) -> None:
        self._rebooting_nodes.discard(node)

    async def close(self) -> None:
        await self._cleanup.cancel()
        if self._session is not None:
            await self._session.stop()
        self.prober.close()
