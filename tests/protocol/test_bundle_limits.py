"""Bundles at the limits of their size."""

from unittest.mock import AsyncMock, Mock

import pytest

from hitless.orchestrator.runtime.preflight import check_nodes
from hitless.protocol import bundle
from hitless.protocol.readiness import ReadinessReport
from tests.protocol.test_bundle import CONTENT, KEYS, MANIFEST


@pytest.mark.parametrize("limit", ["MAX_FILE_COUNT", "MAX_EXTRACTED_BYTES"])
def test_pack_refuses_what_no_reader_accepts(limit, monkeypatch):
    monkeypatch.setattr(bundle, limit, 1)
    with pytest.raises(bundle.BundleError, match="exceed"):
        bundle.pack_bundle({bundle.MANIFEST_PATH: MANIFEST, "file": b""}, KEYS.private)


async def test_preflight_inflates_no_bundle(monkeypatch):
    """That would block the leader's loop for longer than its lease."""
    opened = bundle.open_bundle(CONTENT, KEYS.public)
    monkeypatch.setattr(bundle, "ArchiveFiles", Mock(side_effect=AssertionError))
    nodes = Mock(check_readiness=AsyncMock(return_value=ReadinessReport((), KEYS.public)))
    assert await check_nodes(nodes, ["node"], [opened]) == []
