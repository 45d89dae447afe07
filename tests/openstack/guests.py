"""The long-lived virtual machines, and the port through which the clients reach them."""

import json
import socket
from typing import NamedTuple

from tests.openstack.nodes import COMPUTE_NODES, INFRA_NODE
from tests.openstack.waiting import map_concurrently, wait_until

RESOURCE_NAME = "lab"  # Of the image, the flavor, the network and the security group.
ECHO_PORT, WRITE_PORT = 7, 8
GUESTS_PER_HOST = 2


class Guest(NamedTuple):
    server_id: str
    address: str
    volume_id: str


def read_guests(cloud):
    return [Guest(*item) for item in json.loads((cloud.directory / "guests.json").read_text())]


def is_listening(address):
    with socket.socket() as connection:
        connection.settimeout(1)
        return connection.connect_ex((address, ECHO_PORT)) == 0


def create_guests(cloud):
    connection = cloud.connect()
    image = connection.image.create_image(
        RESOURCE_NAME,
        data=cloud.image_file.read_bytes(),
        disk_format="raw",
        container_format="bare",
    )
    flavor = connection.compute.create_flavor(name=RESOURCE_NAME, ram=128, vcpus=1, disk=1)
    network = _create_network(cloud, connection.network)

    def create_guest(host):
        volume = connection.create_volume(1)
        server = connection.compute.create_server(
            name="guest",
            image_id=image.id,
            flavor_id=flavor.id,
            networks=[{"uuid": network.id}],
            security_groups=[{"name": RESOURCE_NAME}],
            host=host,
        )
        server = connection.compute.wait_for_server(server, interval=1, wait=300)
        address = server.addresses[RESOURCE_NAME][0]["addr"]
        wait_until(lambda: is_listening(address), 120, f"the boot of {address}")
        connection.compute.create_volume_attachment(server, volume.id)
        connection.block_storage.wait_for_status(volume, "in-use", interval=1, wait=120)
        return Guest(server.id, address, volume.id)

    guests = map_concurrently(create_guest, COMPUTE_NODES * GUESTS_PER_HOST)
    (cloud.directory / "guests.json").write_text(json.dumps(guests))


def _create_network(cloud, neutron):
    network = neutron.create_network(name=RESOURCE_NAME)
    neutron.create_subnet(network_id=network.id, cidr="192.168.0.0/22", ip_version=4)
    group = neutron.create_security_group(name=RESOURCE_NAME)
    ports = {"port_range_min": ECHO_PORT, "port_range_max": WRITE_PORT}
    for rule in ({"protocol": "icmp"}, {"protocol": "tcp", **ports}):
        neutron.create_security_group_rule(security_group_id=group.id, direction="ingress", **rule)
    port = neutron.create_port(network_id=network.id, name="clients", binding_host_id=INFRA_NODE)
    # A veth's packet socket would overflow if the clients' own ovs-vswitchd stalled for 0.4 s.
    cloud.infra.run_script(f"""
        ovs-vsctl add-port br-int guests -- set Interface guests type=internal mtu_request=1400 \\
            'mac="{port.mac_address}"' external_ids:iface-id={port.id}
        ip link set guests txqueuelen 10000 up
        ethtool -K guests tx off
        ip address add {port.fixed_ips[0]["ip_address"]}/22 dev guests
    """)
    return network
