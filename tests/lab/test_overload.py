"""HAProxy queues the requests of a stall, and refuses those of an overload at once."""

import asyncio
import collections
import contextlib
import os
import signal
import ssl

import pytest

from hitless_cloud.deployment import proxy
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.processes import list_node_processes
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario

QUEUE_LENGTH = 200
MAX_RUNNING_COUNT = 32  # The proxy's connections to one API.


@contextlib.contextmanager
def stop_api(node):
    [pid] = [item.pid for item in list_node_processes(node) if item.component == "api"]
    directory = os.open(node.proc_directory / str(pid), os.O_DIRECTORY)  # Also a pidfd.
    try:
        signal.pidfd_send_signal(directory, signal.SIGSTOP)
        yield
    finally:
        signal.pidfd_send_signal(directory, signal.SIGCONT)
        os.close(directory)


async def send_request(reader, writer):
    with contextlib.closing(writer):
        writer.write(b"GET /health HTTP/1.1\r\nHost: lab\r\nConnection: close\r\n\r\n")
        response = await reader.read()
    is_refused = b'"overloaded"' in response and b"retry-after: 1" in response.lower()
    return "refused" if is_refused else response.split()[1].decode()


async def send_burst(lab, count):
    """Return the outcomes while the API is stopped for half a second, and those afterwards."""
    node, context = lab.get_node("control-0"), ssl.create_default_context(cafile=lab.authority)
    streams = [
        await asyncio.open_connection(node.addresses["public"], 443, ssl=context)
        for _ in range(count)
    ]
    with stop_api(node):
        requests = [asyncio.create_task(send_request(*stream)) for stream in streams]
        early, late = await asyncio.wait(requests, timeout=0.5)
    return [collections.Counter(await asyncio.gather(*tasks)) for tasks in (early, late)]


@pytest.mark.lab
@pytest.mark.timed
async def test_only_a_long_queue_causes_refusals(tmp_path, monkeypatch):
    monkeypatch.setattr(proxy, "OVERLOAD_QUEUE_LENGTH", QUEUE_LENGTH)
    scenario = load_scenario(write_scenario(tmp_path, "smoke", fleet={"control_node_count": 1}))
    async with open_lab(scenario, LaunchOptions(tmp_path / "lab")) as lab:
        assert await send_burst(lab, 180) == [{}, {"200": 180}]

        early, late = await send_burst(lab, 300)
        assert list(early) == ["refused"]
        assert early["refused"] >= 300 - QUEUE_LENGTH - MAX_RUNNING_COUNT
        assert late["200"] >= QUEUE_LENGTH - 1

        await asyncio.sleep(2)  # The overload ends at most this long after the last refusal.
        assert await send_burst(lab, 180) == [{}, {"200": 180}]
