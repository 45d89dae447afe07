"""Queries that agents answer through the node agent. The same in every release; MessagePack."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Literal

import msgspec

from hitless.protocol.configuration import Strict
from hitless.rpc.backoff import Backoff

FLOWS_QUERY = "flows"  # network_agent: the kernel's active rules and routes are the desired ones.
ATTACHMENTS_QUERY = "attachments"  # storage_agent: its attachments are adopted and consistent.
# compute_agent: each guest that should run here does, and has its attachment and its port.
# hypervisor: no guest depends on a process of another release.
GUESTS_QUERY = "guests"
# Every member: apply the VersionState in the argument, and reply with a Heartbeat.
VERSION_QUERY = "version"
# scheduler and conductor: without an argument, confirm that it knows the driver's probe guests.
# conductor: serve the ConductorProbe in the argument, and reply with the guest's desired state.
PROBE_QUERY = "probe"
CONVERGENCE_TIMEOUT_S = 2.0
_MAX_PROBLEM_COUNT = 20
STOPPED_GUEST = re.compile(r"guest (\S+) is (exited|absent) in the hypervisor")


class CheckReply(Strict, frozen=True):
    problems: tuple[str, ...]


class ConductorProbe(Strict, frozen=True):
    host: str
    guest_id: str  # Of a probe guest on `host`.
    is_writing: bool  # A further report goes through a transaction of the ledger.


def find_stopped_ids(problems: Iterable[str], state: Literal["exited", "absent"]) -> set[str]:
    matches = filter(None, map(STOPPED_GUEST.fullmatch, problems))
    return {match[1] for match in matches if match[2] == state}


async def answer_check(find_problems: Callable[[], Awaitable[list[str]]]) -> bytes:
    """Return an encoded CheckReply, after waiting briefly for changes that are in progress.

    Stopped guests cause no wait and displace no other problem. The driver knows which are new.
    """
    deadline, backoff = time.monotonic() + CONVERGENCE_TIMEOUT_S, Backoff(0.002, 0.2)
    while True:
        found = await find_problems()
        problems = [item for item in found if not STOPPED_GUEST.fullmatch(item)]
        if not problems or time.monotonic() >= deadline:
            stopped = filter(STOPPED_GUEST.fullmatch, found)
            return msgspec.msgpack.encode(CheckReply((*problems[:_MAX_PROBLEM_COUNT], *stopped)))
        await asyncio.sleep(backoff.take_delay_s())
