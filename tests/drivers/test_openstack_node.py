"""The commands that a generated OpenStack manifest runs on nodes, with a real HAProxy."""

import concurrent.futures
import http.server
import socket
import subprocess
import threading
import time
import types

import pytest

from hitless_openstack.node import ovn, preflight, proxy
from hitless_openstack.node.programs import CommandError
from tests.drivers.hold_proxy import is_serving
from tests.support.waiting import block_until

pytestmark = pytest.mark.timeout(60)
OPTIONS = """\ufeff[DEFAULT]
rpc_ping_enabled = True
api_workers = 8
[database]
connection = mysql+pymysql://nova:p%40ss@db/nova
[oslo_messaging_rabbit]
use_queue_manager = "true"
[ovn]
ovn_nb_connection = tcp:db:6641
live_migration_activation_strategy =
[keystone_authtoken]
password = secret
"""
UNIT = """LoadState=loaded
Restart=on-failure
KillMode=process
TimeoutStopUSec=10min
ExecStart=/usr/bin/env $HITLESS_RUN program
EnvironmentFiles=/units/NAME.env
EnvironmentFiles=/units/unpinned.env
"""
PROCESSES = """nova-conductor     /usr/bin/python3 /usr/bin/nova-conductor
timer.service      /usr/bin/python3 /usr/bin/nova-manage db archive_deleted_rows
metrics.service    /usr/bin/nova-metrics-exporter
backup.service     /opt/nova-tools/bin/rsync /etc/nova/nova-compute.conf
docker-1.scope     /usr/bin/python3 /usr/bin/nova-conductor
other.service      sleep
"""
CELLS = """| Name | UUID | Transport URL | Database Connection | Disabled |
| cell0 | 00000000-0000-0000-0000-000000000000 | none:/ | mysql://nova:****@db/nova_cell0 | False |
| cell1 | 5d0c1c0e-6a53-4f0b-9d57-0c3f6b1e7a11 | rabbit:/ | mysql://nova:****@db/nova | False |
"""


class ApiHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.path, self.headers["X-Auth-Token"]))
        if self.path == "/slow":
            self.server.may_reply.wait()
        self.send_response(404 if self.path == "/missing" else 200)
        self.send_header("X-Subject-Token", "token")
        self.end_headers()

    do_POST = do_GET

    def log_message(self, *arguments):
        pass


@pytest.fixture
def lab(tmp_path):
    """One HAProxy, whose servers a and b are the same API."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ApiHandler) as api:
        api.requests, api.may_reply = [], threading.Event()
        threading.Thread(target=api.serve_forever, args=(0.01,)).start()
        address = f"127.0.0.1:{api.server_port}"
        (tmp_path / "haproxy.cfg").write_text(
            f"global\nmaxconn 10\nnbthread 1\nstats socket {tmp_path}/admin level admin\n"
            f"listen api\nmode http\nbalance first\nbind {tmp_path}/front\n"
            f"server a {address}\nserver b {address}\n"
        )
        (tmp_path / "api.conf").write_text(f"{OPTIONS}auth_url = http://{address}\n")
        command = ["haproxy", "-q", "-f", tmp_path / "haproxy.cfg"]
        with subprocess.Popen(command) as haproxy:
            block_until(lambda: is_serving(str(tmp_path / "admin"), haproxy), 50)
            yield types.SimpleNamespace(api=api, sockets=[str(tmp_path / "admin")])
            api.may_reply.set()
            haproxy.kill()
        api.shutdown()


def list_serving(lab):
    return proxy.list_serving(proxy.list_servers(lab.sockets[0], "api", "a"))


def test_drain_waits_for_requests_and_keeps_the_last_replica(lab, tmp_path):
    with socket.socket(socket.AF_UNIX) as client, concurrent.futures.ThreadPoolExecutor() as pool:
        client.connect(str(tmp_path / "front"))
        client.sendall(b"GET /slow HTTP/1.0\r\n\r\n")
        while not lab.api.requests:
            time.sleep(0.01)
        drain = pool.submit(proxy.drain_replica, lab.sockets, "api", "a", 60)
        finished = concurrent.futures.wait([drain], timeout=0.5).done
        lab.api.may_reply.set()
        drain.result()
        assert not finished
        assert b" 200 " in client.recv(100)
    with pytest.raises(CommandError, match="b is the only server of api"):
        proxy.drain_replica(lab.sockets, "api", "b", 60)
    assert list_serving(lab) == ["b"]


def test_replica_returns_only_after_its_warm_up(lab, tmp_path):
    files = [tmp_path / "api.conf"]
    proxy.drain_replica(lab.sockets, "api", "a", 60)
    with pytest.raises(CommandError, match="/missing: HTTP 404"):
        proxy.enable_replica(lab.sockets, "api", "a", "http", "/missing", files, "api")
    assert list_serving(lab) == ["b"]
    proxy.enable_replica(lab.sockets, "api", "a", "http", "/ports", files, "api")
    assert ("/ports", "token") in lab.api.requests
    assert list_serving(lab) == ["a", "b"]


def test_preflight_accepts_a_replica_that_a_switch_drains(lab):
    def list_problems():
        facts = {"node": "b", "proxy_sockets": lab.sockets}
        component = {"backend": "api", "holds_backups": False}
        return list(preflight._check_proxies(facts, "api", component))

    proxy.drain_replica(lab.sockets, "api", "a", 60)
    assert list_problems() == []
    proxy.send_command(lab.sockets[0], "set server api/a state maint")
    [problem] = list_problems()
    assert problem.endswith(preflight.NO_REPLICA_PROBLEM)


def test_replica_stays_in_an_operators_maintenance(lab, tmp_path):
    proxy.send_command(lab.sockets[0], "set server api/a state maint")
    proxy.drain_replica(lab.sockets, "api", "a", 60)
    proxy.enable_replica(lab.sockets, "api", "a", "http", "", [tmp_path / "api.conf"], "api")
    assert proxy.list_servers(lab.sockets[0], "api", "a")["a"]["status"] == "MAINT"


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("enabled = True", "enabled = no", "rpc_ping_enabled"),
        ('"true"', "false", "use_queue_manager"),
        ("api_workers = 8", "", "api_workers"),
        ("strategy =", "strategy = rarp", "live_migration_activation_strategy"),
        ("[ovn]", "[upgrade_levels]\ncompute = auto\n[ovn]", "[upgrade_levels]"),
        ("[ovn]", "[libvirt]\nlive_migration_downtime = 501\n[ovn]", "downtime <= 500"),
        ("[ovn]", "[libvirt]\nlive_migration_timeout_action = force_complete\n[ovn]", "= abort"),
        ("password = secret", "", "[keystone_authtoken] password"),
        ("password = secret", "secret", "is not an INI file"),
        ("=loaded", "=not-found", "does not exist"),
        ("on-failure", "always", "Restart=on-failure"),
        ("=10min", "=9min 59s", "needs TimeoutStopSec=600"),
        ("=process", "=mixed", "KillMode=process"),
        ("$HITLESS_RUN", "", "so it stays old"),
        ("unpinned.env", "", "lacks EnvironmentFile=-/units/unpinned.env"),
        ("****@db/nova ", "****@other/nova ", "other/nova of the cell cell1"),
        ("cron.service", "nova-metadata.service", "nova-metadata.service is no component"),
        ("cron.service", "openstack-nova-serialproxy.service", "serialproxy.service is no comp"),
        ("sleep", "/usr/bin/python3.11 -s /opt/bin/nova-serialproxy", "other.service is no"),
        ("sleep", "(wsgi:nova-api) -k start", "other.service is no component"),
        ("sleep", "uwsgi --module nova.wsgi.metadata:application", "other.service is no"),
        ("OpenSSH", "", "needs the program ssh"),
        ("repair runs", "", "needs keep-taps-up.service"),
        ("86400000", "5000", "stats-update-interval=86400000"),
        ("hook exists", "", "executable /etc/libvirt/hooks/qemu.d/release-ports"),
        ('"0"', "", "other_config:flow-limit=0"),
        ('"false"', '"true"', "ovn-match-northd-version=true would"),
    ],
)
def test_preflight_names_each_dangerous_setting(monkeypatch, tmp_path, old, new, expected):
    path, replacement = tmp_path / "project.conf", [old, old]

    def run_program(*arguments):
        unit = UNIT.replace("NAME", arguments[-1])
        outputs = {
            "show": unit,
            "list-units": "cron.service",
            "list_cells": CELLS,
            "external_ids:ovn-match-northd-version": '"false"',
            "datapath_type=netdev": "br-int",
            "dpdk_initialized": "false",
            "other_config:flow-limit": '"0"',
            "ssh": "OpenSSH",
            "-x": "hook exists",
            "is-active": "repair runs",
            "other_config:stats-update-interval": '"86400000"',
            "ps": PROCESSES,
        }
        [verb] = outputs.keys() & arguments
        output = outputs[verb].replace(*replacement)
        if verb in ("-x", "is-active", "ssh") and not output:
            raise CommandError("test exited with 1")
        return output

    def check_node():
        path.write_text(OPTIONS.replace(*replacement), newline="\r\n")
        preflight.check_node(facts)

    for module in (preflight, ovn):
        monkeypatch.setattr(module, "run_program", run_program)
    common = {"backend": "", "is_rpc_server": True, "has_warm_up": True, "config_files": [path]}
    common |= {"stop_timeout_s": 600, "holds_backups": False}
    names = ("nova-conductor", "nova-compute", "neutron-api", "libvirtd", "ovn-controller")
    facts = {
        "node": "a",
        "unit_directory": "/units",
        "components": {n: common | {"project": n.split("-")[0], "unit": n} for n in names},
        "prefixes": {"nova": [], "ovn": [], "libvirt": []},
        "cell_config_files": [],
        "is_ovn_central_first": False,
    }
    check_node()
    replacement[1] = new
    with pytest.raises(CommandError) as caught:
        check_node()
    assert all(expected in line for line in str(caught.value).splitlines())
