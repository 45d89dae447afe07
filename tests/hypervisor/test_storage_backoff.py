"""Disk requests after a storage outage, on a kernel without TCP_RTO_MAX_MS (before Linux 6.15)."""

import asyncio
import subprocess
import time

import pytest

from hitless_lab.checker.faults import STORAGE_RECOVERY_S
from tests.hypervisor.host import NBD_PORT, build_spec

pytestmark = pytest.mark.lab
# Every kernel refuses this option number, as an old one refuses the real number.
WITHOUT_RTO_LIMIT = """
import runpy
from hitless_cloud.linux import tcp_backoff
tcp_backoff._TCP_RTO_MAX_MS = 9999
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""


async def test_write_resumes_within_the_recovery_bound(host):
    host.replace_program(2, WITHOUT_RTO_LIMIT)
    assert (await host.switch_release(2)).state == "succeeded"
    guest = await host.start_guest(build_spec(0))
    await guest.call("write", 0, "data")
    rule = "add table ip test; add chain ip test in { type filter hook input priority 0; }; "
    subprocess.run(["nft", f"{rule} add rule ip test in tcp dport {NBD_PORT} drop"], check=True)
    write = asyncio.create_task(guest.call("write", 0, "next"))
    await asyncio.sleep(15)  # TCP's own backoff retransmits at about 13 and 27 s.
    assert not write.done()
    subprocess.run(["nft", "delete table ip test"], check=True)
    start_time = time.monotonic()
    assert await write == 4
    assert time.monotonic() - start_time < STORAGE_RECOVERY_S
