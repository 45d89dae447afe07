"""Real Nova on loopback: its backing services, node agents and a hitless server."""

import concurrent.futures
import contextlib
import hashlib
import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import time
import types
from pathlib import Path

import msgspec
import openstack
import openstack.config

from hitless.node import certificates
from hitless.protocol.bundle import pack_bundle
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from tests.deployment.machines import REPOSITORY, create_control_group
from tests.openstack.nodes import prepare_boot_loop
from tests.support.postgres import PostgresServer

NOVA_ROOT = (REPOSITORY / ".openstack").resolve()
HITLESS = Path(sys.executable).with_name("hitless")
OLD_RELEASE, NEW_RELEASE = "32", "33"
OLD_RPC_VERSION = "6.4"
CONTROL_NODES = ["control-0", "control-1"]
COMPUTE_NODES = [f"compute-{index}" for index in range(6)]
REBOOTING_NODES = ["compute-1", "compute-2"]
KEYSTONE_PORT, PLACEMENT_PORT, STUB_PORT, API_PORT, SERVER_PORT = 5000, 8778, 9292, 8774, 7003
CELL_DATABASE_PORT = 3307  # Of the same server, so that a test can cut off the cell alone.
AUTH_URL = f"http://127.0.0.1:{KEYSTONE_PORT}/v3"
PASSWORD = secrets.token_hex(8)
CREDENTIALS = {
    "auth_url": AUTH_URL,
    "username": "admin",
    "password": PASSWORD,
    "project_name": "admin",
    "user_domain_name": "Default",
    "project_domain_name": "Default",
}
AUTHENTICATION = {"auth_type": "password", "region_name": "RegionOne", **CREDENTIALS}
# The scheduler and the conductor are children of the node agent, so that one run covers both kinds.
UNIT_OPTIONS = ("--unit=nova-api", "--unit=nova-compute")
REBOOT_TABLE = f"""
[reboot]
nodes = {json.dumps(REBOOTING_NODES)}
install = ["touch", "{{state_directory}}/kernel"]
reboot = ["systemctl", "--force", "--force", "reboot"]
verify = ["test", "-e", "{{state_directory}}/kernel"]
undo = ["rm", "{{state_directory}}/kernel"]
expected_duration_s = 20
"""


def wait_until(condition, timeout_s=300):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} is still false after {timeout_s} s"
        time.sleep(0.2)
    return result


def wait_for_port(port):
    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", port)) == 0

    wait_until(is_listening)


def run_together(*functions):
    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        for future in [executor.submit(function) for function in functions]:
            future.result()


def write_ini(path, sections):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(
        "".join(
            f"[{name}]\n" + "".join(f"{key} = {value}\n" for key, value in options.items())
            for name, options in sections.items()
        )
    )


def get_database_url(name):
    port = CELL_DATABASE_PORT if name == "nova" else 3306
    return f"mysql+pymysql://root@127.0.0.1:{port}/{name}"


class Cloud:
    """Every process ends with the PID namespace that `make test-openstack` creates."""

    def __init__(self, directory):
        assert os.getppid() == 1, "run this through `make test-openstack`"
        self.directory = directory
        self.authority = certificates.create_authority()
        self.keys = certificates.create_release_keys()
        self.postgres = PostgresServer()
        self.server = None
        self.cleanups = contextlib.ExitStack()
        self.cleanups.callback(self.postgres.remove)
        (directory / "release.pub").write_bytes(self.keys.public)
        clouds = {"clouds": {"lab": {"auth": CREDENTIALS, "region_name": "RegionOne"}}}
        (directory / "clouds.yaml").write_text(json.dumps(clouds))

    def start(self):
        run_together(self._start_database, self._start_broker, self._build_bundles)
        for name in (*CONTROL_NODES, *COMPUTE_NODES):
            self._configure_node(name)
        run_together(self._start_keystone, self._start_placement, self._create_nova_databases)
        self._register_endpoints()
        self.spawn("stubs", sys.executable, Path(__file__).with_name("stubs.py"), STUB_PORT)
        tap = Path(__file__).with_name("tap.py")
        self.spawn("tap", NOVA_ROOT / f"nova-{OLD_RELEASE}/bin/python", tap, "amqp://127.0.0.1")
        self._start_proxy()
        for name in (*CONTROL_NODES, *COMPUTE_NODES):
            group = self.cleanups.enter_context(create_control_group())
            command = prepare_boot_loop(self.directory / name, group, [self.directory, NOVA_ROOT])
            self.cleanups.callback(self.spawn(name, *command, cwd=self.directory / name).kill)
        self._wait_for_computes(*COMPUTE_NODES)
        wait_until(self._is_api_ready)
        self._configure_server()
        self.start_server()

    async def create_driver(self, names):
        """Return a driver with a database of its own, which can only read the node agents."""

        async def get_status(node):
            return types.SimpleNamespace(**self.query_hitless("node", "status", node))

        nodes = tuple(OpenStackNode(name, name.split("-")[0], "") for name in names)
        clouds_file = str(self.directory / "clouds.yaml")
        config = OpenStackConfig("openstack", clouds_file, "lab", OLD_RELEASE, nodes)
        node_api = types.SimpleNamespace(get_status=get_status)
        driver = OpenStackDriver(config, node_api, self.postgres.create_database())
        await driver.fence(1)
        return driver

    def connect(self):
        loader = openstack.config.OpenStackConfig([str(self.directory / "clouds.yaml")])
        return openstack.connection.Connection(config=loader.get_one("lab", api_timeout=60))

    def spawn(self, name, *command, cwd=None, **environment):
        with open(self.directory / f"{name}.log", "ab") as log:
            return subprocess.Popen(
                list(map(str, command)),
                stdout=log,
                stderr=log,
                cwd=cwd,
                env=os.environ | environment,
            )

    def run(self, name, *command):
        assert self.spawn(name, *command).wait() == 0, (self.directory / f"{name}.log").read_text()

    def start_server(self):
        self.server = self.spawn(
            "server", HITLESS, "server", "--config", self.directory / "hitless.toml"
        )

    def start_unmanaged_compute(self, name, **settings):
        [release] = set(self.find_processes(CONTROL_NODES[0], "nova-conductor").values())
        sections = self._build_nova_settings(name)
        sections["DEFAULT"] |= settings
        write_ini(self.directory / name / "nova.conf", sections)
        program = NOVA_ROOT / f"nova-{release}/bin/nova-compute"
        self.spawn(name, program, f"--config-dir={self.directory / name}")
        self._wait_for_computes(name)

    def run_hitless(self, *arguments, expected_code=0):
        command = [HITLESS, "--config", self.directory / "hitless.toml", *arguments]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == expected_code, result.stdout + result.stderr
        return result.stdout + result.stderr

    def query_hitless(self, *arguments):
        return json.loads(self.run_hitless(*arguments, "--json"))

    def query_database(self, sql):
        command = ["mariadb", "--no-defaults", "-h127.0.0.1", "-uroot", "-N", "-e", sql]
        return [
            line.split("\t") for line in subprocess.check_output(command, text=True).splitlines()
        ]

    def find_processes(self, node, program):
        """Return the Nova release of each process of `program` on `node`, by PID."""
        releases = {}
        for path in (entry / "cmdline" for entry in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(OSError):
                command = path.read_text()
                if f"/bin/{program}\0" in command and f"/{node}/" in command:
                    releases[int(path.parent.name)] = command.split("/nova-")[1][:2]
        return releases

    def read_attached_volume_ids(self):
        return set((self.directory / "stubs.log").read_text().split())

    def read_compute_requests(self):
        return [json.loads(line) for line in (self.directory / "tap.log").read_text().splitlines()]

    def _start_database(self):
        options = ["--no-defaults", "--user=root", f"--datadir={self.directory / 'mariadb'}"]
        self.run("mariadb", "mariadb-install-db", *options, "--skip-test-db")
        options += ["--bind-address=127.0.0.1", f"--socket={self.directory / 'mariadb.sock'}"]
        options += [f"--extra-port={CELL_DATABASE_PORT}", "--extra-max-connections=150"]
        self.spawn("mariadb", "mariadbd", *options, "--skip-grant-tables", "--skip-networking=0")
        wait_for_port(3306)
        names = ("keystone", "placement", "nova_api", "nova", "nova_cell0")
        self.query_database("".join(f"CREATE DATABASE {n} CHARACTER SET utf8;" for n in names))
        self.postgres.initialize()
        self.postgres.start()

    def _start_broker(self):
        directory = self.directory / "rabbitmq"
        directory.mkdir()
        self.spawn(
            "rabbitmq",
            "/usr/lib/rabbitmq/bin/rabbitmq-server",
            HOME=str(directory),
            RABBITMQ_NODENAME="rabbit@localhost",
            RABBITMQ_MNESIA_BASE=str(directory),
            RABBITMQ_LOG_BASE=str(directory),
            RABBITMQ_ENABLED_PLUGINS_FILE=str(directory / "plugins"),
            RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2:2",
        )
        wait_for_port(5672)

    def _start_wsgi(self, name, port, module, **environment):
        gunicorn = NOVA_ROOT / "identity/bin/gunicorn"
        # In a script, because Keystone would parse gunicorn's arguments as its own.
        (self.directory / f"{name}_app.py").write_text(
            f"import sys\ndel sys.argv[1:]\nfrom {module} import application\n"
        )
        options = ("--workers=3", f"--bind=127.0.0.1:{port}", f"--chdir={self.directory}")
        self.spawn(name, gunicorn, *options, f"{name}_app", **environment)
        wait_for_port(port)

    def _start_keystone(self):
        directory = self.directory / "keystone"
        repository = {"key_repository": directory / "keys"}
        sections = {"database": {"connection": get_database_url("keystone")}}
        sections |= dict.fromkeys(("fernet_tokens", "fernet_receipts", "credential"), repository)
        sections |= {"identity": {"password_hash_rounds": 4}, "token": {"expiration": 86400}}
        write_ini(directory / "keystone.conf", sections)
        manage = (NOVA_ROOT / "identity/bin/keystone-manage", f"--config-dir={directory}")
        self.run("keystone", *manage, "db_sync")
        self.run("keystone", *manage, "fernet_setup", "--keystone-user=0", "--keystone-group=0")
        urls = [f"--bootstrap-{kind}-url={AUTH_URL}" for kind in ("public", "internal")]
        options = (f"--bootstrap-password={PASSWORD}", "--bootstrap-region-id=RegionOne")
        self.run("keystone", *manage, "bootstrap", *options, *urls)
        environment = {"OS_KEYSTONE_CONFIG_DIR": str(directory)}
        self._start_wsgi("keystone", KEYSTONE_PORT, "keystone.wsgi.api", **environment)

    def _start_placement(self):
        directory = self.directory / "placement"
        sections = {
            "placement_database": {"connection": get_database_url("placement")},
            "keystone_authtoken": AUTHENTICATION,
        }
        write_ini(directory / "placement.conf", sections)
        manage = NOVA_ROOT / "identity/bin/placement-manage"
        self.run("placement", manage, f"--config-dir={directory}", "db", "sync")
        environment = {"OS_PLACEMENT_CONFIG_DIR": str(directory)}
        self._start_wsgi("placement", PLACEMENT_PORT, "placement.wsgi.api", **environment)

    def _create_nova_databases(self):
        manage = NOVA_ROOT / f"nova-{OLD_RELEASE}/bin/nova-manage"
        commands = [
            "api_db sync",
            f"cell_v2 map_cell0 --database_connection={get_database_url('nova_cell0')}",
            "cell_v2 create_cell --name=cell1",
            "db sync",
        ]
        for command in commands:
            option = f"--config-dir={self.directory / CONTROL_NODES[0] / 'nova'}"
            self.run("nova-manage", manage, option, *command.split())

    def _register_endpoints(self):
        identity = self.connect().identity
        urls = {"compute": f"{API_PORT}/v2.1", "placement": PLACEMENT_PORT}
        for service_type, suffix in urls.items():
            service = identity.create_service(type=service_type, name=service_type)
            for interface in ("public", "internal"):
                identity.create_endpoint(
                    service_id=service.id,
                    interface=interface,
                    region_id="RegionOne",
                    url=f"http://127.0.0.1:{suffix}",
                )

    def _start_proxy(self):
        servers = [
            f"server {name} 127.0.0.1:{API_PORT + 100 + index} check"
            for index, name in enumerate(CONTROL_NODES)
        ]
        lines = [
            *("global", "nbthread 1", "maxconn 500"),
            f"stats socket {self.directory}/haproxy.sock level admin",
            *("listen nova", "mode http", f"bind 127.0.0.1:{API_PORT}", "retries 0"),
            *("timeout connect 2s", "timeout client 1h", "timeout server 90s", *servers, ""),
        ]
        (self.directory / "haproxy.cfg").write_text("\n".join(lines))
        self.spawn("haproxy", "haproxy", "-f", self.directory / "haproxy.cfg")
        wait_for_port(API_PORT)

    def _build_bundles(self):
        (self.directory / "bundles").mkdir()
        for release in (OLD_RELEASE, NEW_RELEASE):
            directory = self.directory / f"release-{release}"
            arguments = (release, int(release) - 1, OLD_RPC_VERSION, directory, *UNIT_OPTIONS)
            self.run("build", sys.executable, REPOSITORY / "deploy/openstack/build.py", *arguments)
            files = {path.name: path.read_bytes() for path in directory.iterdir()}
            files["manifest.toml"] += REBOOT_TABLE.encode()
            bundle = pack_bundle(files, self.keys.private)
            (self.directory / f"bundles/{release}.bundle").write_bytes(bundle)

    def _issue_certificate(self, name, role):
        credential = certificates.issue_certificate(self.authority, name, role, ["127.0.0.1"])
        directory = self.directory / name
        return certificates.write_credential(
            directory, "node", credential, self.authority.certificate
        )

    def _describe_node(self, name):
        port = 7100 + [*CONTROL_NODES, *COMPUTE_NODES].index(name)
        return {"name": name, "role": name.split("-")[0], "agent_address": f"127.0.0.1:{port}"}

    def _configure_node(self, name):
        directory, node = self.directory / name, self._describe_node(name)
        write_ini(directory / "nova/nova.conf", self._build_nova_settings(name))
        shutil.copy(NOVA_ROOT / f"nova-{OLD_RELEASE}/etc/nova/api-paste.ini", directory / "nova")
        config = {
            "name": name,
            "role": node["role"],
            "listen": node["agent_address"],
            "tls": self._issue_certificate(name, node["role"]),
            "release_key": str(self.directory / "release.pub"),
            "initial_bundle": str(self.directory / f"bundles/{OLD_RELEASE}.bundle"),
            "boot_id_file": str(directory / "boot_id"),
            "variables": {
                "nova_root": str(NOVA_ROOT),
                "nova_config": str(directory / "nova"),
                "api_address": f"127.0.0.1:{API_PORT + 100 + int(name[-1])}",
                "proxy_socket": str(self.directory / "haproxy.sock"),
            },
        }
        (directory / "node.toml").write_bytes(msgspec.toml.encode(config))

    def _build_nova_settings(self, name):
        stub = {"endpoint_override": f"http://127.0.0.1:{STUB_PORT}", **AUTHENTICATION}
        sections = {
            "DEFAULT": {
                "host": name,
                "my_ip": "127.0.0.1",
                "state_path": self.directory / name,
                "transport_url": "rabbit://guest:guest@127.0.0.1/",
                "compute_driver": "persistent_fake.Driver",
                "rpc_ping_enabled": True,
                "max_concurrent_live_migrations": 8,
                "periodic_fuzzy_delay": 1,  # The default delays host discovery by up to 60 s.
                "report_interval": 3,
                "service_down_time": 30,
                "manager_shutdown_timeout": 2,
            },
            "oslo_concurrency": {"lock_path": self.directory / name},
            "keystone_authtoken": AUTHENTICATION,
            "placement": AUTHENTICATION,
            "service_user": {"send_service_user_token": True, **AUTHENTICATION},
            "neutron": stub,
            "glance": stub,
            "cinder": {
                "endpoint_template": f"http://127.0.0.1:{STUB_PORT}/volume/v3",
                **{key: value for key, value in AUTHENTICATION.items() if key != "region_name"},
            },
            "conductor": {"workers": 1},
            "scheduler": {"workers": 1, "discover_hosts_in_cells_interval": 2},
            "quota": {"driver": "nova.quota.NoopQuotaDriver"},
            "vnc": {"enabled": False},
        }
        if name in CONTROL_NODES:
            sections["database"] = {"connection": get_database_url("nova")}
            sections["api_database"] = {"connection": get_database_url("nova_api")}
        return sections

    def _is_api_ready(self):
        with contextlib.suppress(Exception):
            return list(self.connect().compute.hypervisors())
        return False

    def _wait_for_computes(self, *names):
        """A compute reports its traits last, and the scheduler also needs its host mapping."""
        sql = """SELECT host FROM nova_api.host_mappings
            JOIN placement.resource_providers AS providers ON name = host
            JOIN placement.resource_provider_traits ON resource_provider_id = providers.id"""
        wait_until(lambda: {host for [host] in self.query_database(sql)} >= set(names))

    def _configure_server(self):
        token, url = secrets.token_hex(16), f"https://127.0.0.1:{SERVER_PORT}"
        (self.directory / "token").write_text(token)
        tls = self._issue_certificate("server", "orchestrator")
        digest = hashlib.sha256(token.encode()).hexdigest()
        server = {
            "name": "server",
            "listen": url.removeprefix("https://"),
            "url": url,
            "tls": tls,
            "journal": self.postgres.create_database(),
            "release_key": str(self.directory / "release.pub"),
            "bundle_directory": str(self.directory / "bundles"),
            "users": [{"name": "operator", "role": "operator", "token_sha256": digest}],
            "driver": {
                "kind": "openstack",
                "clouds_file": str(self.directory / "clouds.yaml"),
                "cloud": "lab",
                "initial_release": OLD_RELEASE,
                "max_unpinning_hosts": 3,
                "nodes": [self._describe_node(name) for name in (*CONTROL_NODES, *COMPUTE_NODES)],
            },
        }
        client = {
            "urls": [url],
            "authority": tls.authority,
            "token_file": str(self.directory / "token"),
        }
        config = msgspec.toml.encode({"server": server, "client": client})
        (self.directory / "hitless.toml").write_bytes(config)
