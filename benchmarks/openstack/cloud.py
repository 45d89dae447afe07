"""Real Nova and Placement with fake computes. Every process ends with the PID namespace."""

import json
import os
import socket
import subprocess
import time
from pathlib import Path

INSTALL_DIRECTORY = (Path(__file__).parents[2] / ".openstack").resolve()
PROGRAMS = INSTALL_DIRECTORY / "2025.2/bin"
ROOT = INSTALL_DIRECTORY / "debian-12"
ENDPOINTS = {"compute": "http://127.0.0.1:8774/v2.1", "placement": "http://127.0.0.1:8778"}
_COMPUTE_PROCESS_COUNT = 4
_START_TIMEOUT_S = 120
_PASTE = """
[composite:osapi_compute]
use = call:nova.api.openstack.urlmap:urlmap_factory
/v2.1: api
[pipeline:api]
pipeline = request_id faults context router
[filter:request_id]
paste.filter_factory = nova.api.compute_req_id:ComputeReqIdMiddleware.factory
[filter:faults]
paste.filter_factory = nova.api.openstack:FaultWrapper.factory
[filter:context]
paste.filter_factory = nova.api.auth:NovaKeystoneContext.factory
[app:router]
paste.app_factory = nova.api.openstack.compute:APIRouterV21.factory
"""
_DATABASE = "connection = mysql+pymysql://root@127.0.0.1"
_NOVA = f"""
[DEFAULT]
my_ip = 127.0.0.1
state_path = {{directory}}
transport_url = rabbit://guest:guest@127.0.0.1/
compute_driver = fake.Driver
max_concurrent_live_migrations = 4
report_interval = 60
service_down_time = 600
[oslo_concurrency]
lock_path = {{directory}}
[api_database]
{_DATABASE}/nova_api
[database]
{_DATABASE}/nova
[conductor]
workers = 2
[scheduler]
workers = 2
[quota]
driver = nova.quota.NoopQuotaDriver
""" + "".join(
    f"[{name}]\nauth_type = admin_token\ntoken = admin\nendpoint_override = http://127.0.0.1:{port}\n"
    for name, port in (("placement", 8778), ("glance", 9292), ("neutron", 9292))
)
_PLACEMENT = f"[api]\nauth_strategy = noauth2\n[placement_database]\n{_DATABASE}/placement\n"
_SERVER_TABLES = (
    *("nova.instances", "nova.instance_extra", "nova.instance_info_caches"),
    *("nova.instance_system_metadata", "nova_api.instance_mappings", "nova_api.request_specs"),
    *("placement.consumers", "placement.allocations"),
)


def wait_until(condition):
    deadline = time.monotonic() + _START_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} is still false after {_START_TIMEOUT_S} s")
        time.sleep(0.5)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def run_sql(sql):
    command = ["chroot", ROOT, "mariadb", "--no-defaults", "-h127.0.0.1", "-N", "-e", sql]
    return subprocess.check_output(command, text=True).split()


def start_cloud(directory, host_count):
    """Return the path of its clouds.yaml."""

    def spawn(name, *command):
        with open(directory / f"{name}.log", "ab") as log:
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def spawn_service(name, *arguments):
        script = Path(__file__).with_name("services.py")
        spawn(name, PROGRAMS / "python", "-P", script, directory, name, *arguments)

    def spawn_program(command):
        program, *arguments = command.split()
        option = f"--config-file={directory}/{program.partition('-')[0]}.conf"
        return spawn(program, PROGRAMS / program, option, *arguments)

    def run_program(command):
        if spawn_program(command).wait():
            raise RuntimeError(f"{command} failed; its log is in {directory}")

    (directory / "nova.conf").write_text(_NOVA.format(directory=directory))
    (directory / "api-paste.ini").write_text(_PASTE)
    (directory / "placement.conf").write_text(_PLACEMENT)
    _start_backing_services(spawn)
    run_program("placement-manage db sync")
    spawn_service("placement-api")
    for command in ("api_db sync", "cell_v2 map_cell0", "cell_v2 create_cell", "db sync"):
        run_program(f"nova-manage {command}")
    spawn_service("stubs")
    spawn_program("nova-conductor")
    for index in range(_COMPUTE_PROCESS_COUNT):
        bounds = (host_count * i // _COMPUTE_PROCESS_COUNT for i in (index, index + 1))
        spawn_service("computes", *bounds)
    sql = "SELECT COUNT(DISTINCT resource_provider_id) FROM placement.inventories"
    wait_until(lambda: run_sql(sql) != ["0"])
    spawn_service("nova-api")
    spawn_program("nova-scheduler")
    wait_until(lambda: run_sql(sql) == [str(host_count)])
    run_program("nova-manage cell_v2 discover_hosts")
    cloud = {f"{name}_endpoint_override": url for name, url in ENDPOINTS.items()}
    path = directory / "clouds.yaml"
    path.write_text(json.dumps({"clouds": {"benchmark": cloud | {"auth_type": "none"}}}))
    return path


def _start_backing_services(spawn):
    if os.getpid() != 1:
        raise RuntimeError("run this under `unshare --net --pid --fork --mount-proc`")
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", ROOT / "tmp"])
    for name in ("dev", "proc"):
        subprocess.check_call(["mount", "--rbind", f"/{name}", ROOT / name])
    variables = (f"{name}=/tmp/rabbitmq" for name in ("RABBITMQ_MNESIA_BASE", "RABBITMQ_LOG_BASE"))
    broker = ("RABBITMQ_NODENAME=rabbit@localhost", "/usr/lib/rabbitmq/bin/rabbitmq-server")
    spawn("rabbitmq", "chroot", ROOT, "env", "HOME=/tmp", *variables, *broker)
    options = ["--no-defaults", "--user=root", "--datadir=/tmp/mariadb", "--tmpdir=/tmp"]
    spawn("mariadb", "chroot", ROOT, "mariadb-install-db", *options, "--force").wait()
    options += ["--socket=/tmp/mariadb.sock", "--skip-grant-tables", "--skip-networking=0"]
    options += ["--max-connections=1000", "--innodb-buffer-pool-size=1G"]
    spawn("mariadb", "chroot", ROOT, "mariadbd", *options)
    wait_until(lambda: is_listening(3306) and is_listening(5672))
    for name in ("placement", "nova_api", "nova", "nova_cell0"):
        run_sql(f"CREATE DATABASE {name} CHARACTER SET utf8")


def copy_server(server_id, copy_count, host_count):
    """Copy the rows of the cloud's only server, since 9,000 builds would take an hour."""
    new_id = "CONCAT('00000000-0000-4000-8000-', LPAD(seq, 12, '0'))"
    overrides = dict.fromkeys(("host", "node", "launched_on"), "n.host")
    overrides |= {"compute_id": "n.id", "resource_provider_id": "p.id"}
    overrides |= {name: f"t.{name} - INTERVAL seq MINUTE" for name in ("created_at", "updated_at")}
    for name in ("uuid", "instance_uuid", "consumer_id", "spec"):
        overrides[name] = f"REPLACE(t.{name}, '{server_id}', {new_id})"
    for table in _SERVER_TABLES:
        columns = run_sql(
            "SELECT column_name FROM information_schema.columns"
            f" WHERE CONCAT(table_schema, '.', table_name) = '{table}' AND column_name != 'id'"
        )
        run_sql(
            f"INSERT INTO {table} (`{'`, `'.join(columns)}`)"
            f" SELECT {', '.join(overrides.get(name, f't.`{name}`') for name in columns)}"
            f" FROM nova.seq_1_to_{copy_count}"
            f" JOIN nova.compute_nodes n ON n.host = CONCAT('compute-', seq % {host_count})"
            f" JOIN placement.resource_providers p ON p.uuid = n.uuid JOIN {table} t"
        )
    run_sql(f"ANALYZE TABLE {', '.join(_SERVER_TABLES)}")
