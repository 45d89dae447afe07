"""The processes that a component has stored, which a driver reads before a reboot."""

import os
import subprocess

from hitless.node.supervision.descriptors import DescriptorStore
from hitless.protocol.service import StoredEntry
from hitless.protocol.stored_processes import fetch_process_keys
from hitless.rpc.channel import close_descriptors


def test_only_a_running_process_is_listed():
    store = DescriptorStore()
    with subprocess.Popen(["true"]) as zombie:
        descriptors = [os.pidfd_open(os.getpid()), os.pidfd_open(zombie.pid), os.eventfd(0)]
        os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT)
        for key, descriptor in zip(("running", "exited", "other"), descriptors, strict=True):
            store.update(key, StoredEntry(b"", (descriptor,)))
        store.update("empty", StoredEntry(b"", ()))

        keys = store.list_process_keys()

    close_descriptors(descriptors)
    assert keys == ["running"]


async def test_component_without_processes_has_no_keys(node):
    for component in (*await node.wait_until_settled(), "unknown"):
        assert await fetch_process_keys(node.client, node.name, component) == []
