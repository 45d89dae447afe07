"""Faults that are made outside the lab, such as a machine's power loss, and declared to a run."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal

import msgspec

from hitless.lab.description import LabDescription, LabError

_FILE = "declared-faults.jsonl"
_POLL_INTERVAL_S = 0.05


class DeclaredFault(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    action: Literal["power_loss", "partition_network", "sigstop", "sigkill"]
    nodes: tuple[str, ...]
    duration_s: float


def declare_fault(description: LabDescription, fault: DeclaredFault) -> None:
    """Tell the run in this lab that `fault` starts now."""
    for name in fault.nodes:
        description.get_node(name)
    if not fault.nodes:
        raise LabError("a declared fault needs at least one node")
    with open(Path(description.directory, _FILE), "ab") as file:
        file.write(msgspec.json.encode(fault) + b"\n")


async def follow_declared_faults(description: LabDescription) -> AsyncIterator[DeclaredFault]:
    with open(Path(description.directory, _FILE), "a+b") as file:
        while True:
            if line := file.readline():
                yield msgspec.json.decode(line, type=DeclaredFault)
            else:
                await asyncio.sleep(_POLL_INTERVAL_S)
