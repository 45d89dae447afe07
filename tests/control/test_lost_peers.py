"""A migration finishes without an unreachable host, but only once its outcome is certain."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless.orchestrator.driver import Move
from hitless.rpc.peer import RemoteError
from hitless_cloud.services.messages import (
    ABORTED_CODE,
    COMPLETED_CODE,
    MigrationReport,
    ReportGuests,
    ReportPorts,
    UnlistedCopy,
)
from hitless_cloud.services.store.lost_peers import LostPeers
from hitless_cloud.services.store.migration_state import MigrationRow
from tests.control.test_migrations import Fleet
from tests.support.control_plane import get_guests, report_guest, start_migration
from tests.support.known_issues import expect_known_issue, mark_known_issue

# Only these members count, so no heartbeat of the test's own links decides a test.
COMPUTE_AGENT_SQL = """
WITH added AS (
    INSERT INTO members VALUES ($1, $1, 'compute_agent', 6, 1) RETURNING incarnation)
INSERT INTO heartbeats SELECT incarnation, 'infinity' FROM added"""


async def start_fleet(create_cloud, release=6):
    fleet = Fleet()
    await fleet.start(await create_cloud(release), release)
    for host in ("source", "destination"):
        await fleet.cloud.database.execute(COMPUTE_AGENT_SQL, host)
    return fleet


@pytest.fixture
async def fleet(create_cloud):
    return await start_fleet(create_cloud)


async def lose_hosts(fleet, *hosts, timeout_s=0):
    """Make `hosts` unreachable, and do one pass of a scheduler."""
    await fleet.cloud.database.execute("DELETE FROM heartbeats WHERE incarnation = ANY ($1)", hosts)
    await LostPeers(fleet.cloud.database, timeout_s).release_migrations()


async def fetch_outcome_code(fleet, link):
    with pytest.raises(RemoteError) as error:
        await link.call(ReportGuests(unlisted_copy=UnlistedCopy(fleet.guest_id, "move")))
    return error.value.code


async def test_guest_moves_elsewhere_once_its_source_has_aborted(fleet):
    await fleet.begin_copy()
    await lose_hosts(fleet, "destination")
    await lose_hosts(fleet)
    assert not (await fleet.get_row()).destination_finished  # The source may still switch.

    for status in ("aborted", "finished"):
        await fleet.report(fleet.source, status)
    await lose_hosts(fleet)

    row = await fleet.get_row()
    assert (await fleet.get_state(), row.detail) == ("aborted", "host destination is unreachable")
    await fleet.cloud.add_node("other", release=6)
    await fleet.cloud.database.execute(COMPUTE_AGENT_SQL, "other")
    assert await fleet.reserve([Move("again", fleet.guest_id, "source", "other")])
    assert await get_guests(fleet.destination) == {}
    assert await fetch_outcome_code(fleet, fleet.destination) == ABORTED_CODE


async def test_destination_is_freed_once_it_has_discarded_its_copy(fleet):
    await fleet.begin_copy()
    await lose_hosts(fleet, "source")
    await fleet.report(fleet.destination, "aborted", reason="failed")
    await lose_hosts(fleet)
    assert await fleet.get_phase() == "aborting"

    await fleet.report(fleet.destination, "aborted", reason="cancelled")
    await fleet.report(fleet.destination, "finished")
    await lose_hosts(fleet)

    assert (await fleet.get_state(), await fleet.get_claims()) == ("aborted", {"source": 60})
    assert await fetch_outcome_code(fleet, fleet.source) == ABORTED_CODE


@pytest.mark.parametrize(("lost", "other"), [("source", "destination"), ("destination", "source")])
@pytest.mark.parametrize("has_switched", [False, True])
async def test_decided_migration_needs_only_the_reachable_host(fleet, lost, other, has_switched):
    await fleet.cloud.run_operation(start_migration, "move", 100, 0)
    if has_switched:
        await fleet.report(fleet.destination, "listening")
        await fleet.report(getattr(fleet, other), "switched")
        await fleet.confirm_routes()

    await lose_hosts(fleet, lost)
    assert await fleet.get_state() == "running"
    await fleet.report(getattr(fleet, other), "finished")

    assert await fleet.get_claims() == {"destination" if has_switched else "source": 60}
    expected_code = COMPLETED_CODE if has_switched else ABORTED_CODE
    assert await fetch_outcome_code(fleet, getattr(fleet, lost)) == expected_code


async def test_route_does_not_move_to_an_unreachable_host_that_lacks_the_rules(fleet):
    await fleet.begin_copy()
    await fleet.source.call(ReportPorts({fleet.guest_id: 1}))
    await fleet.report(fleet.source, "switched")

    await lose_hosts(fleet, "destination")
    await fleet.confirm_routes()

    assert await fleet.get_phase() == "switched"


async def test_source_that_lost_its_guest_cannot_rule_out_an_unreachable_destination(fleet):
    await fleet.begin_copy()
    for status in ("aborted", "finished"):
        await report_guest(fleet.source, fleet.guest_id, "exited", "move", status)

    await lose_hosts(fleet, "destination")

    assert await fleet.get_state() == "running"


@pytest.mark.parametrize(
    ("release", "hosts", "timeout_s"),
    [(5, ["source"], 0), (6, ["source", "destination"], 0), (6, ["source"], 3600), (6, [], 0)],
    ids=["cap 5", "database failover", "before the timeout", "all reachable"],
)
async def test_copy_continues(create_cloud, release, hosts, timeout_s):
    fleet = await start_fleet(create_cloud, release)
    await fleet.begin_copy()

    await lose_hosts(fleet, *hosts, timeout_s=timeout_s)

    assert await fleet.get_phase() == "copying"


@mark_known_issue("lost-migration-peer")
async def test_abort_finishes_without_its_destination_below_cap_5(create_cloud):
    fleet = await start_fleet(create_cloud, 4)
    await fleet.begin_copy()
    for status in ("aborted", "finished"):
        await fleet.report(fleet.source, status)

    await lose_hosts(fleet, "destination")

    with expect_known_issue():
        assert await fleet.get_state() == "aborted"


HOSTS = st.sampled_from(["source", "destination"])
STATUSES = st.sampled_from(["aborted", "finished", "unreachable"])


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(HOSTS, STATUSES, st.sampled_from(["failed", "cancelled"]))))
def test_copy_ends_only_after_one_host_has_ruled_out_the_switch(events):
    row, is_ruled_out = MigrationRow("move", "guest", "source", "destination", "copying"), False
    for host, status, reason in events:
        if status == "unreachable":
            row.release_host(host)
        else:
            row.apply_report(host, MigrationReport("move", status, 0, reason))
            is_ruled_out |= status == "aborted" and (host == "source" or reason == "cancelled")
        assert (row.phase == "aborted") == is_ruled_out
        assert is_ruled_out or not (row.source_finished or row.destination_finished)


@mark_known_issue("deleted-guest-and-lost-destination")
async def test_deleted_guest_ends_its_migration_to_an_unreachable_destination(fleet):
    await fleet.begin_copy()
    await lose_hosts(fleet, "destination", timeout_s=3600)
    (await fleet.cloud.client.delete(f"/v1/servers/{fleet.guest_id}")).raise_for_status()
    for status in ("aborted", "finished"):  # The source has destroyed the guest first.
        await report_guest(fleet.source, fleet.guest_id, "exited", "move", status)

    await lose_hosts(fleet)

    with expect_known_issue():
        assert await fleet.get_state() == "aborted"
