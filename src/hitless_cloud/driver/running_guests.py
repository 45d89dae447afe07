"""Finds the guests that a reboot would kill. After lost commits, the database can lack some."""

from hitless.database.client import Database
from hitless.orchestrator.driver import Blocker
from hitless.protocol.node_api import NodeApi, NodeRefusedError
from hitless.protocol.stored_processes import fetch_process_keys
from hitless_cloud.services.store.ledger import IS_PROBE

_GUEST_KEY_PREFIX = "guest/"  # Of the entries of every release's hypervisor.
_PROBES_SQL = f"SELECT id::text FROM guests g WHERE host = $1 AND {IS_PROBE}"


async def find_guest_blocker(nodes: NodeApi, database: Database, host: str) -> Blocker | None:
    """Call once the database has no claim on `host`."""
    try:
        keys = await fetch_process_keys(nodes, host, "hypervisor")
    except NodeRefusedError:  # Its node agent is not upgraded yet.
        return None
    guest_ids = {
        key.removeprefix(_GUEST_KEY_PREFIX) for key in keys if key.startswith(_GUEST_KEY_PREFIX)
    }
    if guest_ids:
        guest_ids -= {row[0] for row in await database.fetch(_PROBES_SQL, host)}
    if not guest_ids:
        return None
    detail = (
        f"it runs {len(guest_ids)} guests that the database does not place there, such as"
        f" {min(guest_ids)}; an older compute agent reports them only after an upgrade in place,"
        " and the complete copy of a lost migration stays until its process is ended"
    )
    return Blocker("step_failed", host, detail)
