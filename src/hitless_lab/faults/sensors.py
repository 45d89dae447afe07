"""Events that the orchestrator's feed reports too late or not at all, observed from outside."""

import asyncio
import contextlib
from collections.abc import Collection

from hitless.orchestrator.model.records import ActionObserved, MigrationStarted
from hitless_lab.description import LabNode
from hitless_lab.faults.events import LabEvent
from hitless_lab.faults.schedule import FaultSchedule
from hitless_lab.processes import list_node_processes

_POLL_INTERVAL_S = 0.002


async def watch_switch(schedule: FaultSchedule, node: LabNode, release: str) -> None:
    """Report a switch's effect at the first exit of a process that it replaces.

    The feed's own notice arrives after the record was sent to the journal.
    """
    paths = [
        node.proc_directory / str(process.pid)
        for process in list_node_processes(node)
        if process.release not in (None, release)
    ]
    while paths and all(path.exists() for path in paths):
        await asyncio.sleep(_POLL_INTERVAL_S)
    schedule.handle_feed_event(ActionObserved(node.name, "switch"))


async def watch_migration(
    schedule: FaultSchedule, record: MigrationStarted, source: LabNode, destination: LabNode
) -> None:
    """Report the bytes that cross both migration links, over the guest's size, until cancelled."""
    with contextlib.suppress(OSError):
        first_counts = _read_byte_counts((source, destination))
        while schedule.is_waiting_for("migration_copied_ratio"):
            await asyncio.sleep(_POLL_INTERVAL_S)
            counts = _read_byte_counts((source, destination))
            byte_count = min(now - first for now, first in zip(counts, first_counts, strict=True))
            ratio = byte_count / (record.memory_mib << 20)
            guest_id = record.move.guest_id
            schedule.publish_event(
                LabEvent(
                    "migration_copied_ratio", source.name, "hypervisor", ratio, guest_id=guest_id
                )
            )


def _read_byte_counts(nodes: Collection[LabNode]) -> list[int]:
    """Return the bytes that the first node has sent and the second has received."""
    tables = [(node.init_directory / "net/dev").read_text() for node in nodes]
    sent, received = (table.partition("migration:")[2].split() for table in tables)
    return [int(sent[8]), int(received[0])]
