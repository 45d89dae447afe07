"""Keeps a stall of the machine from being taken for a failure of a healthy database."""

import pytest

from hitless.database import client, primary

LONG_TIMEOUT_S = 60


@pytest.fixture
def default_database_timeouts():
    """Keeps the product's timeouts, for a test in which the database fails."""


@pytest.fixture(autouse=True)
def long_database_timeouts(request, monkeypatch):
    """Lengthens all but `lock_timeout`, so an unexpected wait for a lock still fails."""
    if "default_database_timeouts" in request.fixturenames:
        return
    acquire = client.Database._acquire

    def acquire_with_long_timeout(database, timeout_s):
        return acquire(database, max(timeout_s, LONG_TIMEOUT_S))

    monkeypatch.setattr(client.Database, "_acquire", acquire_with_long_timeout)
    for module in (client, primary):
        for name in ("BARRIER_TIMEOUT_S", "DISCOVERY_TIMEOUT_S"):
            monkeypatch.setattr(module, name, LONG_TIMEOUT_S)
    name = "idle_in_transaction_session_timeout"
    monkeypatch.setitem(primary._SESSION_SETTINGS, name, f"{LONG_TIMEOUT_S}s")


@pytest.fixture
def long_lock_timeout(monkeypatch):
    """For later connections, whose waits for locks are expected. A deadlock fails after 1 s."""
    monkeypatch.setitem(primary._SESSION_SETTINGS, "lock_timeout", f"{LONG_TIMEOUT_S // 2}s")
