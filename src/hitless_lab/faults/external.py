"""Faults that are made outside the lab, such as a machine's power loss, and declared to a run."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Literal, get_args

import msgspec

from hitless_lab.description import LabDescription, LabError
from hitless_lab.scenario_faults import Fault, Target, Trigger
from hitless_lab.scenario_values import Network

DeclaredAction = Literal["power_loss", "partition_network", "sigstop", "sigkill"]
_CLIENT_ACTIONS = (
    *("create_guests", "delete_guest", "set_dirty_rate", "set_api_rate"),
    *("hold_read_transaction", "request_rollback", "start_upgrade"),
)
# These need only requests to the supervisors, which reach every machine.
_SUPERVISOR_ACTIONS = (
    *("power_loss", "partition_network", "partition_control_network", "slow_link"),
    *("cut_replication", "slow_replication", "extend_reboot", "drain_host"),
    *("fail_reboot", "slow_host", "fail_migrations"),
)
_FILE = "declared-faults.jsonl"
_POLL_INTERVAL_S = 0.05


class DeclaredFault(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    action: DeclaredAction
    nodes: tuple[str, ...]
    duration_s: float


def check_declarable(faults: Sequence[Fault]) -> None:
    """Raise LabError for a fault that a lab on several machines can neither inject nor declare."""
    fault_ids = [
        fault.id
        for fault in ExternalFaults(faults).pending
        if fault.action not in get_args(DeclaredAction)
        or (fault.repeat_count, fault.disk) != (1, "intact")
    ]
    if fault_ids:
        raise LabError(f"the faults {fault_ids} act on nodes, which needs a lab on one machine")


def _is_injectable(fault: Fault) -> bool:
    """Return whether the first machine injects `fault` itself. It sees no other's processes."""
    target = fault.target or Target()
    reads_processes = target.release or target.guest or target.database_role == "clone_source"
    return fault.action in _CLIENT_ACTIONS or (
        fault.action in _SUPERVISOR_ACTIONS
        and not (fault.declared and fault.action in get_args(DeclaredAction))
        and not reads_processes
        and fault.disk == "intact"
    )


class ExternalFaults:
    """The faults of a scenario on several machines that each await a declaration."""

    def __init__(self, faults: Sequence[Fault]) -> None:
        self.pending = [fault for fault in faults if not _is_injectable(fault)]
        self._declared_count = 0

    def match_declaration(self, declared: DeclaredFault) -> Fault:
        """The first pending fault with the same action gives its ID and its target's component."""
        fault_id, target = f"declared-{self._declared_count}", None
        self._declared_count += 1
        if match := next((item for item in self.pending if item.action == declared.action), None):
            self.pending.remove(match)
            fault_id = match.id
            # The other actions hit whole machines, whichever component selects the node.
            target = match.target if match.action in ("sigstop", "sigkill") else None
        network: Network | None = "management" if declared.action == "partition_network" else None
        trigger, duration_s = Trigger("fault_started"), declared.duration_s
        return Fault(fault_id, trigger, declared.action, target, duration_s, network=network)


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
