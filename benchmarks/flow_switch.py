"""Times the network agent's prepare, switch and query on the real kernel. Needs root.

Run from the repository's root: python -m benchmarks.flow_switch
"""

import contextlib
import statistics
import tempfile
import time
from pathlib import Path

from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.messages import Port, Route, SecurityRule
from tests.agents.overlay import Overlay
from tests.agents.support import start_agent
from tests.support.waiting import block_until

RELEASES = (2, 3, 2, 1) * 2
IDLE_S = 1.5  # A successor is prepared ahead of maintenance.
HOST_GUEST_COUNT, CLOUD_GUEST_COUNT = 25, 9000


def populate(overlay):
    suffixes = [f"{index // 256}.{index % 256}" for index in range(256, 256 + CLOUD_GUEST_COUNT)]
    routes = tuple(Route(f"10.128.{end}", f"100.64.{end}", "172.16.0.22") for end in suffixes)
    gateway, host = overlay.gateways[0], overlay.hosts[1]
    gateway.conductor.update_state(routes=gateway.conductor.state.routes + routes)
    ports = list(host.conductor.state.ports)
    for index, route in enumerate(routes[: HOST_GUEST_COUNT - len(ports)]):
        name = get_interface_name(route.address)
        host.configure(f"tuntap add {name} mode tun", f"link set {name} up")
        numbers = range(1000 + index, 1000 + index + (5 if index else 50))
        rules = tuple(SecurityRule("tcp", number, number, "0.0.0.0/0") for number in numbers)
        ports.append(Port(name, route.address, rules, 1))
    host.conductor.update_state(ports=tuple(ports))
    overlay.wait_until_applied()


def measure_switch(node, release):
    """Return the milliseconds of prepare, of stop with start, and of the query."""
    started = time.perf_counter()
    successor = node.prepare_agent(release)
    prepared = time.perf_counter()
    time.sleep(IDLE_S)
    successor.audit_delay_s = 1  # The test agents' delay is shorter than the query.
    stopping = time.perf_counter()
    node.run(node.agent.stop())
    node.agent._generation.abandon()  # As the exit of its process would.
    node.run(start_agent(successor))
    switched = time.perf_counter()
    node.agent = successor
    if problems := node.query_problems():
        raise RuntimeError(f"release {release}: {problems}")
    queried = time.perf_counter()
    block_until(lambda: len(node.list_generations()) == 1)
    return [1000 * span for span in (prepared - started, switched - stopping, queried - switched)]


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Overlay(Path(directory), 1)) as overlay,
    ):
        populate(overlay)
        for label, node in ("host", overlay.hosts[1]), ("network node", overlay.gateways[0]):
            samples = zip(*(measure_switch(node, release) for release in RELEASES), strict=True)
            for stage, values in zip(("prepare", "switch", "query"), samples, strict=True):
                median, worst = statistics.median(values), max(values)
                print(f"{label:12} {stage:8} median {median:6.1f} ms, max {worst:6.1f} ms")


if __name__ == "__main__":
    main()
