"""Encodes the replayed state, so that a server need not replay the whole journal.

A snapshot is a cache, and no stored format: a server ignores one that another build has written.
"""

import dataclasses
import functools
import hashlib
import importlib.metadata
from pathlib import Path

import msgspec

from hitless.orchestrator.model.state import JournalError, JournalState


@functools.cache
def compute_snapshot_format() -> str:
    """Return a digest of the state's types, and of the code whose replay fills them."""
    description = (
        f"{importlib.metadata.version('hitless')} {msgspec.inspect.type_info(JournalState)}"
    )
    digest = hashlib.sha256(description.encode())
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()


def encode_snapshot(state: JournalState) -> bytes:
    return msgspec.msgpack.encode(state)


def load_snapshot(state: JournalState, content: bytes) -> None:
    """Replace the fields of `state`, or raise JournalError and leave it unchanged."""
    try:
        loaded = msgspec.msgpack.decode(content, type=JournalState)
    except msgspec.DecodeError as error:
        raise JournalError(f"the snapshot is unreadable: {error}") from None
    loaded.standby_format_version = state.standby_format_version  # It is no result of the replay.
    for field in dataclasses.fields(state):
        setattr(state, field.name, getattr(loaded, field.name))
