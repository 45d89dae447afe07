"""The journal stays readable for a standby of hitless 0.3.0."""

import socket

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.formats import FormatError
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.server.leadership import older_servers
from hitless.server.leadership.older_servers import OlderServers
from hitless.server.storage.directory import list_older_servers, publish_url
from hitless.server.storage.store import PostgresJournal
from tests.server.test_store import database, store  # noqa: F401

# ruff: noqa: F811
RELEASED_PUBLISH_SQL = (
    "INSERT INTO server_urls VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET url = $2"
)


async def test_older_server_counts_until_it_is_replaced_or_retired(store, database, monkeypatch):
    servers = OlderServers(database, "own", "https://127.0.0.1:1")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        for _ in range(2):  # It also returns to the previous version.
            await publish_url(database, "other", url)
            assert await servers.find_format_version() is None
            await database.execute(RELEASED_PUBLISH_SQL, "other", url)
            assert await servers.find_format_version() == 3
    assert await servers.find_format_version() == 3
    monkeypatch.setattr(older_servers, "_RESTART_TIMEOUT_S", 0)
    assert await servers.find_format_version() is None


async def test_server_publishes_its_format_again_after_a_restore(store, database):
    await database.execute(RELEASED_PUBLISH_SQL, "own", url := "https://127.0.0.1:1")
    assert await OlderServers(database, "own", url).find_format_version() is None
    assert await list_older_servers(database) == {}


async def test_standby_limits_only_a_journal_that_it_can_still_read(store):
    recorder = Recorder(PostgresJournal(store), SystemClock())
    record = records.LabelsChanged(("a",), {"zone": "b"})
    recorder.state.standby_format_version = 3
    with pytest.raises(FormatError, match="no older server runs"):
        recorder.submit(record)
    recorder.state.standby_format_version = None
    recorder.submit(record)
    recorder.state.standby_format_version = 3
    assert not recorder.state.is_format_limited()
