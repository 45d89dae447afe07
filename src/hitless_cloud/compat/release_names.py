"""The version state and the members by release name. The registry itself counts format versions.

Releases with equal formats can run side by side, so a format version decides who may register.
Names decide when a release is activated. A name that was never recorded is its format version.
Each function runs inside the caller's transaction.
"""

import msgspec

from hitless.database.client import Connection
from hitless.protocol.configuration import Name
from hitless_cloud.compat import cap

_FIELDS = ("cap", "floor", "contracted")
# A row counts only while its format version is current.
_NAME_SQL = """coalesce((SELECT release FROM release_names
    WHERE field = '{0}' AND format_version = {0}), {0}::text) AS {0}"""
NAMES_SQL = f"SELECT {', '.join(map(_NAME_SQL.format, _FIELDS))} FROM version_state"
# An incarnation is NODE:RANDOM:RELEASE, or NODE:RANDOM if a node agent of hitless 0.1.0 started it.
MEMBER_RELEASE_SQL = "coalesce(nullif(split_part(incarnation, ':', 3), ''), release::text)"
_OTHER_MEMBERS_SQL = (
    f"SELECT node, component FROM members WHERE {MEMBER_RELEASE_SQL} <> $1 ORDER BY 1, 2"
)
_RECORD_SQL = """INSERT INTO release_names SELECT '{0}', {0}, {1} FROM version_state
ON CONFLICT (field) DO UPDATE SET (field, format_version, release) = ROW(excluded.*)"""


def format_initial_names(release: str) -> list[str]:
    """Return the statements that name a new cloud's release."""
    try:
        msgspec.convert(release, Name)  # It becomes an SQL literal.
    except msgspec.ValidationError as error:
        raise ValueError(f"name={release!r} is not a release's name: {error}") from None
    return [_RECORD_SQL.format(field, f"'{release}'") for field in _FIELDS]


async def move_cap(connection: Connection, release: str) -> None:
    """Return to the contracted release, or activate the one that every member runs."""
    state = await cap.lock_state(connection)
    [names] = await connection.fetch(NAMES_SQL)
    if release == names["contracted"]:
        await cap.move_cap(connection, state.contracted)
        await _record_name(connection, release, "cap")
    elif release != names["cap"]:
        problem = f"does not run release {release}"
        await cap.refuse_members(connection, problem, _OTHER_MEMBERS_SQL, release)
        if (version := await connection.fetchval("SELECT min(release) FROM members")) is None:
            raise cap.VersionChangeRefusedError(f"no member of release {release} is registered")
        await cap.move_cap(connection, version)
        await _record_name(connection, release, "cap", "floor")


async def lower_floor(connection: Connection) -> None:
    await cap.lower_floor(connection)
    [names] = await connection.fetch(NAMES_SQL)
    await _record_name(connection, names["cap"], "floor")


async def commit_contract(connection: Connection, release: str) -> None:
    state = await cap.lock_state(connection)
    [names] = await connection.fetch(NAMES_SQL)
    if release != names["cap"]:
        message = f"the cap is {names['cap']}, so {release} cannot contract"
        raise cap.VersionChangeRefusedError(message)
    await cap.commit_contract(connection, state.cap)
    await _record_name(connection, release, "contracted")


async def _record_name(connection: Connection, release: str, *fields: str) -> None:
    for field in fields:
        await connection.execute(_RECORD_SQL.format(field, "$1::text"), release)
