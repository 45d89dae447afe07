"""Patroni's `pre_promote` hook: permits a promotion only if it loses no acknowledged commit.

    python -m hitless.database.fence PATRONI_CONFIG

Patroni compares the standbys' WAL positions while they may still stream from the old primary. If
that one is alive, as when only its Patroni is stopped, it goes on committing through the standby
that loses the election. So the winner waits here until a quorum has stopped streaming from any
other server, and then until it has all of their WAL (journal/failover.md).
"""

import asyncio
import contextlib
import shlex
import ssl
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import asyncpg

from hitless.database.cluster import (
    ClusterState,
    ClusterStore,
    Superuser,
    load_patroni_config,
)

FENCE_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.02
_RECONNECT_INTERVAL_S = 0.1
# A WAL receiver that is still connecting appears only in pg_stat_activity.
_UPSTREAM_SQL = """
SELECT pg_is_in_recovery(), current_setting('primary_conninfo'),
    EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walreceiver'),
    (SELECT sender_host || ':' || sender_port FROM pg_stat_wal_receiver)"""
_POSITION_SQL = "SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())"
T = TypeVar("T")
Connect = Callable[[str], Awaitable[Any]]


class FenceError(Exception):
    """The promotion could lose an acknowledged commit."""


def _parse_upstream(conninfo: str) -> str:
    options = dict(item.partition("=")[::2] for item in shlex.split(conninfo))
    return f"{options.get('host')}:{options.get('port')}"


async def _find_blocker(member: Any, candidate: Any, candidate_address: str) -> str:
    """Return why `member` has, or may still acknowledge, WAL that `candidate` lacks; else ""."""
    is_standby, conninfo, has_receiver, sender = await member.fetchrow(_UPSTREAM_SQL)
    if not is_standby:
        return "is a primary"
    if conninfo and (upstream := _parse_upstream(conninfo)) != candidate_address:
        return f"follows {upstream}"
    if has_receiver and sender != candidate_address:
        return f"has a WAL receiver for {sender or 'an unknown server'}"
    # Read after the checks above, so that it is final.
    position = await member.fetchval(_POSITION_SQL)
    if (missing_bytes := position - await candidate.fetchval(_POSITION_SQL)) > 0:
        return f"has {missing_bytes} more bytes of WAL"
    return ""


async def wait_for_fence(
    state: ClusterState, name: str, connect: Connect, timeout_s: float = FENCE_TIMEOUT_S
) -> None:
    """Return once the member `name` may be promoted. Raises FenceError."""
    sync = state.sync
    if sync.leader is None or (sync.leader == name and state.promoted in ("", name)):
        return  # No other primary has had synchronous standbys since.
    blockers = dict.fromkeys(sync.members - {name}, "did not answer")
    required_count = sync.quorum + (name not in sync.members)

    async def wait_for_vote(member_name: str) -> None:
        while True:
            try:
                async with contextlib.AsyncExitStack() as stack:
                    stack.callback(
                        (member := await connect(state.addresses[member_name])).terminate
                    )
                    stack.callback((candidate := await connect(state.addresses[name])).terminate)
                    while reason := await _find_blocker(member, candidate, state.addresses[name]):
                        blockers[member_name] = reason
                        await asyncio.sleep(_POLL_INTERVAL_S)
                    del blockers[member_name]
                    return
            except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError) as error:
                blockers[member_name] = f"did not answer: {error!r}"
                await asyncio.sleep(_RECONNECT_INTERVAL_S)

    voters = blockers.keys() & state.addresses.keys()
    votes = [asyncio.create_task(wait_for_vote(voter)) for voter in voters]
    try:
        if len(votes) >= required_count:
            with contextlib.suppress(TimeoutError):
                results = asyncio.as_completed(votes, timeout=timeout_s)
                for _ in range(required_count):
                    await next(results)
                return
        reasons = "; ".join(" ".join(item) for item in sorted(blockers.items()))
        raise FenceError(f"{name} needs {required_count} other members to be fenced: {reasons}")
    finally:
        for task in votes:
            task.cancel()
        await asyncio.gather(*votes, return_exceptions=True)


def _call_with_retries(function: Callable[[], T]) -> T:
    """Retries, because a refusal excludes this member from elections for the lease's duration."""
    deadline = time.monotonic() + FENCE_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            return function()
        time.sleep(_RECONNECT_INTERVAL_S)
    return function()


def _create_connector(user: Superuser) -> Connect:
    context = ssl.create_default_context(cafile=user.sslrootcert)
    return lambda address: asyncpg.connect(
        f"postgres://{address}/postgres", user=user.username, password=user.password, ssl=context
    )


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit("usage: python -m hitless.database.fence PATRONI_CONFIG")
    config = load_patroni_config(sys.argv[1])
    connect = _create_connector(config.postgresql.authentication.superuser)
    try:
        store = ClusterStore(config)
        state = _call_with_retries(store.read_state)
        state.addresses[config.name] = config.postgresql.connect_address
        asyncio.run(wait_for_fence(state, config.name, connect))
        if state.leader != config.name or not _call_with_retries(
            lambda: store.record_promotion(state)
        ):
            raise FenceError(f"{config.name} does not hold the leader key")
    except (ConnectionError, FenceError) as error:
        sys.exit(f"ERROR: the promotion is refused: {error}")


if __name__ == "__main__":
    main()
