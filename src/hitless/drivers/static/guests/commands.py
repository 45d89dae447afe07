"""Runs a guest command on the leader: one JSON object on its input, and one on its output.

No name from the fleet is ever part of a command line.
"""

import asyncio
import collections
import contextlib
import itertools
import os
from collections.abc import Mapping
from typing import Annotated, Literal, TypeVar

import msgspec

from hitless.drivers.static.config import GuestCommands
from hitless.drivers.static.guests.workers import WorkerError, WorkerPool
from hitless.node.commands import run_command
from hitless.protocol.configuration import Strict

T = TypeVar("T", "Listing", "Observation")
CommandName = Literal["list", "start", "observe", "cancel"]
_MAX_OUTPUT_BYTES = 4 << 20
_MAX_DETAIL_LENGTH = 500
_MAX_PROCESS_COUNT = 16  # Of each command, and as many for its retries.
_Mib = Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]
_Amount = Annotated[float, msgspec.Meta(ge=0, le=1 << 40)]
_Text = Annotated[str, msgspec.Meta(max_length=256)]
_GuestId = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
# Tells a command that it may print the keys which hitless 0.3.0 refuses.
_API_VARIABLES = {"HITLESS_GUEST_API": "2"}


class ListedGuest(Strict, frozen=True):
    id: _GuestId
    memory_mib: _Mib
    migratable: bool = True
    survives_switch: bool = True
    group: _Text = ""
    group_scope: Literal["host", "rack"] = "host"
    dirty_mib_per_s: _Amount | None = None
    persistent: bool | None = None


class StoppedGuest(Strict, frozen=True):
    id: _GuestId
    starts_at_boot: bool = False
    has_crashed: bool = False


class Listing(Strict, frozen=True):
    memory_mib: _Mib
    guests: tuple[ListedGuest, ...]
    pool: _Text = ""
    migration_mib_per_s: _Amount = 0
    stopped_guests: tuple[StoppedGuest, ...] = ()
    request_id: int = 0

    def __post_init__(self) -> None:
        for guest_id, count in collections.Counter(guest.id for guest in self.guests).items():
            if count > 1:
                raise ValueError(f"several guests have id={guest_id!r}")

    def has_guest(self, guest_id: str) -> bool:
        return any(guest.id == guest_id for guest in self.guests)


class Observation(Strict, frozen=True):
    running: bool
    copied_mib: _Amount = 0
    reason: Literal["failed", "not_converging", "not_migratable", "stopped"] = "failed"
    detail: str = ""
    request_id: int = 0


class CommandError(Exception):
    """The command has failed, hung, or printed something other than its reply."""


class CommandKilledError(CommandError):
    """The command has not exited by itself, so a request that it has sent may still be served."""


class CommandRunner:
    def __init__(self) -> None:
        self.epoch = 0
        self._workers = WorkerPool(_MAX_OUTPUT_BYTES, _API_VARIABLES)
        self._request_ids = itertools.count(1)
        self._slots = collections.defaultdict[tuple[str, bool], asyncio.Semaphore](
            lambda: asyncio.Semaphore(_MAX_PROCESS_COUNT)
        )

    def close(self) -> None:
        self._workers.close()

    async def query(
        self,
        commands: GuestCommands,
        name: CommandName,
        request: Mapping[str, object],
        reply_type: type[T],
        *,
        is_retry: bool = False,
    ) -> T:
        """Raises CommandError. Retries may hang, so they have process slots of their own."""
        if not commands.keeps_running:
            output = await self.run(commands, name, request, is_retry=is_retry)
            return _decode_reply(name, output, reply_type)
        request_id = next(self._request_ids)
        line = msgspec.json.encode({**request, "request_id": request_id})
        try:
            async with (
                self._slots[name, is_retry],
                self._workers.lease_worker(getattr(commands, name)) as worker,
            ):
                output = await worker.exchange_line(line, commands.timeout_s)
                return _decode_reply(name, output, reply_type, request_id)
        except (WorkerError, ValueError) as error:
            raise CommandError(f"guests.{name}: {str(error)[-_MAX_DETAIL_LENGTH:]}") from None

    async def run(
        self, commands: GuestCommands, name: CommandName, request: object, *, is_retry: bool = False
    ) -> bytes:
        """Return the output. Raises CommandError."""
        async with self._slots[name, is_retry]:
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
                    {"HITLESS_EPOCH": str(self.epoch)} | _API_VARIABLES,
                    buffers_in_memory=True,
                    stdin=stdin,
                    stdout=stdout,
                )
                if outcome.state != "succeeded":
                    has_exited = outcome.exit_code is not None and outcome.exit_code > 0
                    error_type = CommandError if has_exited else CommandKilledError
                    raise error_type(f"guests.{name}: {outcome.detail[-_MAX_DETAIL_LENGTH:]}")
                return os.pread(stdout.fileno(), _MAX_OUTPUT_BYTES + 1, 0)


def _decode_reply(name: str, output: bytes, reply_type: type[T], request_id: int = 0) -> T:
    try:
        if len(output) > _MAX_OUTPUT_BYTES:
            raise ValueError(f"it has over {_MAX_OUTPUT_BYTES} bytes")
        reply = msgspec.json.decode(output, type=reply_type)
        if reply.request_id != request_id:
            raise ValueError(f"it has request_id={reply.request_id}, expected {request_id}")
    except (ValueError, RecursionError) as error:
        cause = f"{str(error)[:_MAX_DETAIL_LENGTH]}; it begins with {output[:80]!r}"
        raise CommandError(f"guests.{name} printed an invalid reply: {cause}") from None
    return reply
