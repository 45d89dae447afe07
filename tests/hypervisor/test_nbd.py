"""The NBD client against nbdkit, with parallel writes and with a network outage."""

import asyncio
import contextlib
import os
import socket
import subprocess
import time
from unittest import mock

import pytest

from hitless_cloud.linux.fuse import MAX_TRANSFER_BYTES
from hitless_cloud.services import nbd_protocol
from hitless_cloud.services.hypervisor.nbd import NbdClient
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.messages import VolumeSpec
from tests.hypervisor.host import NBD_PORT, build_spec
from tests.support.postgres import find_free_port
from tests.support.waiting import wait_until

TCP_RTO_MAX_MS = 44
# Logs each write as it ends. The one at offset 0 takes a second.
WRITE_SCRIPT = 'cat >/dev/null; [ "$4" != 0 ] || {{ touch {0}.started; sleep 1; }}; echo $4 >>{0}'


@pytest.fixture
async def server_address(tmp_path):
    """Of a server with parallel workers and no lock on its export."""
    port = find_free_port()
    methods = ["get_size=echo 2G", "thread_model=echo parallel", "pread=exit 1", "flush=exit 0"]
    methods += ["can_fua=echo native", f"pwrite={WRITE_SCRIPT.format(tmp_path / 'writes')}"]
    options = f"-f --exit-with-parent --log=null --threads 8 -i 127.0.0.1 -p {port}"
    with subprocess.Popen(["nbdkit", *options.split(), "eval", *methods]) as server:
        yield f"127.0.0.1:{port}"
        server.kill()


@pytest.mark.parametrize("ending", ["fence", "fence with a full socket", "crash"])
async def test_fence_ends_only_after_every_write(tmp_path, server_address, ending):
    with contextlib.closing(Poller()) as poller:
        poller.start()

        def create_client():
            volume = VolumeSpec("volume", 1, server_address, "volume")
            return NbdClient("guest", volume, poller, mock.Mock(), lambda *_: None)

        client = create_client()
        client.submit(0, nbd_protocol.WRITE, 0, 3, b"old")
        await wait_until((tmp_path / "writes.started").exists)
        if ending == "fence with a full socket":
            client.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
        content = bytes(MAX_TRANSFER_BYTES)
        for index in range(1, 60):
            client.submit(index, nbd_protocol.WRITE, index << 20, len(content), content)
        if ending == "crash":
            descriptor = os.dup(client.connection.fileno())
            client.close()
            client = create_client()
            client.adopt_connection(descriptor)
            client.fence()
        client.abandon_requests()
        await asyncio.wait_for(client.wait_until_idle(), 20)
        assert "0" in (tmp_path / "writes").read_text().split()


def has_rto_limit():
    with socket.socket() as connection, contextlib.suppress(OSError):
        return connection.getsockopt(socket.SOL_TCP, TCP_RTO_MAX_MS) > 0
    return False


@pytest.mark.skipif(not has_rto_limit(), reason="needs Linux 6.15")
@pytest.mark.timed
async def test_write_resumes_soon_after_a_network_outage(host):
    guest = await host.start_guest(build_spec(0))
    await guest.call("write", 0, "data")
    rule = "add table ip test; add chain ip test in { type filter hook input priority 0; }; "
    subprocess.run(["nft", f"{rule} add rule ip test in tcp dport {NBD_PORT} drop"], check=True)
    write = asyncio.create_task(guest.call("write", 0, "next"))
    await asyncio.sleep(7.5)  # TCP's own backoff retransmits at about 7 and 13 s.
    assert not write.done()
    subprocess.run(["nft", "delete table ip test"], check=True)
    start_time = time.monotonic()
    assert await write == 4
    assert time.monotonic() - start_time < 2
