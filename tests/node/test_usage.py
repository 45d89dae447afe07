"""What a node agent measures about its services and its machine."""

import subprocess
import sys

import pytest

from hitless.node.usage import UsageMeter, derive_hardware_class
from hitless.protocol.node_api import NodeRefusedError, ProcessStatus
from hitless.protocol.usage import NODE_AGENT, TRACE_QUERY, fetch_usage

CHILD_PROGRAM = """
import os, sys
content, descriptors = b"x" * (64 << 20), [os.dup(0) for _ in range(100)]
print(flush=True)
sys.stdin.read()
"""


async def test_usage_lists_every_serving_process(node):
    processes = await node.wait_until_settled()

    usage = await fetch_usage(node.client, node.name)

    assert usage.hardware_class == derive_hardware_class()
    assert usage.load.packet_counts["lo"] > 0
    assert {name: item.incarnation for name, item in usage.services.items()} == {
        name: item.incarnation for name, item in processes.items()
    }
    for item in usage.services.values():
        assert min(item.memory_bytes, item.descriptor_count, item.cpu_s) > 0


@pytest.mark.parametrize("is_guest", [False, True])
def test_child_counts_unless_it_has_its_own_pid_namespace(is_guest):
    command = ["unshare", "--fork", *["--pid"] * is_guest, sys.executable, "-c", CHILD_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        parent.stdout.readline()
        status = ProcessStatus("service", "1", "incarnation", parent.pid, "serving")

        usage = UsageMeter().measure_services([status])["service"]

    assert (usage.memory_bytes > 64 << 20, usage.descriptor_count > 100) == (not is_guest,) * 2


def test_hardware_class_names_product_cpu_and_network_drivers(tmp_path):
    for directory in ("proc", "sys/class/dmi/id", "sys/class/net/eth0/device", "mlx5_core"):
        (tmp_path / directory).mkdir(parents=True)
    (tmp_path / "sys/class/net/eth0/device/driver").symlink_to(tmp_path / "mlx5_core")
    (tmp_path / "sys/class/dmi/id/product_name").write_text("PowerEdge R650\n")
    cpu = "vendor_id\t: GenuineIntel\ncpu family\t: 6\nmodel\t\t: 106\ncpu MHz\t\t: 801.2\n\n"
    (tmp_path / "proc/cpuinfo").write_text(cpu * 2)

    assert derive_hardware_class(tmp_path) == "poweredge-r650-genuineintel-6-106-mlx5_core"


async def test_trace_of_an_invalid_address_is_refused(node):
    with pytest.raises(NodeRefusedError, match="cannot capture address='prober'"):
        await node.client.query(node.name, NODE_AGENT, TRACE_QUERY, b"prober")
