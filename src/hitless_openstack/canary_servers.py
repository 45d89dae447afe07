"""Creates and deletes the servers that the canary analysis probes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Any, NamedTuple

from hitless_openstack.client import Client
from hitless_openstack.config import CanaryConfig

NO_VALID_HOST_MESSAGE = "No valid host"  # Nova gives that cause no code.
_IDENTITY = {"name": "hitless-canary", "metadata": {"owner": "hitless"}}
_MICROVERSION = "2.79"  # For `host` and `delete_on_termination`.
_POLL_INTERVAL_S = 1.0
_CONNECT_TIMEOUT_S = 1.0


class CanaryError(Exception):
    pass


class NoValidHostError(CanaryError):
    """The host is full or disabled, which says nothing about a release."""


class CanaryServer(NamedTuple):
    id: str
    address: str


class CanaryServers:
    def __init__(self, client: Client, config: CanaryConfig) -> None:
        self._client = client
        self._config = config

    @contextlib.asynccontextmanager
    async def run_server(self, host: str) -> AsyncIterator[CanaryServer]:
        """Yield a server that has a volume and accepts connections, or raise CanaryError."""
        config = self._config
        body = _IDENTITY | {
            "imageRef": config.image,
            "flavorRef": config.flavor,
            "networks": [{"uuid": config.network}],
            "security_groups": [{"name": config.security_group}],
            "host": host,
        }
        server_id = (await self._post("/servers", {"server": body}))["server"]["id"]
        try:
            async with self.limit_duration("boot"):
                server = CanaryServer(server_id, await self._wait_for_address(server_id))
            async with self.limit_duration("attachment"):
                await self._attach_volume(server_id)
            await self.wait_for_connection(server)
            yield server
        finally:
            with contextlib.suppress(ConnectionError):  # `delete_all` repeats it.
                await self._client.find("compute", f"/servers/{server_id}", "DELETE")

    async def open_connection(self, server: CanaryServer) -> bool:
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                _, writer = await asyncio.open_connection(server.address, self._config.port)
        except OSError:
            return False
        writer.close()
        return True

    async def wait_for_connection(self, server: CanaryServer) -> None:
        async with self.limit_duration(f"first connection to {server.address}:{self._config.port}"):
            while not await self.open_connection(server):
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def delete_all(self) -> None:
        """Also those of earlier leaders. An attached volume is deleted with its server."""
        kinds = {"compute": "servers"} | (
            {"block_storage": "volumes"} if self._config.volume_gib else {}
        )
        for service, kind in kinds.items():
            parameters = {"name": _IDENTITY["name"]}
            page = await self._client.request(service, "GET", f"/{kind}/detail", params=parameters)
            for item in page[kind]:
                is_own = item["metadata"].get("owner") == "hitless"
                if is_own and (kind == "servers" or item["status"] in ("available", "error")):
                    await self._client.find(service, f"/{kind}/{item['id']}", "DELETE")

    @contextlib.asynccontextmanager
    async def limit_duration(self, stage: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._config.timeout_s):
                yield
        except TimeoutError:
            raise CanaryError(f"its {stage} exceeded timeout_s={self._config.timeout_s}") from None

    async def _wait_for_address(self, server_id: str) -> str:
        server = await self._wait_for_status("compute", "server", server_id, "ACTIVE")
        if not (addresses := [a["addr"] for items in server["addresses"].values() for a in items]):
            raise CanaryError(f"the server {server_id} has no address")
        return str(addresses[0])

    async def _attach_volume(self, server_id: str) -> None:
        if not self._config.volume_gib:
            return
        body = {"volume": _IDENTITY | {"size": self._config.volume_gib}}
        reply = await self._client.request("block_storage", "POST", "/volumes", json=body)
        volume_id = reply["volume"]["id"]
        await self._wait_for_status("block_storage", "volume", volume_id, "available")
        attachment = {"volumeAttachment": {"volumeId": volume_id, "delete_on_termination": True}}
        await self._post(f"/servers/{server_id}/os-volume_attachments", attachment)
        await self._wait_for_status("block_storage", "volume", volume_id, "in-use")

    async def _wait_for_status(self, service: str, kind: str, item_id: str, status: str) -> Any:
        while True:
            item = (await self._client.request(service, "GET", f"/{kind}s/{item_id}"))[kind]
            if item["status"] == status:
                return item
            if item["status"].lower() == "error":
                message = item.get("fault", {}).get("message", "")
                error_type = (
                    NoValidHostError if message.startswith(NO_VALID_HOST_MESSAGE) else CanaryError
                )
                raise error_type(f"the {kind} {item_id} has failed: {message}")
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _post(self, path: str, body: object) -> Any:
        return await self._client.request(
            "compute", "POST", path, json=body, microversion=_MICROVERSION
        )
