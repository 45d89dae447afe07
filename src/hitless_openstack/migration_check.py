"""Migrates a canary server to a changed host and back, before a tenant's server has to."""

import asyncio
from collections.abc import Mapping, Sequence

from hitless.orchestrator.driver import Blocker
from hitless.placement.model import Host
from hitless_openstack.canary_servers import (
    NO_VALID_HOST_MESSAGE,
    CanaryError,
    CanaryServer,
    CanaryServers,
    NoValidHostError,
)
from hitless_openstack.nova import Nova, Server

_METRIC_NAME = "canary.migration"
_ATTEMPT_COUNT = 2  # An abort leaves the guest intact, and a busy machine can cause one.
_MAX_SOURCE_COUNT = 3  # A peer may be too full for the server.
_POLL_INTERVAL_S = 1.0


class _NoEvidenceError(Exception):
    """The probe could not start."""


class MigrationCheck:
    def __init__(self, nova: Nova, servers: CanaryServers) -> None:
        self._nova = nova
        self._servers = servers

    async def check_host(
        self, host: str, candidates: Sequence[str], hosts: Mapping[str, Host]
    ) -> list[Blocker]:
        """A failure implicates `host` only if a server can migrate between two other hosts."""
        pool = hosts[host].pool if host in hosts else None
        members = {name for name, item in hosts.items() if item.pool == pool and name != host}
        if members.isdisjoint(candidates):
            return []  # No drain sends a server to `host`.
        subject = f"{host}/{_METRIC_NAME}"
        # Early drains may have cordoned all candidates, so the pool's other hosts follow them.
        names = dict.fromkeys((*candidates, *sorted(members)))
        peers = [name for name in names if name in members and not hosts[name].cordons]
        try:
            if not (failure := await self._find_failure(peers, host)):
                return []
            if len(peers) > 1 and (other := await self._find_failure(peers[1:], peers[0])):
                raise _NoEvidenceError(f"other hosts fail too: {other}")
        except _NoEvidenceError as error:
            detail = f"migration is untested: {error}; `hitless set --soak 0s` skips all soaks"
            return [Blocker("precondition_failed", subject, detail)]
        return [Blocker("guest_probe_failed", subject, failure)]

    async def _find_failure(self, sources: Sequence[str], destination: str) -> str:
        """Return what went wrong on a round trip from one of `sources`, or ""."""
        cause = "every other host of its pool is cordoned or down"
        for source in sources[:_MAX_SOURCE_COUNT]:
            try:
                async with self._servers.run_server(source) as server:
                    failure = await self._migrate_server(server, source, destination)
                    if not failure and await self._can_migrate(destination, source):
                        failure = await self._migrate_server(server, destination, source)
                    return failure
            except CanaryError as error:
                cause = f"no canary server runs on {source}: {error}"
                if not isinstance(error, NoValidHostError):
                    break
        raise _NoEvidenceError(cause)

    async def _can_migrate(self, source: str, destination: str) -> bool:
        """Nova's conductor refuses a destination with an older QEMU."""
        hypervisors = await self._nova.list_hypervisors()
        versions = {item.service.host: item.hypervisor_version for item in hypervisors}
        return versions.get(destination, 0) >= versions.get(source, 0)

    async def _migrate_server(self, canary: CanaryServer, source: str, destination: str) -> str:
        """Return the failure, or ""."""
        prefix = f"the migration of a canary server from {source} to {destination}"
        try:
            for _ in range(_ATTEMPT_COUNT):
                async with self._servers.limit_duration("migration"):
                    await self._nova.migrate_server(await self._load_server(canary), destination)
                    server = await self._wait_for_cleanup(canary)
                if (server.status, server.host) == ("ACTIVE", destination):
                    await self._servers.wait_for_connection(canary)
                    return ""
                cause = await self._nova.describe_failed_migration(server)
                if NO_VALID_HOST_MESSAGE in cause:
                    raise _NoEvidenceError(f"Nova's scheduler refuses {destination}: {cause}")
                if server.status != "ACTIVE":
                    break
        except CanaryError as error:
            cause = str(error)
        return f"{prefix} has failed: {cause}"

    async def _wait_for_cleanup(self, canary: CanaryServer) -> Server:
        """A migration holds the source's allocation until its last step, also after an abort."""
        while True:
            server = await self._load_server(canary)
            if server.status == "ERROR":
                return server
            if server.task_state is None:
                records = await self._nova.list_migrations(instance_uuid=canary.id)
                documents = [await self._nova.get_allocations(item.uuid) for item in records]
                if not any(document["allocations"] for document in documents):
                    return server
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _load_server(self, canary: CanaryServer) -> Server:
        if (server := await self._nova.find_server(canary.id)) is None or server.is_deleted:
            raise _NoEvidenceError(f"the canary server {canary.id} was deleted")
        return server
