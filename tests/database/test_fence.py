import asyncio

import asyncpg
import pytest

from hitless.database.cluster import ClusterState, SyncState
from hitless.database.fence import FenceError, wait_for_fence
from tests.support.postgres import run_server


@pytest.fixture
def servers():
    """Each commit of "old" waits for one of its two standbys."""
    with run_server() as old, run_server(old) as candidate, run_server(old) as other:
        old.change_settings(synchronous_standby_names="ANY 1 (*)")
        yield {"old": old, "candidate": candidate, "other": other}


def fence(servers, name="candidate", voters="candidate,other", quorum=1, timeout_s=1, promoted=""):
    addresses = {key: server.address for key, server in servers.items()}
    state = ClusterState(name, "1", SyncState("old", voters, quorum), addresses, promoted=promoted)
    return wait_for_fence(
        state, name, lambda address: asyncpg.connect(f"postgres://postgres@{address}"), timeout_s
    )


def follow(standby, upstream):
    standby.change_settings(primary_conninfo=f"host=127.0.0.1 port={upstream.port}")


async def test_promotion_waits_until_the_other_standby_leaves_the_old_primary(servers):
    expected = f"old is a primary; other follows {servers['old'].address}"
    with pytest.raises(FenceError, match=expected):
        await fence(servers)
    fencing = asyncio.create_task(fence(servers, timeout_s=30))
    assert not (await asyncio.wait([fencing], timeout=0.5))[0]
    follow(servers["other"], servers["candidate"])
    await fencing


async def test_promotion_waits_for_a_commit_that_only_the_other_standby_has(servers):
    servers["candidate"].change_settings(primary_conninfo="")
    servers["old"].run_sql("CREATE TABLE acknowledged ()")
    servers["other"].change_settings(primary_conninfo="")
    servers["old"].stop()
    with pytest.raises(FenceError, match=r"other has \d+ more bytes of WAL"):
        await fence(servers)
    await fence(servers, "other")

    follow(servers["candidate"], servers["other"])
    await fence(servers, timeout_s=30)
    servers["candidate"].run_sql("SELECT pg_promote()")
    servers["candidate"].run_sql("TABLE acknowledged")


async def test_silent_or_unregistered_standby_is_not_fenced(servers):
    servers["other"].stop()
    with pytest.raises(FenceError, match="other did not answer"):
        await fence(servers)
    with pytest.raises(FenceError, match="other did not answer"):
        await fence({"candidate": servers["candidate"]})


async def test_only_the_last_primary_and_a_sole_voter_need_no_other_member(servers):
    await fence(servers, "old")
    await fence(servers, voters="candidate", quorum=0)
    with pytest.raises(FenceError, match="other follows"):
        await fence(servers, voters="other", quorum=0)


async def test_last_primary_is_fenced_once_another_member_was_promoted(servers):
    await fence(servers, "old", promoted="old")
    servers["candidate"].run_sql("SELECT pg_promote()")
    follow(servers["other"], servers["candidate"])
    with pytest.raises(FenceError, match="candidate is a primary"):
        await fence(servers, "old", promoted="candidate")
