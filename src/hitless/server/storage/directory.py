"""Where each server listens, in the journal's database."""

import asyncio
from typing import NamedTuple
from urllib.parse import urlsplit

from hitless.database.client import Database
from hitless.orchestrator.model.formats import JOURNAL_FORMAT_VERSION

_CONNECT_TIMEOUT_S = 0.5
_PUBLISH_SQL = """
WITH published AS (
    INSERT INTO server_urls VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET url = $2)
INSERT INTO server_formats VALUES ($1, $3) ON CONFLICT (name) DO UPDATE SET format_version = $3"""
# A server of 0.3.0 reads format 3, and writes only its URL, which then has another xmin.
_OLDER_SERVERS_SQL = """
SELECT u.name, url, coalesce(format_version, 3)
FROM server_urls u LEFT JOIN server_formats f ON f.name = u.name AND f.xmin = u.xmin
WHERE coalesce(format_version, 3) < $1"""


class OlderServer(NamedTuple):
    url: str
    format_version: int  # The newest of the journal that it reads.


async def publish_url(database: Database, name: str, url: str) -> None:
    await database.execute(_PUBLISH_SQL, name, url, JOURNAL_FORMAT_VERSION)


async def list_older_servers(database: Database) -> dict[str, OlderServer]:
    """Return those whose latest start could not read the current format, retired ones included."""
    rows = await database.fetch(_OLDER_SERVERS_SQL, JOURNAL_FORMAT_VERSION)
    return {name: OlderServer(url, version) for name, url, version in rows}


async def list_urls(database: Database) -> dict[str, str]:
    return {row[0]: row[1] for row in await database.fetch("SELECT name, url FROM server_urls")}


def get_origin(url: str) -> str:
    """Return `url` as a browser writes it in the header Origin."""
    return url.lower().removesuffix("/").removesuffix(":443")


async def find_leader_url(database: Database) -> str | None:
    rows = await database.fetch("SELECT url FROM server_urls JOIN leader_lease USING (name)")
    return rows[0]["url"] if rows else None


async def is_leader_port_closed(database: Database) -> bool:
    """Return whether the lease's holder refuses connections. A timeout is no evidence of that."""
    if (url := await find_leader_url(database)) is None:
        return False
    try:
        await probe_port(url, _CONNECT_TIMEOUT_S)
    except (OSError, ValueError) as error:
        return isinstance(error, ConnectionRefusedError)
    return False


async def probe_port(url: str, timeout_s: float) -> None:
    """Raises OSError unless it accepts a connection, or ValueError for an invalid `url`."""
    address = urlsplit(url)
    async with asyncio.timeout(timeout_s):
        _, writer = await asyncio.open_connection(address.hostname, address.port or 443)
    writer.close()
