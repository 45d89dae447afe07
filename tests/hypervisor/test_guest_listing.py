"""The compute agent takes a guest that a listing omits for exited, so none may be incomplete."""

import asyncio
import contextlib
import signal

import pytest

from hitless.rpc.peer import connect_unix
from hitless_cloud.releases.v1.messages import CODEC
from hitless_cloud.services.hypervisor import messages
from tests.hypervisor.host import build_spec
from tests.support.waiting import wait_until

# Treats each connection like one that was accepted just before the release, and not yet registered.
PREDECESSOR = """
import runpy
from hitless.rpc.peer import Listener
def close(listener):
    listener.stop_accepting()
    open({marker!r}, "w").close()
Listener.close = close
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""
# Keeps the node agent from killing the predecessor.
SUCCESSOR = """
import os, runpy, signal
from hitless_cloud.services.hypervisor.service import HypervisorService
resume = HypervisorService.resume
def stop_agent_and_resume(service):
    os.kill({agent_pid}, signal.SIGSTOP)
    resume(service)
HypervisorService.resume = stop_agent_and_resume
runpy.run_module("hitless_cloud.releases.v3.hypervisor", run_name="__main__")
"""


@pytest.mark.timed
async def test_hypervisor_that_has_handed_off_its_guests_gives_no_listing(host):
    marker = host.directory / "released"
    host.replace_program(2, PREDECESSOR.format(marker=str(marker)))
    host.replace_program(3, SUCCESSOR.format(agent_pid=host.process.pid))
    assert (await host.switch_release(2)).state == "succeeded"
    await host.start_guest(build_spec(0))
    peer = await connect_unix(f"{host.config.runtime_directory}/{messages.SOCKET_NAME}")
    request = CODEC.encode(messages.WatchGuests(-1), 1)
    with contextlib.closing(peer):
        await peer.call("WatchGuests", request, version=1, timeout_s=30)
        switch = asyncio.create_task(host.switch_release(3))
        await wait_until(marker.exists)
        with pytest.raises(ConnectionError):
            await peer.call("WatchGuests", request, version=1, timeout_s=30)
    host.process.send_signal(signal.SIGCONT)
    await switch
