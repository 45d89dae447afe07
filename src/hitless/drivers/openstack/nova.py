"""The Nova and Placement requests that the driver makes, through openstacksdk."""

import asyncio
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any, TypeVar

import keystoneauth1.exceptions
import msgspec
import openstack.config
import openstack.connection
import openstack.exceptions

from hitless.drivers.openstack.config import OpenStackConfig
from hitless.orchestrator.driver import BlockedError, Blocker

T = TypeVar("T")
_MICROVERSIONS = {"compute": "2.68", "placement": "1.28"}
_REQUEST_TIMEOUT_S = 30
_RETRYABLE_STATUSES = (401, 408, 429)


class RequestRefusedError(BlockedError):
    def __init__(self, request: str, status_code: int, text: str) -> None:
        super().__init__(Blocker("step_failed", request, f"HTTP {status_code}: {text[:300]}"))
        self.status_code = status_code


class Service(msgspec.Struct):
    id: str
    binary: str
    host: str
    status: str
    state: str  # Also "down" when it is forced down.
    disabled_reason: str | None


class Flavor(msgspec.Struct):
    ram: int


class Server(msgspec.Struct):
    id: str
    status: str
    flavor: Flavor
    host: str | None = msgspec.field(name="OS-EXT-SRV-ATTR:host")
    task_state: str | None = msgspec.field(name="OS-EXT-STS:task_state")

    @property
    def is_deleted(self) -> bool:
        """True from the tenant's request on, while its host may still be deleting it."""
        return self.status == "DELETED" or self.task_state == "deleting"


class ServerGroup(msgspec.Struct):
    id: str
    policy: str
    members: list[str]


class _MigrationRecord(msgspec.Struct):
    uuid: str


class LiveMigration(msgspec.Struct):
    id: int
    status: str  # "queued", "preparing" or "running", while it can be aborted.
    memory_processed_bytes: int | None
    disk_processed_bytes: int | None

    @property
    def copied_mib(self) -> float:
        return ((self.memory_processed_bytes or 0) + (self.disk_processed_bytes or 0)) / 2**20


class _ServiceHost(msgspec.Struct):
    host: str


class Hypervisor(msgspec.Struct):
    id: str  # Also the UUID of its resource provider.
    service: _ServiceHost


class Nova:
    """Raises ConnectionError if a request may be repeated, and otherwise RequestRefusedError."""

    def __init__(self, config: OpenStackConfig) -> None:
        loader = openstack.config.OpenStackConfig(config_files=[config.clouds_file])
        region = loader.get_one(config.cloud, api_timeout=_REQUEST_TIMEOUT_S)
        self._connection = openstack.connection.Connection(config=region)

    async def list_services(self, host: str = "") -> list[Service]:
        path = "/os-services"
        return await self._list(path, "services", Service, {"host": host} if host else {})

    async def update_service(self, service: Service, fields: Mapping[str, object]) -> None:
        await self._request("compute", "PUT", f"/os-services/{service.id}", json=fields)

    async def delete_service(self, service: Service) -> None:
        await self._request("compute", "DELETE", f"/os-services/{service.id}")

    async def list_servers(self, **filters: str) -> list[Server]:
        return await self._list(
            "/servers/detail", "servers", Server, {"all_tenants": "1"} | filters
        )

    async def find_server(self, server_id: str) -> Server | None:
        return next(iter(await self.list_servers(uuid=server_id)), None)

    async def list_server_groups(self) -> list[ServerGroup]:
        groups: list[ServerGroup] = []
        while page := await self._list(
            "/os-server-groups",
            "server_groups",
            ServerGroup,
            {"all_projects": "1", "offset": str(len(groups))},
        ):
            groups += page
        return groups

    async def list_hypervisors(self) -> list[Hypervisor]:
        return await self._list("/os-hypervisors/detail", "hypervisors", Hypervisor, {})

    async def migrate_server(self, server_id: str, host: str) -> None:
        """Nova's scheduler checks `host` with its own filters, and may refuse it."""
        action = {"os-migrateLive": {"host": host, "block_migration": "auto"}}
        await self._request("compute", "POST", f"/servers/{server_id}/action", json=action)

    async def find_live_migration(self, server_id: str) -> LiveMigration | None:
        """Return None until the source has received the request, and after the migration."""
        try:
            path = f"/servers/{server_id}/migrations"
            return next(iter(await self._list(path, "migrations", LiveMigration, {})), None)
        except RequestRefusedError as error:
            if error.status_code != HTTPStatus.NOT_FOUND:  # The server was deleted.
                raise
            return None

    async def abort_live_migration(self, server_id: str, migration: LiveMigration) -> None:
        await self._request("compute", "DELETE", f"/servers/{server_id}/migrations/{migration.id}")

    async def list_migration_ids(self, server_id: str, source: str) -> list[str]:
        """Each is also the consumer that holds the server's allocation on `source` meanwhile."""
        filters = {"instance_uuid": server_id, "source_compute": source}
        records = await self._list("/os-migrations", "migrations", _MigrationRecord, filters)
        return [record.uuid for record in records]

    async def get_memory_mib(self, provider_id: str) -> int:
        path = f"/resource_providers/{provider_id}/inventories/MEMORY_MB"
        inventory = await self._request("placement", "GET", path)
        return int((inventory["total"] - inventory["reserved"]) * inventory["allocation_ratio"])

    async def get_allocations(self, consumer_id: str) -> dict[str, Any]:
        return dict(await self._request("placement", "GET", f"/allocations/{consumer_id}"))

    async def set_allocations(self, by_consumer: Mapping[str, object]) -> None:
        """All or none."""
        await self._request("placement", "POST", "/allocations", json=by_consumer)

    async def delete_allocations(self, consumer_id: str) -> None:
        if (await self.get_allocations(consumer_id))["allocations"]:
            await self._request("placement", "DELETE", f"/allocations/{consumer_id}")

    async def probe_api(self) -> None:
        await self._request("compute", "GET", "/flavors", params={"limit": "1"})

    async def _list(
        self, path: str, key: str, item_type: type[T], parameters: dict[str, str]
    ) -> list[T]:
        items: list[T] = []
        while True:
            page = await self._request("compute", "GET", path, params=parameters)
            items += (msgspec.convert(item, item_type) for item in page[key])
            if not page.get(f"{key}_links"):
                return items
            parameters = parameters | {"marker": page[key][-1]["id"]}

    async def _request(self, service: str, method: str, path: str, **options: Any) -> Any:
        def send() -> Any:
            proxy = getattr(self._connection, service)
            return proxy.request(path, method, microversion=_MICROVERSIONS[service], **options)

        try:
            response = await asyncio.to_thread(send)
        except (
            keystoneauth1.exceptions.ClientException,
            openstack.exceptions.SDKException,
        ) as error:
            raise ConnectionError(f"{method} {path}: {error}") from None
        if response.status_code >= 500 or response.status_code in _RETRYABLE_STATUSES:
            raise ConnectionError(f"{method} {path}: HTTP {response.status_code}")
        if not response.ok:
            raise RequestRefusedError(f"{method} {path}", response.status_code, response.text)
        return response.json() if response.content else None
