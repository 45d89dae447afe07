"""Messages between a node agent and its services; `service.py` describes their sequence.

A service connects to the node agent's socket, and again whenever the node agent restarts. It sends
`Hello`, its stored entries, then `Synchronized`. The node agent sends `Command`s, and precedes
"start" with the component's stored entries.

A component's `launcher` has a SOCK_SEQPACKET socket as its standard input, and reads a JSON list of
`LaunchRequest`s from it. Each process that it starts leads a session of its own, sends its index in
that list and its PID as a JSON pair, and waits for the end of the input before it connects.
"""

from typing import Literal

import msgspec

LAUNCH_VARIABLE = "HITLESS_LAUNCH"
MAX_LAUNCH_BYTES = 1 << 18
SOCKET_NAME = "supervision.sock"
# The predecessor resumes at the first deadline. At the second the node agent kills the late
# process, which leaves the other time to recover inside the 200 ms limit.
EXPORT_TIMEOUT_S = 0.08
HANDOFF_TIMEOUT_S = 0.11

Action = Literal[
    "ping",
    "prepare",
    "register",
    "register_sole",
    "start",
    "stop",
    "retire_peer",
    "query",
    "quiesce",
    "resume",
    "export",
    "import",
]


class Launch(msgspec.Struct, frozen=True):
    """JSON in `LAUNCH_VARIABLE`."""

    node: str
    component: str
    release: str
    incarnation: str
    config_path: str
    state_directory: str
    runtime_directory: str


class LaunchRequest(msgspec.Struct, frozen=True):
    command: list[str]
    launch: Launch


class Hello(msgspec.Struct, tag=True):
    incarnation: str
    serving: bool
    protocol_version: Literal[1] = 1


class Synchronized(msgspec.Struct, tag=True):
    pass


class Store(msgspec.Struct, tag=True):
    key: str
    metadata: bytes


class Drop(msgspec.Struct, tag=True):
    key: str


class Command(msgspec.Struct, tag=True):
    command_id: int
    action: Action
    name: str = ""  # A query, an incarnation or the successor's format.
    argument: bytes = b""


class Reply(msgspec.Struct, tag=True):
    command_id: int
    serving: bool
    payload: bytes = b""
    error: str = ""


ServiceMessage = Hello | Synchronized | Store | Drop | Reply
AgentMessage = Command | Store
