"""Guests' traffic through migrations, narrow paths and foreign changes, in one running cloud."""

import asyncio
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import time
import types

import pytest

from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.checker.limits import PING_TIMEOUT_S
from hitless_lab.description import load_description
from hitless_lab.guest.protocol import SERVICE_PORT, Operation, encode_request
from hitless_lab.guests import build_rules
from hitless_lab.launcher.commands import open_descriptor
from hitless_lab.launcher.control import (
    ControlRequest,
    LinkCut,
    get_supervisor_pid,
)
from hitless_lab.launcher.control import send_request as send_control_request
from hitless_lab.launcher.network import get_link_name
from hitless_lab.processes import list_processes
from tests.support.lab import LAB_COMMAND, run_lab_command, write_scenario
from tests.support.waiting import block_until

pytestmark = [pytest.mark.lab, pytest.mark.xdist_group("guest_traffic")]
REPLY_COUNT, DOWNLOAD_SIZE = 20, 200_000


class Cloud:
    def __init__(self, directory):
        self.options = ("--directory", directory)
        self.description = load_description(directory)
        self.client = self.description.client
        self.sockets = contextlib.ExitStack()

    def run_hitless(self, *arguments, expected_code=0):
        command = ("exec", *self.options, "--", "hitless", *arguments)
        return run_lab_command(*command, expected_code=expected_code)

    def call_api(self, method, path, body=None):
        description = self.description
        command = [*self.client.command_prefix, "curl", "-sS", "--fail-with-body", "--noproxy", "*"]
        command += ["--cacert", description.authority, "-X", method, description.api_url + path]
        command += ["-H", f"Authorization: Bearer {description.tenants[0].token}"]
        content = json.dumps(body, indent=2) if body else None
        command += ["--data-binary", "@-"] if body else []
        return json.loads(subprocess.check_output(command, input=content, text=True) or "null")

    def create_server(self, rules):
        """Return the server once it runs."""
        server = self.call_api("POST", "/v1/servers", {"memory_mib": 4, "rules": rules})
        path = f"/v1/servers/{server['id']}"
        block_until(lambda: self.call_api("GET", path)["status"] == "running")
        return types.SimpleNamespace(**server, path=path)

    def list_copies(self, guest_id):
        """A migrating guest has a process on each of its two hosts."""
        return [item for item in list_processes(self.description) if item.guest_id == guest_id]

    def open_socket(self, namespace, kind=socket.SOCK_DGRAM, port=0):
        with open_descriptor(str(namespace)) as descriptor, enter_network_namespace(descriptor):
            opened = self.sockets.enter_context(socket.socket(type=kind))
        opened.bind(("", port))
        opened.settimeout(5)
        return opened

    def is_answered(self, guest):
        client = self.open_socket(self.client.network_namespace)
        client.settimeout(PING_TIMEOUT_S)
        client.sendto(encode_request(Operation.ECHO, 0), (guest.floating_address, SERVICE_PORT))
        with client, contextlib.suppress(TimeoutError):
            return bool(client.recv(100))
        return False

    @contextlib.contextmanager
    def cut_links(self, network, *nodes):
        def send_command(command):
            request = ControlRequest(command, nodes, cut=LinkCut("test", network))
            asyncio.run(send_control_request(self.description.directory, request))

        send_command("cut_link")
        try:
            yield
        finally:
            send_command("restore_link")

    @contextlib.contextmanager
    def stop_network_agents(self, *nodes):
        processes = list_processes(self.description)
        pids = [p.pid for p in processes if p.node in nodes and p.component == "network_agent"]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    directory = tmp_path_factory.mktemp("traffic")
    path = write_scenario(directory, "smoke", guests={"sizes": [{"memory_mib": 4, "count": 6}]})
    run_lab_command("up", path, "--directory", directory / "lab")
    try:
        created = Cloud(directory / "lab")
        with created.sockets:
            yield created
    finally:
        run_lab_command("down", "--directory", directory / "lab")


def get_namespace(process):
    return f"/proc/{process.pid}/ns/net"


def receive_datagrams(receiver):
    datagrams = []
    with contextlib.suppress(TimeoutError):
        while len(datagrams) < 1000:
            receiver.settimeout(5 if len(datagrams) < REPLY_COUNT else 0.5)
            datagrams.append(receiver.recv(100))
    return datagrams


def assert_only_replies_arrive(cloud, server, receiver, reply_address):
    for _ in range(REPLY_COUNT):
        cloud.open_socket(cloud.client.network_namespace).sendto(b"unsolicited", reply_address)
        server.sendto(b"reply", reply_address)
    assert receive_datagrams(receiver) == [b"reply"] * REPLY_COUNT


def send_request(cloud, process, server):
    """Return a socket in the guest that has sent to `server`, and its address as seen there."""
    sender = cloud.open_socket(get_namespace(process))
    sender.sendto(b"request", (cloud.client.addresses["public"], server.getsockname()[1]))
    return sender, server.recvfrom(100)[1]


def test_replies_to_one_datagram_arrive_after_a_migration(cloud):
    guest, server = cloud.description.guests[0], cloud.open_socket(cloud.client.network_namespace)
    (source,) = cloud.list_copies(guest.guest_id)
    sender, reply_address = send_request(cloud, source, server)
    sender.close()  # A socket of this process would not migrate.
    cloud.run_hitless("host", "drain", source.node)
    cloud.run_hitless("host", "uncordon", source.node)

    (destination,) = cloud.list_copies(guest.guest_id)
    assert destination.node != source.node
    receiver = cloud.open_socket(get_namespace(destination), port=reply_address[1])
    assert_only_replies_arrive(cloud, server, receiver, reply_address)


def test_replies_on_a_new_flow_arrive_while_the_routes_name_the_source(cloud):
    server = cloud.open_socket(cloud.client.network_namespace)
    source = cloud.list_copies(cloud.description.guests[0].guest_id)[0].node
    log_path = cloud.description.get_node(source).log_directory / "node_agent.log"
    log_length = len(log_path.read_text())

    def list_departures():
        return re.findall(r"migrated (\S+) to", log_path.read_text()[log_length:])

    command = [*LAB_COMMAND, "exec", *cloud.options, "--", "hitless", "host", "drain", source]
    with subprocess.Popen(command) as drain, cloud.stop_network_agents("network-0", "network-1"):
        block_until(list_departures)
        (destination,) = (p for p in cloud.list_copies(list_departures()[0]) if p.node != source)
        sender, reply_address = send_request(cloud, destination, server)
        with sender:
            assert_only_replies_arrive(cloud, server, sender, reply_address)
    assert drain.returncode == 0
    cloud.run_hitless("host", "uncordon", source)


def test_download_passes_a_path_with_an_mtu_of_1400(cloud):
    guest, client = cloud.description.guests[2], cloud.client
    router = ["nsenter", f"--net=/proc/{get_supervisor_pid(cloud.description.directory)}/ns/net"]
    route = [client.addresses["public"], "dev", get_link_name(client, "public")]
    route += ["via", client.addresses["public"], "onlink"]
    subprocess.run([*router, "ip", "route", "replace", *route, "mtu", "1400"], check=True)
    connection = cloud.open_socket(client.network_namespace, socket.SOCK_STREAM)
    connection.connect((guest.floating_address, SERVICE_PORT))
    connection.sendall(encode_request(Operation.STREAM, 0, DOWNLOAD_SIZE, 0))
    with connection, connection.makefile("rb") as file:
        assert len(file.read(DOWNLOAD_SIZE)) == DOWNLOAD_SIZE


def test_change_of_2000_rules_takes_effect_within_5_s(cloud):
    fillers = [
        {"protocol": "udp", "port_min": 1 + i, "port_max": 9000, "source_network": f"11.0.{i}.0/24"}
        for i in range(250)
    ] + build_rules(1752)[3:]
    server = cloud.create_server(fillers)
    assert not cloud.is_answered(server)
    rule = {"protocol": "udp", "port_min": SERVICE_PORT, "port_max": SERVICE_PORT}
    for rules, is_open in ([*fillers, rule], True), (fillers, False):
        assert len(rules) == 1999 + is_open
        started_at = time.monotonic()
        cloud.call_api("PUT", f"{server.path}/rules", {"rules": rules})
        block_until(lambda: cloud.call_api("GET", f"{server.path}/rules")["rules_applied"])
        assert time.monotonic() - started_at < 5
        assert cloud.is_answered(server) == is_open


def test_guest_is_reachable_although_no_network_node_hears_a_conductor(cloud):
    with cloud.cut_links("management", "network-0", "network-1"):
        server = cloud.create_server(build_rules(3))
        assert all(cloud.is_answered(server) for _ in range(8))
    block_until(
        lambda: all(
            m["reachable"] for m in json.loads(cloud.run_hitless("member", "list", "--json").stdout)
        )
    )
    assert cloud.is_answered(server)


@pytest.mark.parametrize("network", ["public", "tenant"])
def test_traffic_leaves_a_network_node_that_loses_one_link(cloud, network):
    with cloud.cut_links(network, "network-0"):
        time.sleep(5)  # The recovery bound.
        assert all(cloud.is_answered(guest) for guest in cloud.description.guests for _ in range(8))
    cloud.run_hitless("node", "check", "network-0")


@pytest.mark.parametrize("name", ["host-0", "network-0"])
def test_deleted_policy_rules_are_restored(cloud, name):
    node = cloud.description.get_node(name)

    def list_rules():
        return subprocess.check_output([*node.command_prefix, "ip", "rule"], text=True)

    expected = list_rules()
    lines = "rule delete priority 100\nrule delete priority 101\n"
    subprocess.run([*node.command_prefix, "ip", "-batch", "-"], input=lines, text=True, check=True)
    block_until(lambda: list_rules() == expected, timeout_s=2)
    assert all(cloud.is_answered(guest) for guest in cloud.description.guests for _ in range(8))
    cloud.run_hitless("node", "check", name)


def test_node_check_names_what_cannot_be_repaired(cloud):
    node = cloud.description.get_node("host-0")
    script = "ip link delete overlay && ip link add other up type vxlan external dstport 4789"
    with cloud.stop_network_agents(node.name):
        subprocess.run([*node.command_prefix, "sh", "-c", script], check=True)
    result = cloud.run_hitless("node", "check", node.name, expected_code=3)
    assert "the VXLAN device overlay is missing" in result.stdout + result.stderr

    subprocess.run([*node.command_prefix, "ip", "link", "delete", "other"], check=True)
    block_until(lambda: all(map(cloud.is_answered, cloud.description.guests)), timeout_s=5)
    cloud.run_hitless("node", "check", node.name)
