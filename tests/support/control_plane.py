"""The real control services in the test's own process, on loopback, with scripted agents."""

import importlib
import ssl
import uuid

import httpx
import msgspec

from hitless.database.client import Database
from hitless.node.certificates import issuance as certificates
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.channel import close_descriptors
from hitless.rpc.tls import create_context
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import NodeDescription, Registration
from hitless_cloud.releases.build import get_initial_schema
from hitless_cloud.services.api.service import Api
from hitless_cloud.services.conductor.service import Conductor
from hitless_cloud.services.config import CloudConfig, ControlConfig, NetworkConfig
from hitless_cloud.services.messages import (
    GuestEvent,
    GuestReport,
    MigrationReport,
    ReportGuests,
    WatchHost,
)
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.service import LISTENER_KEY
from hitless_cloud.services.store import cordons, operations
from hitless_cloud.services.store.host_revisions import HostRevisions
from hitless_cloud.services.store.transactions import SHARED_LOCK_SQL, change_ledger
from tests.support.postgres import find_free_port

ADMIN_TOKEN = "the-administrator-token"


def import_release(release, module):
    return importlib.import_module(f"hitless_cloud.releases.v{release}.{module}")


def get_tenant_token(tenant):
    return f"the-token-of-tenant-{tenant}"


class MemoryDescriptorStore(dict):
    def store(self, key, metadata, descriptors):
        self[key] = StoredEntry(metadata, descriptors)


async def change_cordon(connection, *fields):
    changes = [cordons.CordonChange(*fields)]
    sql = "SELECT role = 'host' FROM nodes WHERE name = $1"
    is_host = await connection.fetchval(sql, changes[0].node)
    await connection.execute(cordons.format_cordon_changes(changes, are_hosts=is_host))
    cordons.notify_at_commit(connection, changes, are_hosts=is_host)


async def cordon_node(connection, node, owner):
    await change_cordon(connection, node, owner, True)


async def uncordon_node(connection, node, owner, *, preferred=None):
    await change_cordon(connection, node, owner, False, preferred)


async def start_migration(connection, migration_id, *limits):
    async with change_ledger(connection, SHARED_LOCK_SQL) as change:
        await operations.start_migrations(change, {migration_id: limits})


class ControlPlane:
    def __init__(self, database_config, directory, private_network="10.64.0.0/16"):
        self.database = Database(database_config)
        self.services = []
        self._database_config = database_config
        self._directory = directory
        self._private_network = private_network
        self._authority = certificates.create_authority()
        self._links = []
        self._stores = []
        self._clients = []

    async def start(self, release=1):
        async with self.database.transaction(timeout_s=30) as connection:
            await connection.execute(get_initial_schema(release))
        (self._directory / "admin-token").write_text(ADMIN_TOKEN)
        self.api = await self.start_api(release)
        self.conductor = await self.start_conductor(release)
        self.admin = self.create_client(self.api, ADMIN_TOKEN)
        self.client = await self.add_tenant("alice")

    async def close(self):
        for client in self._clients:
            await client.aclose()
        for link in self._links:
            await link.close()
        for service in list(self.services):
            await self.stop_service(service)
        for store in self._stores:  # A worker has few ports, and these would keep them.
            if entry := store.pop(LISTENER_KEY, None):
                close_descriptors(entry.descriptors)
        await self.database.close()

    async def start_api(self, release, predecessor=None, name=None):
        row_formats = import_release(release, "rows").ROW_FORMATS
        features = import_release(min(release, 3), "features").FEATURES if release > 1 else ()
        return await self.start_service(
            "api", name or release, lambda context: Api(context, row_formats, features), predecessor
        )

    async def start_conductor(self, release):
        codec = import_release(release, "messages").CODEC
        return await self.start_service(
            "conductor", release, lambda context: Conductor(context, codec)
        )

    async def start_service(self, component, release, create_service, predecessor=None):
        node = predecessor.context.node if predecessor else f"control-{uuid.uuid4().hex[:8]}"
        config_path = predecessor.context.config_path if predecessor else self.write_config(node)
        store = predecessor.context.descriptors if predecessor else MemoryDescriptorStore()
        self._stores.append(store)
        incarnation = f"{node}:{uuid.uuid4().hex}:{release}"
        service = create_service(
            ServiceContext(
                node, component, str(release), incarnation, str(config_path), "", "", store
            )
        )
        await service.prepare()
        await service.register(sole=False)
        await service.start(dict(store) if predecessor else {})
        self.services.append(service)
        return service

    async def stop_service(self, service):
        self.services.remove(service)
        await service.stop()
        await service.membership.close()
        await service.retire_peer(service.context.incarnation)
        await service.database.close()

    def create_client(self, api, token):
        client = httpx.AsyncClient(
            base_url=f"https://{api.control.api_listen}",
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=api.config.tls.authority),
            trust_env=False,
        )
        self._clients.append(client)
        return client

    async def add_tenant(self, name):
        token = get_tenant_token(name)
        (await self.admin.put(f"/admin/tenants/{name}", json={"token": token})).raise_for_status()
        return self.create_client(self.api, token)

    async def add_node(self, name, role="host", release=1, conductor=None, **fields):
        """Register an agent, and return its link."""
        conductor = conductor or self.conductor
        tunnel_address = f"10.2.0.{len(self._links) + 1}"
        defaults = {"rack": "rack-0", "pool": "general", "memory_mib": 100}
        description = NodeDescription(
            name, role, "127.0.0.1:1", tunnel_address=tunnel_address, **defaults | fields
        )
        link = ConductorLink(
            {conductor.context.node: conductor.control.conductor_listen},
            create_context(self.issue_certificate(name, role), server_side=False),
            Registration(description, "agent", f"{name}:{uuid.uuid4().hex}", release, False),
            import_release(release, "messages").CODEC,
        )
        self._links.append(link)
        link.start()
        await link.register(sole=True)
        # The first heartbeat is recorded up to a second later.
        await self.database.execute(
            "INSERT INTO heartbeats VALUES ($1, now()) ON CONFLICT DO NOTHING",
            link.registration.incarnation,
        )
        return link

    async def create_server(self, memory_mib=10, **fields):
        body = {"memory_mib": memory_mib, **fields}
        response = await self.admin.post("/v1/servers", json=body, headers={"X-Tenant": "alice"})
        return response.raise_for_status().json()

    async def run_server(self, link, **fields):
        """Create a server on the host of `link`, report it running and return its ID."""
        server = await self.create_server(host=link.registration.node.name, **fields)
        await self.schedule_guests()
        await report_guest(link, server["id"], "running")
        return server["id"]

    async def schedule_guests(self):
        await schedule_guests(self.database)

    async def get_placement(self, server_id):
        return (await self.admin.get(f"/admin/guests/{server_id}")).raise_for_status().json()

    async def list_hosts(self, known_revisions):
        return await HostRevisions(self.database).list_hosts(known_revisions)

    async def run_operation(self, operation, *arguments, **keywords):
        async with self.database.transaction(timeout_s=30) as connection:
            return await operation(connection, *arguments, **keywords)

    def issue_certificate(self, name, role):
        credential = certificates.issue_certificate(self._authority, name, role, ["127.0.0.1"])
        return certificates.write_credential(
            self._directory, name, credential, self._authority.certificate
        )

    def write_config(self, node):
        prefix_length = self._private_network.partition("/")[2]
        control = ControlConfig(
            msgspec.structs.replace(self._database_config, pool_size=4),
            api_listen=f"127.0.0.1:{find_free_port()}",
            conductor_listen=f"127.0.0.1:{find_free_port()}",
            admin_token_file=str(self._directory / "admin-token"),
            storage_addresses=("10.3.0.1:10809",),
        )
        config = CloudConfig(
            NodeDescription(node, "control", "127.0.0.1:1"),
            self.issue_certificate(node, "control"),
            conductors=(),
            network=NetworkConfig(self._private_network, f"100.64.0.0/{prefix_length}", "none"),
            control=control,
        )
        tables = msgspec.to_builtins(config)
        path = self._directory / f"{node}.toml"
        path.write_bytes(
            msgspec.toml.encode({key: table for key, table in tables.items() if table is not None})
        )
        return path


async def report_guest(link, guest_id, state, migration_id=None, status=None, **fields):
    migration = MigrationReport(migration_id, status, **fields) if migration_id else None
    await link.call(ReportGuests((GuestReport(guest_id, state, migration=migration),)))


async def report_event(link, guest_id, kind):
    await link.call(ReportGuests(events=(GuestEvent(guest_id, kind),)))


async def get_guests(link):
    return {guest.guest_id: guest for guest in (await link.call(WatchHost(-1))).guests}
