"""Changes of the version state. Each function runs inside the caller's transaction.

raise     every member has N+1: floor = cap = N+1
lower     cap = N; then, after every acknowledgement, convert stored data and floor = N
contract  every member acknowledged N+1 and the backfill is done: contracted = N+1
"""

from hitless.compat.membership import VersionState
from hitless.compat.registry import REGISTRY_LOCK, STATE_SQL, VERSION_CHANNEL
from hitless.database.client import Connection


class VersionChangeRefusedError(Exception):
    """`members` holds the node and the component of each member that blocks the change."""

    def __init__(self, message: str, members: list[tuple[str, str]] | None = None) -> None:
        super().__init__(message)
        self.members = members or []


UNACKNOWLEDGED_SQL = """
SELECT node, component, incarnation FROM members
WHERE NOT exited AND acknowledged_epoch < (SELECT epoch FROM version_state) ORDER BY 1, 2
"""


async def move_cap(connection: Connection, release: int) -> None:
    state = await _lock_state(connection)
    if not state.contracted <= release <= state.contracted + 1:
        raise VersionChangeRefusedError(
            f"the cloud is contracted to release {state.contracted}, so its cap cannot be {release}"
        )
    if release > state.cap:
        sql = "SELECT node, component FROM members WHERE release < $1 ORDER BY 1, 2"
        await _refuse_members(connection, f"runs a release before {release}", sql, release)
        await _update_state(connection, "cap = $1, floor = $1", release)
    elif release < state.cap:
        await _update_state(connection, "cap = $1", release)


async def lower_floor(connection: Connection) -> None:
    """Admit the cap's release again. Converting before every acknowledgement would race writers."""
    state = await _lock_state(connection)
    if state.floor > state.cap:
        await _refuse_members(connection, "has not acknowledged the cap", UNACKNOWLEDGED_SQL)
        sql = "SELECT statements FROM downgrades WHERE release = $1"
        if statements := await connection.fetchval(sql, state.floor):
            await connection.execute(statements)
        await _update_state(connection, "floor = $1", state.cap)


async def commit_contract(connection: Connection, release: int) -> None:
    state = await _lock_state(connection)
    if state.contracted >= release:
        return
    if state.cap != release:
        raise VersionChangeRefusedError(f"the cap is {state.cap}, so {release} cannot contract")
    await _refuse_members(connection, "has not acknowledged the cap", UNACKNOWLEDGED_SQL)
    sql = "SELECT step FROM schema_progress WHERE release = $1 AND NOT done"
    if step := await connection.fetchval(sql, release):
        raise VersionChangeRefusedError(f"schema step {step} of release {release} is not done")
    await _update_state(connection, "contracted = $1", release)


async def mark_exited(connection: Connection, incarnations: list[str]) -> None:
    """Count confirmed exits as acknowledgements. The members stay, and still hold the cap."""
    sql = "UPDATE members SET exited = true WHERE incarnation = ANY($1)"
    await connection.execute(sql, incarnations)


async def remove_members(connection: Connection, node: str, component: str | None) -> int:
    """Deregister and fence the members of `node`, or of one `component`. Return their count."""
    await _lock_state(connection)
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
    return len(rows)


async def _lock_state(connection: Connection) -> VersionState:
    await connection.execute(f"SELECT pg_advisory_xact_lock({REGISTRY_LOCK})")
    [row] = await connection.fetch(STATE_SQL)
    return VersionState(*row)


async def _update_state(connection: Connection, assignments: str, release: int) -> None:
    await connection.execute(f"UPDATE version_state SET epoch = epoch + 1, {assignments}", release)
    await connection.execute(f"NOTIFY {VERSION_CHANNEL}")


async def _refuse_members(
    connection: Connection, problem: str, sql: str, *arguments: object
) -> None:
    if rows := await connection.fetch(sql, *arguments):
        raise VersionChangeRefusedError(problem, [(row[0], row[1]) for row in rows])
