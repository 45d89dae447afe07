"""Times a host whose guests have 2,000 security rules each, on the real kernel. Needs root.

Run from the repository's root: python -m benchmarks.many_rules
"""

import contextlib
import statistics
import tempfile
import time
from pathlib import Path

from hitless_cloud.services.messages import Port, SecurityRule
from hitless_cloud.services.network import udp_flows
from tests.agents.overlay import CLIENT_ADDRESS, Overlay
from tests.agents.test_many_rules import draw_rules
from tests.agents.test_udp_flows import fill_flows

GUEST_COUNT, PACKET_COUNT, REPEAT_COUNT = 25, 20_000, 5


def measure_ms(function, *arguments):
    started = time.perf_counter()
    function(*arguments)
    return 1000 * (time.perf_counter() - started)


def print_samples(label, samples, unit="ms"):
    print(f"{label:36} median {statistics.median(samples):7.1f} {unit}, max {max(samples):7.1f}")


def apply_ports(host, ports):
    host.conductor.update_state(ports=ports)
    while host.agent.applied_revision != host.conductor.state.revision:
        time.sleep(0.002)


def measure_packet_us(overlay):
    """The sender's thread runs the whole path. The packet matches no rule."""
    sender, address = overlay.client.open_socket(), (overlay.guests[2].floating_address, 999)
    started = time.thread_time()
    for _ in range(PACKET_COUNT):
        sender.sendto(b"", address)
    return 1e6 * (time.thread_time() - started) / PACKET_COUNT


def measure_release(overlay, release):
    guest, host = overlay.guests[2], overlay.hosts[1]
    print_samples("packet, 2 rules", [measure_packet_us(overlay) for _ in range(3)], "us")
    others = [Port(f"g{i}", f"10.128.1.{i}", draw_rules(i), 1) for i in range(GUEST_COUNT - 1)]
    print_samples("first load", [measure_ms(apply_ports, host, (guest.build_port(), *others))])
    changes, queries = [], []
    for revision in range(2, 2 + REPEAT_COUNT):
        rules = (*draw_rules(100 + revision, 1999), SecurityRule("udp", 1, 2, CLIENT_ADDRESS))
        changes.append(measure_ms(apply_ports, host, (guest.build_port(rules, revision), *others)))
        queries.append(measure_ms(host.query_problems))
    print_samples("change of one guest's rules", changes)
    print_samples("read-back", queries)
    print_samples("packet, 2,000 rules", [measure_packet_us(overlay) for _ in range(3)], "us")
    print_samples("successor's preparation", [measure_ms(host.prepare_agent, release)])


def measure_flows(overlay):
    guest, (source, destination) = overlay.guests[0], overlay.hosts
    apply_ports(destination, (guest.build_port(incoming=True),))
    destination.stop_agent()  # Its audits would share this interpreter.

    def move_flows():
        flows = source.call(udp_flows.export_flows, guest.address)
        if flows:
            destination.call(udp_flows.import_flows, guest.address, flows)

    print_samples("moving no UDP flow", [measure_ms(move_flows) for _ in range(REPEAT_COUNT)])
    fill_flows(guest)
    samples = []
    for _ in range(REPEAT_COUNT):
        destination.execute("nft", f"flush set inet hitless udp_flows_{guest.address}")
        samples.append(measure_ms(move_flows))
    print_samples("moving 16,384 UDP flows", samples)


@contextlib.contextmanager
def open_overlay(release):
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Overlay(Path(directory), release)) as overlay,
    ):
        overlay.wait_until_applied()
        yield overlay


def main():
    with open_overlay(4) as overlay:
        measure_flows(overlay)
    for release in 1, 3, 4:
        print(f"release {release}")
        with open_overlay(release) as overlay:
            measure_release(overlay, release)


if __name__ == "__main__":
    main()
