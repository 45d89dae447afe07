"""Encodes the replayed state, so that a server need not replay the whole journal.

A snapshot is a cache, and no stored format: a server ignores one that another build has written.
"""

import dataclasses
import functools
import hashlib
import importlib.metadata

import msgspec

from hitless.orchestrator.model.state import JournalError, JournalState


@functools.cache
def compute_snapshot_format() -> str:
    """Return a digest of the state's types, and of the version whose replay fills them."""
    description = (
        f"{importlib.metadata.version('hitless')} {msgspec.inspect.type_info(JournalState)}"
    )
    return hashlib.sha256(description.encode()).hexdigest()


def encode_snapshot(state: JournalState) -> bytes:
    return msgspec.msgpack.encode(state)


def load_snapshot(state: JournalState, content: bytes) -> None:
    """Replace the fields of `state`, or raise JournalError and leave it unchanged."""
    try:
        loaded = msgspec.msgpack.decode(content, type=JournalState)
    except msgspec.DecodeError as error:
        raise JournalError(f"the snapshot is unreadable: {error}") from None
    for field in dataclasses.fields(state):
        setattr(state, field.name, getattr(loaded, field.name))
