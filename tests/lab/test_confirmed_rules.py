"""`rules_applied: true` stays true through random rule changes, migrations, deletions and cuts."""

import collections
import contextlib
import random
import socket
import subprocess
import time

import pytest

from hitless_lab.guest.protocol import DENIED_PORT, SERVICE_PORT, Operation, encode_request
from hitless_lab.guests import build_rules
from tests.lab.test_guest_traffic import Cloud
from tests.support.lab import LAB_COMMAND, run_lab_command, write_scenario
from tests.support.waiting import block_until

pytestmark = [pytest.mark.lab, pytest.mark.chaos]
HOSTS, SERVER_COUNT, ROUND_COUNT, CUT_S = ("host-0", "host-1"), 4, 4, 12
TOGGLED_RULE = {"protocol": "udp", "port_min": DENIED_PORT, "port_max": DENIED_PORT}


class Tenant:
    """Changes one rule of each server, and holds the cloud to each confirmation until the next."""

    def __init__(self, cloud, generator):
        self.cloud, self.generator = cloud, generator
        self.servers, self.deleted_servers = [], []
        self.counts = collections.Counter()

    def create_server(self):
        server = self.cloud.create_server([*build_rules(0), TOGGLED_RULE])
        server.is_open, server.is_confirmed = True, False
        self.servers.append(server)

    def toggle_rule(self, server):
        server.is_open, server.is_confirmed = not server.is_open, False
        rules = build_rules(0) + [TOGGLED_RULE] * server.is_open
        self.cloud.call_api("PUT", f"{server.path}/rules", {"rules": rules})

    def delete_server(self):
        server = self.servers.pop(self.generator.randrange(len(self.servers)))
        self.cloud.call_api("DELETE", server.path)
        self.deleted_servers.append(server)

    def is_answered(self, server, port):
        with self.cloud.open_socket(
            self.cloud.client.network_namespace, socket.SOCK_DGRAM
        ) as probe:
            probe.settimeout(0.15)
            probe.sendto(encode_request(Operation.ECHO, 0), (server.floating_address, port))
            with contextlib.suppress(TimeoutError):
                return bool(probe.recv(100))
        return False

    def check_server(self, server):
        server.is_confirmed |= self.cloud.call_api("GET", server.path)["rules_applied"]
        if server.is_confirmed and server.is_open:
            # The guest may be paused, so only one that answers on its other port is judged.
            is_blocked = all(
                not self.is_answered(server, DENIED_PORT) and self.is_answered(server, SERVICE_PORT)
                for _ in range(5)
            )
            assert not is_blocked, f"the confirmed rule of {server.id} admits nothing"
        elif server.is_confirmed:
            is_admitted = self.is_answered(server, DENIED_PORT)
            assert not is_admitted, f"{server.id} answers on a port whose closure was confirmed"
        self.counts[server.is_confirmed, server.is_open] += 1

    def check_servers(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            for server in self.servers:
                self.check_server(server)

    def check_convergence(self):
        for server in self.servers:
            block_until(lambda s=server: self.check_server(s) or s.is_confirmed, 30)
        for server in self.deleted_servers:
            block_until(lambda s=server: not self.cloud.list_copies(s.id), 30)
            assert not self.is_answered(server, SERVICE_PORT)


@pytest.fixture
def cloud(tmp_path):
    fleet = {
        "control_node_count": 1,
        "network_node_count": 2,
        "host_count": 2,
        "host_classes": [{"count": 2, "memory_mib": 128}],
        "reboot_required_ranges": [],
    }
    guests, migration = {"sizes": [{"memory_mib": 4, "count": 1}]}, {"host_mib_per_s": 4}
    path = write_scenario(tmp_path, "smoke", fleet=fleet, guests=guests, migration=migration)
    run_lab_command("up", path, "--directory", tmp_path / "lab")
    try:
        created = Cloud(tmp_path / "lab")
        with created.sockets:
            yield created
    finally:
        run_lab_command("down", "--directory", tmp_path / "lab")


def run_round(cloud, tenant, generator, *, is_source_cut):
    """Drain a host, and cut one end's management link while a guest is being copied."""
    while len(tenant.servers) < SERVER_COUNT:
        tenant.create_server()
    for server in tenant.servers:
        if not server.is_open and generator.random() < 0.8:
            tenant.toggle_rule(server)
    tenant.check_convergence()
    source = cloud.list_copies(generator.choice(tenant.servers).id)[0].node
    (destination,) = set(HOSTS) - {source}
    command = [*LAB_COMMAND, "exec", *cloud.options, "--", "hitless", "host", "drain", source]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as drain:
        block_until(lambda: any(len(cloud.list_copies(s.id)) == 2 for s in tenant.servers), 60)
        time.sleep(generator.uniform(0, 0.5))
        with cloud.cut_links("management", source if is_source_cut else destination):
            for server in generator.sample(tenant.servers, SERVER_COUNT):
                tenant.toggle_rule(server)
            tenant.check_servers(generator.uniform(0, CUT_S))
            tenant.delete_server()
            tenant.check_servers(CUT_S / 2)
        for _ in range(5):
            tenant.toggle_rule(generator.choice(tenant.servers))
            tenant.check_servers(generator.uniform(0, 1))
        block_until(lambda: tenant.check_servers(0.1) or drain.poll() is not None, 120)
    if drain.returncode:  # It has paused for the unreachable host.
        cloud.run_hitless("host", "drain", source)
    cloud.run_hitless("host", "uncordon", source)
    tenant.check_convergence()


@pytest.mark.parametrize("seed", [1, 2])
def test_confirmed_rules_are_enforced_until_the_next_change(cloud, seed):
    generator = random.Random(seed)
    tenant = Tenant(cloud, generator)
    for index in range(ROUND_COUNT):
        run_round(cloud, tenant, generator, is_source_cut=bool(index % 2))
    print(f"{seed=}: checks by (confirmed, open): {dict(tenant.counts)}")
    assert tenant.counts[True, True] and tenant.counts[True, False]
