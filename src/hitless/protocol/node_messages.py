"""The node API on the wire: the method is the `NodeApi` method's name, the body a `NodeRequest`.

A node agent chooses a new session at each start and accepts only requests that name it. A leader
confirms its epoch with a quorum after it has learned the session, so the first epoch that a node
receives is at least as new as any that it knew before, whatever happened to its disk.
"""

from typing import Annotated

from msgspec import Meta

from hitless.protocol.configuration import Strict

NODE_API_VERSION = 1
STALE_EPOCH = "stale_epoch"
STALE_SESSION = "stale_session"
REFUSED = "refused"
MAX_CHUNK_BYTES = 2 << 20
_Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
_Offset = Annotated[int, Meta(ge=0, le=1 << 40)]
_ChunkSize = Annotated[int, Meta(ge=1, le=MAX_CHUNK_BYTES)]


class NodeRequest(Strict, frozen=True, omit_defaults=True):
    session: str = ""
    epoch: int = 0
    step_id: str = ""
    release: str = ""
    component: str = ""
    name: str = ""  # A query, a reboot action, a schema step or an uploaded bundle's digest.
    content: bytes = b""  # A bundle, or a query's argument.
    boot_id: str = ""
    boot_release: str = ""


class ChunkSource(Strict, frozen=True):
    """Another node, which has staged the bundle."""

    node: str
    address: str
    size: _ChunkSize


class BundleChunk(Strict, frozen=True, omit_defaults=True):
    """The content of the method `upload`."""

    digest: _Digest
    bundle_bytes: int
    offset: _Offset = 0
    data: bytes = b""
    source: ChunkSource | None = None  # Instead of `data`.


class BundleRange(Strict, frozen=True):
    """The whole request of the method `read_bundle`."""

    digest: _Digest
    offset: _Offset
    size: _ChunkSize
