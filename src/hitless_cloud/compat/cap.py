"""Changes of the format versions in effect. Each function runs inside the caller's transaction.

raise     every member has N+1: floor = cap = N+1
lower     cap = N; then, after every acknowledgement, convert stored data and floor = N
contract  every member acknowledged N+1 and the backfill is done: contracted = N+1
"""

from hitless.database.client import Connection
from hitless_cloud.compat.membership import VersionState
from hitless_cloud.compat.registry import REGISTRY_LOCK, STATE_SQL, VERSION_CHANNEL


class VersionChangeRefusedError(Exception):
    """`members` holds the node and the component of each member that blocks the change."""

    def __init__(self, message: str, members: list[tuple[str, str]] | None = None) -> None:
        super().__init__(message)
        self.members = members or []


UNACKNOWLEDGED_SQL = """
SELECT node, component, incarnation FROM members
WHERE NOT exited AND acknowledged_epoch < (SELECT epoch FROM version_state) ORDER BY 1, 2
"""


async def move_cap(connection: Connection, version: int) -> None:
    state = await lock_state(connection)
    if not state.contracted <= version <= state.contracted + 1:
        raise VersionChangeRefusedError(
            f"the cloud is contracted to format {state.contracted}, so its cap cannot be {version}"
        )
    if version > state.cap:
        sql = "SELECT node, component FROM members WHERE release < $1 ORDER BY 1, 2"
        await refuse_members(connection, f"has a format before {version}", sql, version)
        await _update_state(connection, "cap = $1, floor = $1", version)
    elif version < state.cap:
        await _update_state(connection, "cap = $1", version)


async def lower_floor(connection: Connection) -> None:
    """Admit the cap's format again. Converting before every acknowledgement would race writers."""
    state = await lock_state(connection)
    if state.floor > state.cap:
        await refuse_members(connection, "has not acknowledged the cap", UNACKNOWLEDGED_SQL)
        sql = "SELECT statements FROM downgrades WHERE release = $1"
        if statements := await connection.fetchval(sql, state.floor):
            await connection.execute(statements)
        await _update_state(connection, "floor = $1", state.cap)


async def commit_contract(connection: Connection, version: int) -> None:
    state = await lock_state(connection)
    if state.contracted >= version:
        return
    if state.cap != version:
        raise VersionChangeRefusedError(f"the cap is {state.cap}, so {version} cannot contract")
    await refuse_members(connection, "has not acknowledged the cap", UNACKNOWLEDGED_SQL)
    sql = "SELECT step FROM schema_progress WHERE release = $1 AND NOT done"
    if step := await connection.fetchval(sql, version):
        raise VersionChangeRefusedError(f"schema step {step} of format {version} is not done")
    await _update_state(connection, "contracted = $1", version)


async def mark_exited(connection: Connection, incarnations: list[str]) -> None:
    """Count confirmed exits as acknowledgements. The members stay, and still hold the cap."""
    sql = "UPDATE members SET exited = true WHERE incarnation = ANY($1)"
    await connection.execute(sql, incarnations)


async def remove_members(connection: Connection, node: str, component: str | None) -> int:
    """Deregister and fence the members of `node`, or of one `component`. Return their count."""
    await lock_state(connection)
    rows = await connection.fetch(
        """
        WITH removed AS (
            DELETE FROM members WHERE node = $1 AND component = coalesce($2, component)
            RETURNING incarnation
        ), fenced AS (INSERT INTO fenced_incarnations TABLE removed ON CONFLICT DO NOTHING)
        TABLE removed
        """,
        node,
        component,
    )
    await connection.execute(f"NOTIFY {VERSION_CHANNEL}")  # Conductors then check their members.
    return len(rows)


async def lock_state(connection: Connection) -> VersionState:
    await connection.execute(f"SELECT pg_advisory_xact_lock({REGISTRY_LOCK})")
    [row] = await connection.fetch(STATE_SQL)
    return VersionState(*row)


async def _update_state(connection: Connection, assignments: str, version: int) -> None:
    await connection.execute(f"UPDATE version_state SET epoch = epoch + 1, {assignments}", version)
    await connection.execute(f"NOTIFY {VERSION_CHANNEL}")


async def refuse_members(
    connection: Connection, problem: str, sql: str, *arguments: object
) -> None:
    if rows := await connection.fetch(sql, *arguments):
        raise VersionChangeRefusedError(problem, [(row[0], row[1]) for row in rows])
