"""Times the switch of a network node with many guests, on the real kernel. Needs root.

    python -m benchmarks.network_node [GUEST_COUNT]

A stall of the event loop delays the agent's heartbeats, its routes and the renewal of its health
addresses. Here the predecessor and the successor share one loop.
"""

import asyncio
import contextlib
import ipaddress
import sys
import tempfile
import time
from pathlib import Path

from hitless_cloud.services.messages import Route
from hitless_cloud.services.network.gateway import GatewayNetworkAgent
from tests.agents.overlay import Overlay
from tests.agents.support import start_agent

GUESTS_PER_HOST = 22
IDLE_DURATION_S = 10
FIRST_ADDRESS, FIRST_FLOATING_ADDRESS, FIRST_TUNNEL_ADDRESS = map(
    ipaddress.IPv4Address, ("10.128.0.10", "100.64.0.10", "172.17.0.1")
)


def build_route(index):
    tunnel = FIRST_TUNNEL_ADDRESS + index // GUESTS_PER_HOST
    return Route(str(FIRST_ADDRESS + index), str(FIRST_FLOATING_ADDRESS + index), str(tunnel))


@contextlib.contextmanager
def measure_phase(node, label):
    stalls_s = []

    async def record_stalls():
        while True:
            started_at = time.monotonic()
            await asyncio.sleep(0.01)
            stalls_s.append(time.monotonic() - started_at - 0.01)

    task = node.call(asyncio.create_task, record_stalls())
    started_at, started_cpu_s = time.monotonic(), time.process_time()
    yield
    duration_s, cpu_s = time.monotonic() - started_at, time.process_time() - started_cpu_s
    node.run(asyncio.sleep(0.02))
    node.call(task.cancel)
    print(f"{label:12} {duration_s:6.2f} s, CPU {cpu_s:6.2f} s, stall {max(stalls_s):5.2f} s")


def measure_switch(node, guest_count):
    routes = list(map(build_route, range(guest_count)))

    def create_guests(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            routes.append(build_route(len(routes)))
            node.conductor.update_state(routes=(routes[-1],))
            while node.agent.applied_revision != node.conductor.state.revision:
                time.sleep(0.01)
            time.sleep(0.1)

    def prepare_agent():
        node.conductor.update_state(routes=tuple(routes))
        agent = node.prepare_agent(5)
        agent.audit_delay_s = GatewayNetworkAgent.audit_delay_s
        return agent

    node.timeout_s = 300
    node.stop_agent()
    node.switch_agent(prepare_agent())
    with measure_phase(node, "prepare"):
        successor = prepare_agent()
    with measure_phase(node, "idle"):
        create_guests(IDLE_DURATION_S)
    node.stop_agent()
    with measure_phase(node, "start"):
        node.run(start_agent(successor))
    node.agent = successor
    with measure_phase(node, "gate"):
        print(*node.query_problems()[:3], end="")
    with measure_phase(node, "afterwards"):
        create_guests(IDLE_DURATION_S)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as name,
        contextlib.closing(Overlay(Path(name), 5)) as overlay,
    ):
        measure_switch(overlay.gateways[0], int(sys.argv[1]) if sys.argv[1:] else 90_000)
