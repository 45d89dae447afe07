"""The storage node's NBD servers, which stand in for the customer's SAN."""

import os
import sys

from hitless_cloud.deployment import nbdkit_start
from hitless_cloud.services.hypervisor.priority import WORKER_PRIORITY
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.launcher.node_init import NODE_MOUNT
from hitless_lab.launcher.topology import list_nbd_ports
from hitless_lab.launcher.units import Unit, is_partitioned

_VOLUME_DIRECTORY = f"{NODE_MOUNT}/disk/volumes"
_RECORD_DIRECTORY = f"{NODE_MOUNT}/disk/volume-records"
_EXPORT_SIZE = "16000G"  # Sparse, and below the largest file of ext4.

BOOT_COMMAND = ("mkdir", "-p", _VOLUME_DIRECTORY, _RECORD_DIRECTORY)


def initialize_records(node: LabNode) -> None:
    """Do what a deployment does for a new node. A replaced disk lacks this."""
    directory = node.disk_directory / os.path.basename(_RECORD_DIRECTORY)
    directory.mkdir(exist_ok=True)
    (directory / nbdkit_start.COMPLETE_MARKER).touch()


def configure_nbd_servers(description: LabDescription, node: LabNode) -> list[Unit]:
    server = [sys.executable, "-IS", nbdkit_start.__file__, node.addresses["storage"]]
    # A real SAN does not wait for the hosts' real-time threads.
    host_count = len(description.get_local_nodes("host"))
    if is_partitioned(host_count) and not description.scenario.fleet.control_groups:
        server = ["chrt", "--rr", str(WORKER_PRIORITY), *server]
    exports = (_VOLUME_DIRECTORY, _RECORD_DIRECTORY, f"size={_EXPORT_SIZE}")
    return [
        Unit(f"nbdkit-{port}", (*server, str(port), *exports))
        for port in list_nbd_ports(description.scenario)
    ]
