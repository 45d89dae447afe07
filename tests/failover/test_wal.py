"""What the agent concludes from a segment's pages."""

import struct

import pytest

from hitless_cloud.failover.status import Position
from hitless_cloud.failover.wal import ControlData, WalDirectory

PAGE_BYTES, SEGMENT_BYTES = 8192, 1 << 20


@pytest.mark.parametrize(
    ("last_page_lsn", "expected"),
    [
        pytest.param(4 * SEGMENT_BYTES - PAGE_BYTES, True, id="written"),
        pytest.param(2 * SEGMENT_BYTES - PAGE_BYTES, False, id="recycled"),
        pytest.param(3 * SEGMENT_BYTES, False, id="copied-by-a-promotion"),
    ],
)
def test_record_is_split_only_if_it_reaches_the_last_page(tmp_path, last_page_lsn, expected):
    def build_page(lsn):
        return struct.pack("HHIQ", 0xD110, 0, 2, lsn).ljust(PAGE_BYTES, b"#")

    (tmp_path / "pg_wal").mkdir()
    pages = build_page(3 * SEGMENT_BYTES) * (SEGMENT_BYTES // PAGE_BYTES - 1)
    (tmp_path / "pg_wal/000000020000000000000003").write_bytes(pages + build_page(last_page_lsn))
    wal = WalDirectory(tmp_path, tmp_path)
    wal.control = ControlData(1, 2, SEGMENT_BYTES, PAGE_BYTES, {}, 0, None)
    assert wal.has_split_record(Position(2, 3 * SEGMENT_BYTES + 64)) is expected
