"""A steady stream of probes to the resident probe guests, through every network node."""

import asyncio
import collections
import itertools
import time

from hitless_cloud.driver.probes.context import ProbeContext, ProbeRule
from hitless_cloud.driver.probes.guest_protocol import SERVICE_PORT
from hitless_cloud.driver.probes.measurements import (
    CONNECTION_FAILURES,
    CONNECTION_LATENCY,
    DENIED_TRAFFIC_PASSED,
    PACKET_LATENCY,
    PACKET_LOSS,
    STALLS,
)
from hitless_cloud.driver.probes.packets import Probe, ProbeKind
from hitless_cloud.driver.probes.paths import LossAttribution, detect_stalls, fetch_traces

# No program listens on the last three, so the guest's kernel answers whatever the rules admit.
ECHO_PORT, DENIED_PORT, RESTRICTED_PORT, SPARE_PORT = 7007, 7008, 7009, 7011
_FIRST_UNUSED_PORT = 6000
LOSS_TIMEOUT_S = 2.0
_HOST_PROBES_PER_S = 300  # A loss of 0.5% is 45 probes in 30 s.
_MAX_PROBES_PER_S = 2000  # Over all hosts. A source port is reused after 10 s.
_SEND_INTERVAL_S = 0.02
_SETTLE_INTERVAL_S = 0.5
_DENIED_PROBE_PERIOD = 25
_KINDS: tuple[ProbeKind, ...] = ("connection", "segment", "udp", "connection", "icmp")
_DENIED_PROBES: tuple[tuple[ProbeKind, int], ...] = (
    ("connection", DENIED_PORT),
    ("connection", RESTRICTED_PORT),
    ("ack", DENIED_PORT),
    ("connection", ECHO_PORT - 2),  # Just below its range.
)


def build_rules(tcp_port: int = ECHO_PORT, unused_count: int = 0) -> frozenset[ProbeRule]:
    """`tcp_port` ends a range that is admitted by source network. `unused_count` adds rules."""
    unused_ports = range(_FIRST_UNUSED_PORT, _FIRST_UNUSED_PORT + 2 * unused_count, 2)
    return frozenset(
        (
            *(ProbeRule(protocol, SERVICE_PORT, SERVICE_PORT) for protocol in ("tcp", "udp")),
            *(ProbeRule("tcp", tcp_port - 1, tcp_port, f"{i}.0.0.0/1") for i in (0, 128)),
            ProbeRule("udp", ECHO_PORT, DENIED_PORT),
            # This network is reserved for documentation.
            ProbeRule("tcp", RESTRICTED_PORT, RESTRICTED_PORT, "192.0.2.0/24"),
            ProbeRule("icmp"),
            *(ProbeRule("tcp", port, port) for port in unused_ports),
        )
    )


class TrafficProber:
    def __init__(self, context: ProbeContext) -> None:
        self.gateways: list[str] = []
        self.answered_at: dict[str, float] = {}  # By host: of its resident, on the monotonic clock.
        self._context = context
        self._pending = collections.deque[tuple[Probe, bool]]()  # With whether rules deny it.
        self._attribution = LossAttribution()
        self._untraced_at: dict[str, float] = {}
        self._has_udp_echo = False  # It is optional for a guest program.

    def send_probes(self, host: str, address: str) -> None:
        """Send one of each kind."""
        for kind in _KINDS:
            probe = self._context.prober.send_probe(host, address, kind, ECHO_PORT)
            self._pending.append((probe, False))

    async def send_forever(self) -> None:
        credit = 0.0
        numbers = itertools.count()
        while True:
            await asyncio.sleep(_SEND_INTERVAL_S)
            residents = list(self._context.residents.items())
            probes_per_s = min(_HOST_PROBES_PER_S * len(residents), _MAX_PROBES_PER_S)
            credit += probes_per_s * _SEND_INTERVAL_S / len(_KINDS)
            while credit >= 1 and residents:
                credit -= 1
                cycle, index = divmod(next(numbers), len(residents))
                host, address = residents[index][0], residents[index][1].floating_address
                self.send_probes(host, address)
                if cycle * len(_KINDS) % _DENIED_PROBE_PERIOD == 0:
                    kind, port = _DENIED_PROBES[cycle % len(_DENIED_PROBES)]
                    probe = self._context.prober.send_probe(host, address, kind, port)
                    self._pending.append((probe, True))

    async def settle_forever(self) -> None:
        prober = self._context.prober
        valid_from = 0.0
        while True:
            await asyncio.sleep(_SETTLE_INTERVAL_S)
            if not prober.address:
                continue
            cutoff = time.monotonic() - LOSS_TIMEOUT_S
            untraced = await fetch_traces(self._context.nodes, prober, self.gateways)
            self._untraced_at |= dict.fromkeys(untraced, time.monotonic())
            prober.receive_replies()
            if prober.take_drop_count():
                valid_from = time.monotonic()
            due = []
            while self._pending and self._pending[0][0].sent_at < cutoff:
                due.append(self._pending.popleft())
            if due := [item for item in due if item[0].sent_at > valid_from]:
                self._record_probes(due)

    def _record_probes(self, due: list[tuple[Probe, bool]]) -> None:
        measurements, residents = self._context.measurements, self._context.residents
        permitted = []
        for probe, is_denied in due:
            self._has_udp_echo |= probe.kind == "udp" and probe.is_answered
            if is_denied:
                measurements.record_outcome(
                    probe.host, DENIED_TRAFFIC_PASSED, has_failed=probe.is_answered
                )
            elif probe.kind != "udp" or self._has_udp_echo:
                permitted.append(probe)
            resident = residents.get(probe.host)
            if probe.is_answered and resident and resident.floating_address == probe.address:
                self.answered_at[probe.host] = time.monotonic()
        untraced = [name for name, at in self._untraced_at.items() if at > due[0][0].sent_at]
        passages = list(self._attribution.list_passages(permitted, untraced))
        for node, has_stalled in detect_stalls(passages).items():
            measurements.record_outcome(node, STALLS, has_failed=has_stalled)
        for node, probe, latency_s in passages:
            is_connection = probe.kind == "connection"
            measurements.record_outcome(node, PACKET_LOSS, has_failed=latency_s is None)
            if is_connection:
                measurements.record_outcome(node, CONNECTION_FAILURES, has_failed=latency_s is None)
            # The guest's program answers UDP, and competes with tenants' guests for a CPU.
            if latency_s is not None and probe.kind != "udp":
                measurements.record_latency(
                    node, CONNECTION_LATENCY if is_connection else PACKET_LATENCY, latency_s
                )
