"""The log of the frames that a virtual machine may not have received."""

import pytest

from hitless_cloud.services.hypervisor.gate import GATE_BYTES, Gate
from hitless_cloud.services.hypervisor.qemu.ethernet import InboundPath


@pytest.mark.parametrize(
    ("frame_count", "expected_count"), [(0, 0), (3, 3), (9000, 9000), (33_000, 32_767)]
)
def test_newest_packets_are_returned(monkeypatch, frame_count, expected_count):
    path = InboundPath(None, -1, -1, None, Gate(memoryview(bytearray(GATE_BYTES)), 0))
    monkeypatch.setattr(path, "_write", lambda frame: True)
    path.set_logging(True)
    packets = [index.to_bytes(4) for index in range(40_000)]
    for packet in packets:
        path.inject(packet)
    assert path.log.get_last_packets(frame_count) == packets[len(packets) - expected_count :]
