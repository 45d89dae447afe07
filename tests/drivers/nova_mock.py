"""An HTTP mock of Nova 33 and Placement, with the requests that the OpenStack driver makes.

As in Nova, the listings of a cell whose database fails are empty and have HTTP 200
(`nova/compute/multi_cell_list.py`), and a request for one of its servers has HTTP 500.
"""

import collections
import contextlib
import dataclasses
import datetime
import http.server
import itertools
import json
import re
import threading
import urllib.parse
import uuid

CAPACITY = {"VCPU": 8, "MEMORY_MB": 8192, "DISK_GB": 100}
RUNNING, SHUTDOWN = 1, 4  # Power states.
_VERSION = {"status": "CURRENT", "links": [{"rel": "self", "href": ""}]}
_VERSIONS = {
    "compute": _VERSION | {"id": "v2.1", "min_version": "2.1", "version": "2.103"},
    "placement": _VERSION | {"id": "v1.0", "min_version": "1.0", "max_version": "1.39"},
    "network": _VERSION | {"id": "v2.0"},
}
_MINUTES = itertools.count()  # Each change of a server takes one.


class StatusError(Exception):
    pass


@dataclasses.dataclass
class Server:
    id: str
    host: str | None
    resources: dict
    status: str = "ACTIVE"
    task_state: str | None = None
    power_state: int = RUNNING
    is_guest_running: bool = True  # What the hypervisor would answer.
    actions: list = dataclasses.field(default_factory=list)  # The newest first.
    extra_specs: dict = dataclasses.field(default_factory=dict)
    locked: bool = False

    def __setattr__(self, name, value):
        time = datetime.datetime.fromtimestamp(60 * next(_MINUTES), datetime.UTC)
        vars(self).update({name: value, "updated": time.isoformat()})

    def describe(self):
        return {
            "id": self.id,
            "status": self.status,
            "flavor": {"ram": self.resources["MEMORY_MB"], "extra_specs": self.extra_specs},
            "updated": self.updated,
            "addresses": {"network": [{"addr": "127.0.0.1"}]},
            "metadata": {},
            "OS-EXT-SRV-ATTR:host": self.host,
            "OS-EXT-STS:task_state": self.task_state,
            "OS-EXT-STS:power_state": self.power_state,
        }

    def add_action(self, name, user_id, error=None):
        action = {"action": name, "user_id": user_id, "request_id": f"req-{len(self.actions)}"}
        self.actions.insert(0, action | {"events": [{"details": error}]})


class NovaMock:
    def __init__(self, hosts):
        self.services = {}  # Of nova-compute, by host.
        self.inventories = {}  # By host, which is also the ID of its provider.
        self.generations = collections.Counter()
        self.allocations = {}  # (host, resources), by consumer ID.
        self.servers = {}
        self.migrations = []
        self.groups = []
        self.aggregates = []
        self.agents = []  # Of Neutron.
        self.traits = collections.defaultdict(set)  # By host.
        self.qemu_versions = collections.Counter()  # By host.
        self.listed_server_count = 0
        self.is_cell_down = False
        self.is_abort_dropped = False  # As by a compute whose copy has not started.
        self.failing_listings = set()  # Paths whose query alone fails.
        self.statuses = {}  # Replace the reply, by method and path.
        self.requests = []
        self.on_request = lambda request, body: None
        self.lock = threading.Lock()
        for host in hosts:
            self.add_host(host)

    def add_host(self, host, inventory=CAPACITY):
        service = {"id": host, "host": host, "binary": "nova-compute", "disabled_reason": None}
        self.services[host] = service | {"status": "enabled", "state": "up"}
        self.set_inventory(host, inventory)

    def set_inventory(self, host, inventory):
        self.inventories[host] = dict(inventory)
        self.generations[host] += 1

    def allocate(self, consumer_id, host, resources):
        self.allocations[consumer_id] = (host, resources)
        self.generations[host] += 1

    def add_server(self, host, resources=(), **fields):
        resources = {"VCPU": 1, "MEMORY_MB": 512, "DISK_GB": 1} | dict(resources)
        server = Server(str(uuid.uuid4()), host, resources, **fields)
        self.servers[server.id] = server
        if host:
            self.allocate(server.id, host, resources)
        return server

    def start_move(self, server, destination, status="MIGRATING", task_state="migrating"):
        """The migration takes over the source's allocation, and the server gets a new one."""
        record = {"id": len(self.migrations), "uuid": str(uuid.uuid4()), "status": "running"}
        record |= {"instance_uuid": server.id, "source_compute": server.host}
        self.migrations.append(record | {"memory_processed_bytes": 0, "disk_processed_bytes": 0})
        self.allocate(record["uuid"], server.host, server.resources)
        self.allocate(server.id, destination, server.resources)
        server.status, server.task_state = status, task_state

    def arrive(self, server):
        server.host, server.status, server.task_state = (
            self.allocations[server.id][0],
            "ACTIVE",
            None,
        )

    def clean_up_source(self, server):
        for record in self._list_migration_records(instance_uuid=server.id, status="running"):
            record["status"] = "completed"
            del self.allocations[record["uuid"]]

    @contextlib.contextmanager
    def serve(self):
        """Yield the cloud's entry for clouds.yaml."""
        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
            server.mock = self
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            url = f"http://127.0.0.1:{server.server_port}"
            endpoints = {f"{name}_endpoint_override": f"{url}/{name}" for name in _VERSIONS}
            try:
                yield {"auth_type": "none", **endpoints}
            finally:
                server.shutdown()

    def respond(self, method, path, query, body, microversion):
        service, _, path = path.strip("/").partition("/")
        if not path:
            return {"versions": [_VERSIONS[service]]}
        request = f"{method} /{path}"
        with self.lock:
            self.requests.append(request)
            self.on_request(request, body)
            if request in self.statuses:
                raise StatusError(self.statuses[request])
            if service == "network":
                return {"agents": [a for a in self.agents if query.items() <= a.items()]}
            if service == "placement":
                return self._respond_placement(method, path.split("/"), query, body)
            is_omitted = self.is_cell_down or f"/{path}" in self.failing_listings
            return self._respond_nova(
                method, path.split("/"), query, body, microversion, is_omitted
            )

    def _respond_nova(self, method, parts, query, body, microversion, is_omitted):
        match method, *parts:
            case "GET", "flavors":
                return {"flavors": []}
            case "GET", "os-services":
                services = [
                    s for s in self.services.values() if query.get("host", s["host"]) == s["host"]
                ]
                if is_omitted:
                    unknown = {"binary": "nova-compute", "status": "UNKNOWN"}
                    services = [unknown | {"host": item["host"]} for item in services]
                return {"services": [] if is_omitted and microversion < (2, 69) else services}
            case "GET", "servers", "detail":
                return {"servers": [] if is_omitted else self._list_servers(query)}
            case ["GET", "servers"]:
                listed = (item for item in self.servers.values() if item.status != "SOFT_DELETED")
                return {"servers": [] if is_omitted else [{"id": item.id} for item in listed]}
            case "GET", "os-migrations":
                return {"migrations": [] if is_omitted else self._list_migration_records(**query)}
            case "GET", "os-aggregates":
                return {"aggregates": self.aggregates}
            case "GET", "os-server-groups":
                return {"server_groups": self.groups[int(query["offset"]) :]}
        if self.is_cell_down:
            raise StatusError(500)
        match method, *parts:
            case "PUT", "os-services", host:
                self.services[host] |= {"disabled_reason": None} | body
                return {}
            case "DELETE", "os-services", host:
                if any(server.host == host for server in self.servers.values()):
                    raise StatusError(409)
                del self.services[host], self.inventories[host]
                return {}
            case "GET", "os-hypervisors", "detail":
                hypervisors = [
                    {"id": h, "service": {"host": h}, "hypervisor_version": self.qemu_versions[h]}
                    for h in self.services
                ]
                return {"hypervisors": hypervisors}
            case ["POST", "servers"]:
                return {"server": self.add_server(body["server"]["host"]).describe()}
            case "DELETE", "servers", server_id if server_id in self.servers:
                del self.servers[server_id], self.allocations[server_id]
                return {}
            case _, "servers", server_id, *rest if server_id in self.servers:
                return self._respond_server(method, self.servers[server_id], rest, body)
        raise StatusError(404)

    def _respond_server(self, method, server, parts, body):
        match method, *parts:
            case ["GET"]:
                return {"server": server.describe()}
            case "GET", "diagnostics":
                if not server.is_guest_running:
                    raise StatusError(409)
                return {"state": "running"}
            case "GET", "os-instance-actions":
                return {"instanceActions": server.actions}
            case "GET", "os-instance-actions", request_id:
                [action] = (item for item in server.actions if item["request_id"] == request_id)
                return {"instanceAction": action}
            case "GET", "migrations":
                records = self._list_migration_records(instance_uuid=server.id, status="running")
                return {"migrations": records}
            case "DELETE", "migrations", _:
                if self.is_abort_dropped:
                    return {}
                self.allocate(server.id, server.host, server.resources)
                self.arrive(server)
                self.clean_up_source(server)
                return {}
            case "POST", "action" if "lock" in body:
                server.locked = True
                return {}
            case "POST", "action" if "pause" in body:
                server.status = "PAUSED"
                return {}
            case "POST", "action" if "createImage" in body:
                server.task_state = "image_snapshot_pending"
                return {}
            case "POST", "action" if "migrate" in body:
                self.start_move(server, body["migrate"]["host"], "VERIFY_RESIZE", None)
                self.migrations[-1] |= {"migration_type": "migration", "status": "finished"}
                server.host = body["migrate"]["host"]
                return {}
            case "POST", "action" if "confirmResize" in body:
                [record] = self._list_migration_records(instance_uuid=server.id)
                record["status"], server.status = "confirmed", "SHUTOFF"
                del self.allocations[record["uuid"]]
                return {}
            case "POST", "action" if "os-resetState" in body:
                server.status = body["os-resetState"]["state"].upper()
                return {}
            case "POST", "action" if server.status == "SHUTOFF" or server.task_state:
                raise StatusError(409)
            case "POST", "action":
                self.start_move(server, body["os-migrateLive"]["host"])
                return {}
        raise StatusError(404)

    def _list_servers(self, query):
        servers = [
            server.describe()
            for server in self.servers.values()
            if server.status != "SOFT_DELETED"
            and query.get("host", server.host) == server.host
            and query.get("status", server.status) == server.status
            and query.get("uuid", server.id) == server.id
            and query.get("changes-since", "") <= server.updated
        ]
        if "sort_key" in query:
            servers = sorted(servers, key=lambda server: server["updated"])[-1:]
        self.listed_server_count += len(servers)
        return servers

    def _list_migration_records(self, **filters):
        return [record for record in self.migrations if filters.items() <= record.items()]

    def _respond_placement(self, method, parts, query, body):
        match method, *parts:
            case "GET", "allocation_candidates":
                amounts = re.findall(r"(\w+):(\d+)", query.get("resources", ""))
                resources = {name: int(count) for name, count in amounts}
                hosts = [host for host in self.inventories if self._has_capacity(host, resources)]
                traits = set(re.findall(r"\w+", query.get("required", "")))
                return {"provider_summaries": {h: {} for h in hosts if traits <= self.traits[h]}}
            case "GET", "resource_providers":
                providers = [
                    {"uuid": h, "generation": self.generations[h]} for h in self.inventories
                ]
                return {"resource_providers": providers}
            case "GET", "resource_providers", host, *rest if host in self.inventories:
                return self._describe_provider(host, rest)
            case "GET", "allocations", consumer_id:
                host, resources = self.allocations.get(consumer_id, (None, None))
                return {"allocations": {host: {"resources": resources}} if host else {}}
            case "DELETE", "allocations", consumer_id:
                del self.allocations[consumer_id]
                return {}
            case "POST", "allocations":
                return self._set_allocations(body)
        raise StatusError(404)

    def _describe_provider(self, host, parts):
        inventories = {
            name: {"total": total, "reserved": 0, "allocation_ratio": 1.0}
            for name, total in self.inventories[host].items()
        }
        match parts:
            case ["inventories"]:
                return {"inventories": inventories}
            case "inventories", name if name in inventories:
                return inventories[name]
            case ["usages"]:
                return {"usages": self._sum_usages(host)}
            case ["allocations"]:
                allocations = {key: {} for key, item in self.allocations.items() if item[0] == host}
                generation = self.generations[host]
                return {"allocations": allocations, "resource_provider_generation": generation}
        raise StatusError(404)

    def _set_allocations(self, claims):
        previous = dict(self.allocations)
        for consumer_id, claim in claims.items():
            [(host, allocation)] = claim["allocations"].items()
            self.allocations.pop(consumer_id, None)
            if not self._has_capacity(host, allocation["resources"]):
                self.allocations = previous
                raise StatusError(409)
            self.allocate(consumer_id, host, allocation["resources"])
        return {}

    def _sum_usages(self, host):
        allocations = (resources for name, resources in self.allocations.values() if name == host)
        return sum(map(collections.Counter, allocations), collections.Counter())

    def _has_capacity(self, host, resources):
        usages, inventory = self._sum_usages(host), self.inventories[host]
        return all(usages[key] + count <= inventory.get(key, 0) for key, count in resources.items())


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        query = dict(urllib.parse.parse_qsl(url.query))
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        microversion = tuple(
            map(int, re.findall(r"\d+", self.headers["OpenStack-API-Version"] or ""))
        )
        try:
            status = 200
            document = self.server.mock.respond(self.command, url.path, query, body, microversion)
        except StatusError as error:
            status, document = error.args[0], {}
        content = json.dumps(document).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_POST = do_PUT = do_DELETE = do_GET

    def log_message(self, *arguments):
        pass
