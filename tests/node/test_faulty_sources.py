"""Shared staging of a bundle with many chunks, while some sources are damaged, slow or dead."""

import asyncio
import collections
import types

import pytest

from hitless.node import transfers
from hitless.node.bundle_sharing import FETCH_TIMEOUT_S
from hitless.protocol.node_api import NodeRefusedError
from tests.orchestrator.harness import on_virtual_loop

BUNDLE_BYTES = 64 << 20
FLEET_SIZE, CONCURRENCY = 200, 16


class SizedContent:
    """Stands for bytes of which only the length matters."""

    def __len__(self):
        return BUNDLE_BYTES

    def __getitem__(self, selection):
        return range(BUNDLE_BYTES)[selection]


class Fleet:
    """Each node behaves like `BundleUpload`, and the leader like `NodeClient.stage`."""

    def __init__(self, source_faults):
        manifest = types.SimpleNamespace(release="2")
        self.bundle = types.SimpleNamespace(content=SizedContent(), digest="", manifest=manifest)
        self.window, self.sources = transfers.TransferWindow(), transfers.BundleSources()
        self.source_faults = source_faults
        self.stored_bytes = collections.Counter()
        self.damaged_uploads = set()
        self.leader_bytes = 0

    async def receive_chunk(self, node, chunk):
        fault = self.source_faults.get(chunk.source.node) if chunk.source else None
        await asyncio.sleep({"dead": FETCH_TIMEOUT_S, "slow": 1.9}.get(fault, 0.01))
        if fault == "dead":
            raise NodeRefusedError("timeout")
        self.leader_bytes += len(chunk.data)
        if fault == "damaged":
            self.damaged_uploads.add(node)
        if self.stored_bytes[node] == chunk.offset:
            self.stored_bytes[node] += chunk.source.size if chunk.source else len(chunk.data)
        if self.stored_bytes[node] == BUNDLE_BYTES and node in self.damaged_uploads:
            self.damaged_uploads.remove(node)
            self.stored_bytes[node] = 0
        return self.stored_bytes[node]

    async def stage_bundle(self, node):
        arguments = (lambda chunk: self.receive_chunk(node, chunk), self.window, self.sources)
        transfer = transfers.BundleTransfer(self.bundle, *arguments)
        await transfer.upload_bundle(0)
        assert self.stored_bytes[node] == BUNDLE_BYTES
        if transfer.is_fast:
            self.sources.add_source(node, "address")


@pytest.mark.parametrize("fault", [None, "damaged", "slow", "dead"])
@on_virtual_loop
async def test_one_faulty_source_leaves_most_copies_to_the_others(fault):
    fleet, nodes = Fleet({"node-3": fault}), (f"node-{index}" for index in range(FLEET_SIZE))

    async def stage_nodes():
        for node in nodes:
            await fleet.stage_bundle(node)

    await asyncio.gather(*(stage_nodes() for _ in range(CONCURRENCY)))
    assert fleet.leader_bytes / BUNDLE_BYTES < FLEET_SIZE / 3


@on_virtual_loop
async def test_node_that_loses_its_upload_once_is_not_blamed_for_a_damaged_source():
    fleet, receive_counts = Fleet({"source": "damaged"}), collections.Counter()
    await fleet.stage_bundle("source")
    receive_chunk = fleet.receive_chunk

    async def lose_upload_once(node, chunk):
        receive_counts[bool(chunk.source)] += 1
        if not chunk.source and receive_counts[False] == 3:
            fleet.stored_bytes[node] = 0
        return await receive_chunk(node, chunk)

    fleet.receive_chunk = lose_upload_once
    await fleet.stage_bundle("reader")
