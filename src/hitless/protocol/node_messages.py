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


class BundleChunk(Strict, frozen=True):
    """The content of the method `upload`."""

    digest: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    bundle_bytes: int
    offset: Annotated[int, Meta(ge=0)] = 0
    data: bytes = b""
