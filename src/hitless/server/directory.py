"""Where each server listens, in the journal's database."""

from hitless.database.client import Database


async def publish_url(database: Database, name: str, url: str) -> None:
    sql = "INSERT INTO server_urls VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET url = $2"
    await database.execute(sql, name, url)


async def find_leader_url(database: Database) -> str | None:
    rows = await database.fetch("SELECT url FROM server_urls JOIN leader_lease USING (name)")
    return rows[0]["url"] if rows else None
