"""Runs a guest command on the leader: one JSON object on its input, and one on its output.

No name from the fleet is ever part of a command line.
"""

import asyncio
import collections
import contextlib
import os
from typing import Annotated, Literal, TypeVar

import msgspec

from hitless.drivers.static.config import GuestCommands
from hitless.node.commands import run_command
from hitless.protocol.configuration import Strict

T = TypeVar("T")
CommandName = Literal["list", "start", "observe", "cancel"]
_MAX_OUTPUT_BYTES = 4 << 20
_MAX_DETAIL_LENGTH = 500
_MAX_PROCESS_COUNT = 16  # Of each command.
_Mib = Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]
_Amount = Annotated[float, msgspec.Meta(ge=0, le=1 << 40)]
_Text = Annotated[str, msgspec.Meta(max_length=256)]


class ListedGuest(Strict, frozen=True):
    id: Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
    memory_mib: _Mib
    migratable: bool = True
    survives_switch: bool = True
    group: _Text = ""
    group_scope: Literal["host", "rack"] = "host"
    dirty_mib_per_s: _Amount | None = None


class Listing(Strict, frozen=True):
    memory_mib: _Mib
    guests: tuple[ListedGuest, ...]
    pool: _Text = ""
    migration_mib_per_s: _Amount = 0

    def __post_init__(self) -> None:
        for guest_id, count in collections.Counter(guest.id for guest in self.guests).items():
            if count > 1:
                raise ValueError(f"several guests have id={guest_id!r}")

    def has_guest(self, guest_id: str) -> bool:
        return any(guest.id == guest_id for guest in self.guests)


class Observation(Strict, frozen=True):
    running: bool
    copied_mib: _Amount = 0
    reason: Literal["failed", "not_converging", "not_migratable"] = "failed"
    detail: str = ""


class CommandError(Exception):
    """The command has failed, hung, or printed something other than its reply."""


class CommandRunner:
    def __init__(self) -> None:
        self.epoch = 0
        self._slots = collections.defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(_MAX_PROCESS_COUNT)
        )

    async def query(
        self, commands: GuestCommands, name: CommandName, request: object, reply_type: type[T]
    ) -> T:
        output = await self.run(commands, name, request)
        try:
            if len(output) > _MAX_OUTPUT_BYTES:
                raise ValueError(f"it has over {_MAX_OUTPUT_BYTES} bytes")
            return msgspec.json.decode(output, type=reply_type)
        except (ValueError, RecursionError) as error:
            cause = f"{str(error)[:_MAX_DETAIL_LENGTH]}; it begins with {output[:80]!r}"
            raise CommandError(f"guests.{name} printed an invalid reply: {cause}") from None

    async def run(self, commands: GuestCommands, name: CommandName, request: object) -> bytes:
        """Return the output. Raises CommandError."""
        async with self._slots[name]:
            with contextlib.ExitStack() as stack:
                stdin, stdout = (
                    stack.enter_context(open(os.memfd_create(label), "w+b", buffering=0))
                    for label in ("request", "reply")
                )
                stdin.write(msgspec.json.encode(request))
                stdin.seek(0)
                outcome = await run_command(
                    getattr(commands, name),
                    commands.timeout_s,
                    {"HITLESS_EPOCH": str(self.epoch)},
                    buffers_in_memory=True,
                    stdin=stdin,
                    stdout=stdout,
                )
                if outcome.state != "succeeded":
                    raise CommandError(f"guests.{name}: {outcome.detail[-_MAX_DETAIL_LENGTH:]}")
                return os.pread(stdout.fileno(), _MAX_OUTPUT_BYTES + 1, 0)
