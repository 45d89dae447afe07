"""`lab inventory`: the guests and components of a lab, from the process table."""

import ipaddress

import msgspec

from hitless_lab.description import FLOATING_NETWORK, PRIVATE_NETWORK, LabDescription
from hitless_lab.processes import LabProcess, list_processes


class GuestEntry(msgspec.Struct, frozen=True):
    id: str
    host: str
    address: str  # Floating: the one that clients use.
    pid: int


class ProcessEntry(msgspec.Struct, frozen=True):
    component: str
    node: str
    pid: int
    release: int | str | None  # As the scenario spells it.


class Inventory(msgspec.Struct, frozen=True):
    guests: list[GuestEntry]
    processes: list[ProcessEntry]


def get_inventory(description: LabDescription) -> Inventory:
    processes = sorted(list_processes(description), key=lambda process: process.start_ticks)
    # The destination of a migration has a second, newer process, which does not run yet.
    guests: dict[str, LabProcess] = {}
    for process in processes:
        if process.guest_id:
            guests.setdefault(process.guest_id, process)
    upgrade = description.scenario.upgrade
    order = {node.name: index for index, node in enumerate(description.nodes)}
    return Inventory(
        [
            GuestEntry(guest.guest_id, guest.node, _get_floating_address(guest), guest.pid)
            for guest in sorted(guests.values(), key=lambda guest: order[guest.node])
        ],
        [
            ProcessEntry(
                process.component,
                process.node,
                process.pid,
                process.release and upgrade.get_release(process.release),
            )
            for process in sorted(processes, key=lambda item: (order[item.node], item.component))
            if process.component not in ("", "guest")
        ],
    )


def _get_floating_address(guest: LabProcess) -> str:
    private, floating = map(ipaddress.IPv4Network, (PRIVATE_NETWORK, FLOATING_NETWORK))
    return str(floating[int(ipaddress.IPv4Address(guest.guest_address)) - int(private[0])])
