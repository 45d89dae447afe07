"""Finds the hosts whose ledger revision has changed, without reading the others."""

import asyncio
from collections.abc import Mapping

import asyncpg
import msgspec

from hitless.database.client import Database
from hitless.placement.model import Host
from hitless_cloud.services.store import ledger

PAGE_SIZE = 500  # In hosts. All of a large cloud would exceed a statement's timeout.
_PAGE_TIMEOUT_S = 10.0

# Transaction IDs are comparable only within one life of one server, and without a restore.
_EPOCH = "pg_postmaster_start_time() || '/' || 'node_state'::regclass::oid"
# A row version that the previous snapshot missed was written by its oldest running transaction, $2,
# or by a later one. A change of a row of `nodes` advances the node's revision too.
_IS_CHANGED = f"$1::text <> (SELECT {_EPOCH}) OR age(s.xmin) <= (SELECT age($2::text::xid8::xid))"
_REVISIONS_SQL = f"""
SELECT json_build_array({_EPOCH}, pg_snapshot_xmin(pg_current_snapshot())::text, coalesce(
    json_object_agg(name, (
        SELECT ledger_revision FROM nodes WHERE name = s.name AND role = 'host' AND NOT removed)),
    '{{{{}}}}'))
FROM node_state s WHERE {{}}"""
_decoder = msgspec.json.Decoder(tuple[str, str, dict[str, int | None]])


class HostRevisions:
    """A cache of every host's ledger revision. Each call brings it up to date, linearizably."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._revisions: dict[str, int] = {}
        self._cursor = ("", "0")  # The epoch and the transaction ID.
        self._lock = asyncio.Lock()  # An older result must not overwrite a newer one.

    async def list_changes(self, known_revisions: Mapping[str, int]) -> tuple[list[str], list[str]]:
        """Return the hosts that differ from `known_revisions`, and its hosts that are gone."""
        async with self._lock:
            await self._refresh_revisions()
        changed = sorted(name for name, _ in self._revisions.items() - known_revisions.items())
        return changed, list(known_revisions.keys() - self._revisions.keys())

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        """Return the hosts that differ from `known_revisions`; None for a removed host."""
        changed, removed = await self.list_changes(known_revisions)
        hosts: dict[str, Host | None] = dict.fromkeys(removed)
        for start in range(0, len(changed), PAGE_SIZE):
            page = changed[start : start + PAGE_SIZE]
            rows = await self._database.fetch(
                ledger.HOSTS_SQL, page, None, timeout_s=_PAGE_TIMEOUT_S
            )
            hosts.update((host.name, host) for host in ledger.decode_hosts(rows))
        return hosts

    async def _refresh_revisions(self) -> None:
        try:
            content = await self._database.fetch_value(
                _REVISIONS_SQL.format(_IS_CHANGED), *self._cursor
            )
        except asyncpg.UndefinedColumnError:  # A release provides `node_state` as a view.
            content = await self._database.fetch_value(_REVISIONS_SQL.format("true"))
        epoch, transaction_id, revisions = _decoder.decode(content)
        if epoch != self._cursor[0]:
            self._revisions.clear()
        self._cursor = (epoch, transaction_id)
        for name, revision in revisions.items():
            if revision is None:
                self._revisions.pop(name, None)
            else:
                self._revisions[name] = revision
