"""The resource provider of each compute host, and the consumers that hold allocations on it."""

import asyncio
import dataclasses
from collections.abc import Mapping, Set
from http import HTTPStatus

from hitless_openstack.client import RequestRefusedError
from hitless_openstack.nova import Nova


@dataclasses.dataclass(frozen=True)
class Provider:
    generation: int
    memory_mib: int
    consumer_ids: frozenset[str]


class Providers:
    def __init__(self, nova: Nova) -> None:
        self._nova = nova
        self._ids: dict[str, str] = {}  # By host.
        self._cached: dict[str, Provider] = {}  # By provider ID.

    async def get_id(self, host: str) -> str:
        if host not in self._ids:
            self._ids = {item.service.host: item.id for item in await self._nova.list_hypervisors()}
        if host not in self._ids:
            raise ConnectionError(f"Nova lists no hypervisor for the host {host}")
        return self._ids[host]

    def find_other_hosts(self, provider_ids: Set[str]) -> frozenset[str]:
        return frozenset(host for host, key in self._ids.items() if key not in provider_ids)

    async def load_providers(
        self, server_ids: Mapping[str, Set[str]], reservation_ids: Set[str]
    ) -> dict[str, Provider]:
        """Return the provider of each host in `server_ids`, which has its listed servers.

        A new allocation raises the provider's generation, and a deleted one does not. So a cached
        provider is current if it has the same generation, and each of its consumers is known.
        """
        ids = {host: await self.get_id(host) for host in server_ids}
        uses_cache = len(ids) > 1
        generations = await self._nova.list_provider_generations() if uses_cache else {}

        async def load_provider(host: str) -> Provider:
            cached = self._cached.get(ids[host])
            if (
                cached
                and cached.generation == generations.get(ids[host])
                and cached.consumer_ids - reservation_ids <= server_ids[host]
            ):
                return cached
            return await self._fetch_provider(host, ids[host])

        return dict(zip(ids, await asyncio.gather(*map(load_provider, ids)), strict=True))

    async def _fetch_provider(self, host: str, provider_id: str) -> Provider:
        try:
            generation, consumer_ids = await self._nova.list_consumers(provider_id)
        except RequestRefusedError as error:
            if error.status_code != HTTPStatus.NOT_FOUND:
                raise
            self._ids.pop(host, None)  # A host that registers again gets another provider.
            raise ConnectionError(f"Placement lacks the provider {provider_id} of {host}") from None
        cached = self._cached.get(provider_id)
        if cached and cached.generation == generation:
            memory_mib = cached.memory_mib
        else:
            memory_mib = (await self._nova.get_capacities(provider_id)).get("MEMORY_MB", 0)
        self._cached[provider_id] = Provider(generation, memory_mib, consumer_ids)
        return self._cached[provider_id]
