"""The Nova and Placement requests that the driver makes."""

import datetime
import functools
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any, TypeVar

import msgspec

from hitless_openstack.client import Client, RequestRefusedError

T = TypeVar("T")
Resources = dict[str, int]  # Amounts, by Placement's resource class.
COMPUTE_BINARY, CONDUCTOR_BINARY = "nova-compute", "nova-conductor"
RUNNING_POWER_STATE, PAUSED_POWER_STATE = 1, 3
# From 2.69 on, the list of services marks the hosts of a failing cell. But a request for a server
# there then succeeds with a partial record, so other requests keep 2.68.
_SERVICES_MICROVERSION = "2.69"
_EVENT_DETAILS_MICROVERSION = "2.84"
_MOVABLE_STATUSES = (
    "ACTIVE",
    "PAUSED",
    "SHUTOFF",
    "MIGRATING",
    "REBOOT",
    "HARD_REBOOT",
    "REBUILD",
    "PASSWORD",
)


class Service(msgspec.Struct):
    binary: str
    host: str
    status: str  # With "UNKNOWN", the other fields are missing.
    id: str = ""
    state: str = ""  # Also "down" when it is forced down.
    disabled_reason: str | None = None


class Flavor(msgspec.Struct):
    ram: int
    extra_specs: dict[str, str] = {}

    def list_traits(self) -> tuple[str, ...]:
        """Return the traits that a host must have, and with "!" those that it must lack."""
        return tuple(
            "!" * (value == "forbidden") + key.removeprefix("trait:")
            for key, value in sorted(self.extra_specs.items())
            if key.startswith("trait:")
        )


class Server(msgspec.Struct):
    id: str
    status: str
    flavor: Flavor
    host: str | None = msgspec.field(name="OS-EXT-SRV-ATTR:host")
    task_state: str | None = msgspec.field(name="OS-EXT-STS:task_state")
    power_state: int | None = msgspec.field(name="OS-EXT-STS:power_state")

    @property
    def can_move(self) -> bool:
        """Also during a task that restores its status."""
        return self.status in _MOVABLE_STATUSES

    @property
    def is_deleted(self) -> bool:
        """True from the tenant's request on, while its host may still be deleting it."""
        return self.status == "DELETED" or self.task_state == "deleting"


class _Reference(msgspec.Struct, frozen=True):
    id: str


class ServerGroup(msgspec.Struct):
    id: str
    policy: str
    members: list[str]
    rules: dict[str, int | str] = {}

    @property
    def host_limit(self) -> int | None:
        """The number of members that one host may run."""
        is_limited = self.policy == "anti-affinity"
        return int(self.rules.get("max_server_per_host", 1)) if is_limited else None


class Aggregate(msgspec.Struct):
    hosts: list[str]
    metadata: dict[str, str]  # Includes its availability_zone.


class ServerAction(msgspec.Struct):
    action: str
    request_id: str
    user_id: str | None


class MigrationRecord(msgspec.Struct):
    uuid: str  # Also the consumer that holds the server's allocation on the source meanwhile.
    instance_uuid: str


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
    hypervisor_version: int = 0  # Of QEMU.


class Nova:
    def __init__(self, client: Client) -> None:
        self._request = client.request
        self._find = functools.partial(client.find, "compute")

    async def list_services(self, host: str = "") -> list[Service]:
        options = {"params": {"host": host} if host else {}, "microversion": _SERVICES_MICROVERSION}
        page = await self._request("compute", "GET", "/os-services", **options)
        services = msgspec.convert(page["services"], list[Service])
        if hosts := [service.host for service in services if service.status == "UNKNOWN"]:
            raise ConnectionError(f"Nova cannot read the database of the cell of {hosts[0]}")
        return services

    async def list_compute_services(self, host: str) -> list[Service]:
        return [item for item in await self.list_services(host) if item.binary == COMPUTE_BINARY]

    async def update_service(self, service: Service, fields: Mapping[str, object]) -> None:
        await self._request("compute", "PUT", f"/os-services/{service.id}", json=fields)

    async def delete_service(self, service: Service) -> None:
        await self._request("compute", "DELETE", f"/os-services/{service.id}")

    async def list_servers(self, **filters: str) -> list[Server]:
        """Omits the servers of a cell whose database fails, so an absence proves nothing."""
        return await self._list(
            "/servers/detail", "servers", Server, {"all_tenants": "1"} | filters
        )

    async def list_server_ids(self) -> set[str]:
        """Like `list_servers`, without the details, which take most of a listing's time."""
        servers = await self._list("/servers", "servers", _Reference, {"all_tenants": "1"})
        return {server.id for server in servers}

    async def find_last_change(self) -> datetime.datetime | None:
        order = {"all_tenants": "1", "sort_key": "updated_at", "sort_dir": "desc", "limit": "1"}
        servers = (await self._request("compute", "GET", "/servers/detail", params=order))[
            "servers"
        ]
        return msgspec.convert(servers[0]["updated"], datetime.datetime) if servers else None

    async def find_server(self, server_id: str) -> Server | None:
        document = await self._find(f"/servers/{server_id}")
        return msgspec.convert(document["server"], Server) if document else None

    async def is_guest_running(self, server_id: str) -> bool:
        """Ask the hypervisor, through the server's compute service."""
        try:
            return await self._find(f"/servers/{server_id}/diagnostics") is not None
        except RequestRefusedError as error:
            if error.status_code != HTTPStatus.CONFLICT:
                raise
            return False

    async def list_actions(self, server_id: str) -> list[ServerAction]:
        """The newest first."""
        document = await self._find(f"/servers/{server_id}/os-instance-actions")
        return msgspec.convert(document["instanceActions"] if document else [], list[ServerAction])

    async def find_last_action(self, server_id: str, name: str) -> ServerAction | None:
        actions = await self.list_actions(server_id)
        return next((action for action in actions if action.action == name), None)

    async def _list_action_errors(self, server_id: str, action: ServerAction) -> list[str]:
        path = f"/servers/{server_id}/os-instance-actions/{action.request_id}"
        document = await self._find(path, microversion=_EVENT_DETAILS_MICROVERSION)
        events = document["instanceAction"].get("events", []) if document else []
        return [event["details"] for event in events if event.get("details")]

    async def describe_failed_migration(self, server: Server) -> str:
        """Nova accepts the request first, so its scheduler's refusal is only in the action log."""
        name = "migrate" if server.status == "SHUTOFF" else "live-migration"
        action = await self.find_last_action(server.id, name)
        errors = await self._list_action_errors(server.id, action) if action else []
        return ": ".join([f"the server is {server.status} on {server.host}", *errors[:1]])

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

    async def list_aggregates(self) -> list[Aggregate]:
        return await self._list("/os-aggregates", "aggregates", Aggregate, {})

    async def list_hypervisors(self) -> list[Hypervisor]:
        return await self._list("/os-hypervisors/detail", "hypervisors", Hypervisor, {})

    async def migrate_server(self, server: Server, host: str) -> None:
        """Nova's scheduler checks `host` with its own filters, and may refuse it."""
        if server.status == "SHUTOFF":
            await self.run_action(server.id, {"migrate": {"host": host}})
        else:
            options = {"host": host, "block_migration": "auto"}
            await self.run_action(server.id, {"os-migrateLive": options})

    async def run_action(self, server_id: str, action: Mapping[str, object]) -> None:
        await self._request("compute", "POST", f"/servers/{server_id}/action", json=action)

    async def find_live_migration(self, server_id: str) -> LiveMigration | None:
        """Return None until the source has received the request, and after the migration."""
        document = await self._find(f"/servers/{server_id}/migrations")
        migrations = document["migrations"] if document else []
        return msgspec.convert(migrations[0], LiveMigration) if migrations else None

    async def abort_live_migration(self, server_id: str, migration: LiveMigration) -> None:
        await self._request("compute", "DELETE", f"/servers/{server_id}/migrations/{migration.id}")

    async def list_migrations(self, **filters: str) -> list[MigrationRecord]:
        return await self._list("/os-migrations", "migrations", MigrationRecord, filters)

    async def list_provider_generations(self) -> dict[str, int]:
        page = await self._request("placement", "GET", "/resource_providers")
        return {item["uuid"]: item["generation"] for item in page["resource_providers"]}

    async def list_candidates(self, resources: Resources, traits: tuple[str, ...]) -> set[str]:
        """Return the IDs of the providers that Placement offers for such an allocation."""
        amounts = ",".join(f"{name}:{count}" for name, count in resources.items())
        parameters = {"resources": amounts} | ({"required": ",".join(traits)} if traits else {})
        page = await self._request("placement", "GET", "/allocation_candidates", params=parameters)
        return set(page["provider_summaries"])

    async def list_consumers(self, provider_id: str) -> tuple[int, frozenset[str]]:
        """Return the provider's generation, and the consumers that have allocations on it."""
        path = f"/resource_providers/{provider_id}/allocations"
        document = await self._request("placement", "GET", path)
        return document["resource_provider_generation"], frozenset(document["allocations"])

    async def get_capacities(self, provider_id: str) -> Resources:
        path = f"/resource_providers/{provider_id}/inventories"
        inventories = (await self._request("placement", "GET", path))["inventories"]
        return {
            name: int((item["total"] - item["reserved"]) * item["allocation_ratio"])
            for name, item in inventories.items()
        }

    async def get_usages(self, provider_id: str) -> Resources:
        path = f"/resource_providers/{provider_id}/usages"
        return dict((await self._request("placement", "GET", path))["usages"])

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
            last = page[key][-1]
            parameters = parameters | {"marker": last.get("uuid", last["id"])}
