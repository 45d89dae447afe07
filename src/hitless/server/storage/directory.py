"""Where each server listens, in the journal's database."""

import asyncio
from urllib.parse import urlsplit

from hitless.database.client import Database

_CONNECT_TIMEOUT_S = 0.5


async def publish_url(database: Database, name: str, url: str) -> None:
    sql = "INSERT INTO server_urls VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET url = $2"
    await database.execute(sql, name, url)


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
        address = urlsplit(url)
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            _, writer = await asyncio.open_connection(address.hostname, address.port or 443)
    except (OSError, ValueError) as error:
        return isinstance(error, ConnectionRefusedError)
    writer.close()
    return False
