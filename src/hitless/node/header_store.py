"""Stores the node's header, and reads the `replica-*` files of hitless 0.2.1 as one.

The header has a file of its own, so a node agent of 0.2.1 still reads the rest of the state.
"""

from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from hitless.linux.files import write_file
from hitless.protocol.headers import (
    HEADER_FILE_NAME,
    FleetHeader,
    Header,
    NodeHeader,
    OperationHeader,
    Position,
    ReleaseHeader,
    decode_header,
)
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.stored_attempts import RETAINED_KEY, Attempts, convert_attempts

T = TypeVar("T")
_SCHEMA_REPLICA_NAME = "replica-static_schema"
_CORDON_REPLICA_NAME = "replica-static_cordons"


class _SchemaReplica(msgspec.Struct):
    format_version: Literal[1]
    revision: int
    version: dict[str, str]
    attempts: Attempts
    fleet_id: str = ""


class _CordonReplica(msgspec.Struct):
    format_version: Literal[1]
    owners: frozenset[str]
    fleet_id: str = ""


class HeaderStore:
    def __init__(self, state_directory: str) -> None:
        self._directory = Path(state_directory)
        # A request of an earlier session is refused, so this need not be durable.
        self._latest_request = (0, Position(0, 0))

    def save_header(self, epoch: int, header: Header) -> None:
        """A request that has timed out can arrive after a later one, and then has no effect."""
        if (epoch, header.position) < self._latest_request:
            return
        try:
            write_file(self._directory / HEADER_FILE_NAME, msgspec.json.encode(header))
            for name in (_SCHEMA_REPLICA_NAME, _CORDON_REPLICA_NAME):
                (self._directory / name).unlink(missing_ok=True)
        except OSError as error:
            raise NodeRefusedError(f"cannot save the header: {error}") from None
        self._latest_request = (epoch, header.position)

    def load_header(self, digests: Mapping[str, str]) -> Header | None:
        """`digests` are those of the staged releases."""
        if header := self._read_file(HEADER_FILE_NAME, partial(decode_header, msgspec.json.decode)):
            return header
        schema = self._read_file(_SCHEMA_REPLICA_NAME, msgspec.json.Decoder(_SchemaReplica).decode)
        cordons = self._read_file(_CORDON_REPLICA_NAME, msgspec.json.Decoder(_CordonReplica).decode)
        node = NodeHeader(cordons.owners) if cordons else NodeHeader()
        if schema:
            return Header(1, Position(0, schema.revision), _convert_replica(schema, digests), node)
        return Header(1, Position(0, 0), FleetHeader(cordons.fleet_id), node) if cordons else None

    def _read_file(self, name: str, decode: Callable[[bytes], T]) -> T | None:
        path = self._directory / name
        try:
            return decode(path.read_bytes())
        except FileNotFoundError:
            return None
        except (OSError, ValueError, RecursionError) as error:
            raise NodeRefusedError(f"{path} is unreadable ({error}); delete it") from None


def _convert_replica(replica: _SchemaReplica, digests: Mapping[str, str]) -> FleetHeader:
    """A replica lists the releases in the order in which they have used a schema step."""
    cap, contracted = replica.version["cap"], replica.version["contracted"]
    targets = [
        release
        for release, attempts in replica.attempts.items()
        if release not in (contracted, RETAINED_KEY)
        and any(attempt.is_tracked for attempt in attempts.values())
    ]
    if cap not in (contracted, *targets):
        targets.append(cap)
    operation = None
    if targets:
        steps = frozenset(["activate"] if cap == targets[-1] else [])
        operation = OperationHeader(
            contracted, targets[-1], tuple(targets[:-1]), finished_steps=steps
        )
    elif any(item.state != "succeeded" for item in replica.attempts.get(contracted, {}).values()):
        steps = frozenset(["activate", "commit_contract"])  # The replica lacks the old release.
        operation = OperationHeader("", contracted, finished_steps=steps, is_irreversible=True)
    current = (contracted, *targets)
    releases = {name: ReleaseHeader(digests[name]) for name in current if name in digests}
    runs = tuple(convert_attempts(replica.attempts, digests, current))
    return FleetHeader(replica.fleet_id, contracted, releases, operation, runs)
