"""The log of the frames that a virtual machine may not have received."""

import pytest

from hitless_cloud.services.hypervisor.gate import GATE_BYTES, Gate
from hitless_cloud.services.hypervisor.packet_programs import IPV4_FRAME_HEADER
from hitless_cloud.services.hypervisor.qemu.ethernet import FrameLog, InboundPath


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


@pytest.mark.parametrize(
    ("frame_count", "skipped_count", "expected"),
    [(3, 1, [b"c", b"d"]), (3, 3, []), (2, 4, []), (9, 2, [b"b", b"c"]), (9, 7, [])],
)
def test_frames_that_qemu_has_kept_are_skipped(frame_count, skipped_count, expected):
    log = FrameLog(4)
    for packet in (b"a", b"b", b"c", b"d", b"e"):
        log.add_frame(IPV4_FRAME_HEADER + packet)
    assert log.get_last_packets(frame_count, skipped_count) == expected
