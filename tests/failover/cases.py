"""Directed cases on three real members. Usage, through `run_isolated`: DIRECTORY CASE."""

import asyncio
import itertools
import os
import resource
import shutil
import signal
import sys
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hitless.database.client import BARRIER_CALL, Database
from hitless.database.config import NoPrimaryError
from hitless.database.primary import PrimaryFinder
from hitless_cloud.failover.client import EXCLUDE_MEMBERS
from hitless_cloud.failover.config import REFUSAL_PORT
from hitless_cloud.failover.disk import Disk
from hitless_lab.description import LabError
from hitless_lab.launcher.commands import open_descriptor, run_program
from hitless_lab.launcher.database import POSTGRES_BIN_DIRECTORY
from tests.failover.cluster import POSTGRES_PORT, Cluster
from tests.failover.load import Load
from tests.support.waiting import wait_until

CASES = {}
# The commit waits for a standby, which therefore keeps up.
SWITCH_SEGMENT_SQL = f"SELECT pg_switch_wal(), {BARRIER_CALL}; CHECKPOINT;"


def register_case(function):
    CASES[function.__name__] = function
    return function


async def wait_for_commit(load):
    started_at = time.monotonic()
    await wait_until(lambda: max(load.list_commit_times(), default=0) > started_at + 0.5, 30)


async def wait_for_reason(load, text):
    async def has_reason():
        try:
            await load.clients[0].fetch_value("SELECT 1")
        except NoPrimaryError as error:
            return text in error.wait_reason
        except ConnectionError:
            return False
        return False

    await wait_until(has_reason, 30)


async def get_epoch(cluster, node):
    return (await cluster.agents.get_status(node.name)).epoch


async def connect_to(cluster, node):
    return await PrimaryFinder(cluster.database_config).connect(f"{node.address}:{POSTGRES_PORT}")


async def commit_on_two_members(cluster, load):
    """Return the primary, the standby with its commits, which is up and old, and the other."""
    primary, old, lagging = await cluster.wait_until_healthy()
    await old.save_disk()
    async with lagging.drop_packets("input", f"tcp sport {POSTGRES_PORT}"):
        await wait_for_commit(load)
        await primary.cut_power()
        await old.cut_power("old")
    await old.boot()
    return primary, old, lagging


@register_case
async def old_standby_waits_for_the_lost_primary(cluster, load):
    primary, old, _ = await commit_on_two_members(cluster, load)
    await wait_for_reason(load, f"waiting for {primary.name} (unreachable); restarted")
    assert f"not caught up: {old.name}" in await old.run_command("status")
    await primary.boot()


@register_case
async def forced_election_loses_the_commits_that_it_names(cluster, load):
    primary, old, lagging = await commit_on_two_members(cluster, load)
    await wait_for_reason(load, primary.name)
    with pytest.raises(LabError, match=f"{primary.name} is unreachable"):
        await old.run_command("force-election", "--without", lagging.name, "--yes")
    with pytest.raises(LabError, match=f"{lagging.name} answers and has data"):
        await old.run_command(
            "force-election", *(f"--without={n.name}" for n in (primary, lagging)), "--yes"
        )
    output = await old.run_command("force-election", "--without", primary.name, "--yes")
    assert f"commits that only {primary.name} still held, after" in output
    await wait_for_commit(load)
    forced_at = time.monotonic()
    await primary.boot()
    await cluster.wait_until_healthy()
    violations = await load.finish()
    assert any(item.startswith("lost write") for item in violations)
    load.history = [item for item in load.history if item.started_at > forced_at]
    assert await load.finish() == []


async def replace_data_under_agent(cluster, load, script):
    primary, replaced, lagging = await cluster.wait_until_healthy()
    await replaced.save_disk()
    async with lagging.drop_packets("input", f"tcp sport {POSTGRES_PORT}"):
        await wait_for_commit(load)
        await primary.cut_power()
        replaced.send_signal(signal.SIGSTOP, b"python")
        replaced.send_signal(signal.SIGKILL, b"postgres")
        await run_program("sh", "-c", script, replaced.snapshot, replaced.disk)
        replaced.send_signal(signal.SIGCONT, b"python")
    await wait_for_reason(load, f"{primary.name} (unreachable); restarted")
    await primary.boot()


@register_case
async def data_directory_is_emptied_while_its_agent_runs(cluster, load):
    await replace_data_under_agent(cluster, load, 'rm -r "$1/data"')


@register_case
async def data_directory_is_overwritten_in_place_while_its_agent_runs(cluster, load):
    script = 'rm "$1"/data/pg_wal/0*; cp -aT "$0" "$1"'
    await replace_data_under_agent(cluster, load, script)


@register_case
async def forced_election_does_not_cover_a_later_outage(cluster, load):
    primary, restarted, absent = await cluster.wait_until_healthy()
    await absent.cut_power()
    await restarted.cut_power("empty")
    await restarted.boot()
    await wait_for_reason(load, f"{absent.name} (unreachable); restarted")
    output = await restarted.run_command("force-election", "--without", absent.name, "--yes")
    assert (
        " after 0/0 " not in output
        and f"on timeline {await get_epoch(cluster, primary)}," in output
    )
    await wait_for_commit(load)
    await absent.boot()
    await cluster.wait_until_healthy()
    await restarted.save_disk()
    async with primary.drop_packets("input", ""):
        await asyncio.sleep(1)
        await wait_for_commit(load)
        await restarted.cut_power("old")
        await absent.cut_power()
        await restarted.boot()
    await wait_for_reason(load, f"{absent.name} (unreachable); restarted")
    await asyncio.sleep(5)
    await absent.boot()


@register_case
async def two_empty_disks_need_an_operator(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    with pytest.raises(LabError, match="can commit"):
        await primary.run_command("force-election", "--without", standbys[0].name, "--yes")
    await primary.cut_power()
    for node in standbys:
        await node.cut_power("empty")
    for node in cluster.nodes:
        await node.boot()
    await wait_for_reason(load, "have no data, so commits may be lost")
    options = (f"--without={node.name}" for node in standbys)
    await primary.run_command("force-election", *options, "--yes")


@register_case
async def lone_member_cannot_be_forced_to_lead(cluster, load):
    primary, other, lone = await cluster.wait_until_healthy()
    names = [primary.name, other.name]
    addresses = f"ip saddr {{ {primary.address}, {other.address} }}"
    async with lone.drop_packets("input", addresses):
        await wait_until(lambda: "needs_primary=True" in lone.read_log().rpartition("standby")[2])
        with pytest.raises(LabError, match="a commit needs 2"):
            await lone.run_command("force-election", *(f"--without={n}" for n in names), "--yes")
        await cluster.agents.call(lone.name, EXCLUDE_MEMBERS, msgspec.msgpack.encode(names))
        await asyncio.sleep(3)
        await wait_for_commit(load)
        assert await get_epoch(cluster, lone) < 100


@register_case
async def archive_has_the_history_of_skipped_timelines(cluster, load):
    """One of them is there already, with other content, and must not block the archiver."""
    command = "test ! -f /run/node/disk/archive/%f && cp %p /run/node/disk/archive/%f"
    await cluster.wait_until_healthy()
    for node in cluster.nodes:
        await node.cut_power()
    for node in cluster.nodes:
        (node.disk / "archive").mkdir()
        shutil.chown(node.disk / "archive", "postgres")
        (node.disk / f"archive/{20:08X}.history").write_text("of a deposed primary")
        Disk(node.disk / "data").write_epoch(22)
        path = node.directory / "config/database.toml"
        settings = f'[parameters]\narchive_mode = "on"\narchive_command = "{command}"'
        path.write_text(path.read_text().replace("[parameters]", settings))
        await node.boot()
    primary, *_ = await cluster.wait_until_healthy()
    archive, epoch = primary.disk / "archive", await get_epoch(cluster, primary)

    async def is_archived():
        await primary.run_sql(SWITCH_SEGMENT_SQL)
        await asyncio.sleep(2)
        pending = (primary.disk / "data/pg_wal/archive_status").glob("*.history.*")
        return any(archive.glob(f"{epoch:08X}{'?' * 16}")) and all(
            path.suffix == ".done" for path in pending
        )

    await wait_until(is_archived, 60)
    assert all((archive / f"{timeline:08X}.history").exists() for timeline in range(15, epoch + 1))


@register_case
async def switchover_needs_no_clone(cluster, load):
    for _ in range(3):
        primary, *_ = await cluster.wait_until_healthy()
        clone_count = primary.read_log().count("role=cloning")
        await primary.run_command("release", primary.name)
        assert (await cluster.wait_until_healthy())[0] is not primary
        assert primary.read_log().count("role=cloning") == clone_count
    await wait_for_commit(load)
    print(max(b - a for a, b in itertools.pairwise(load.list_commit_times())), "s without a write")


@register_case
async def member_is_not_released_while_another_is_down(cluster, load):
    primary, standby, _ = await cluster.wait_until_healthy()
    await standby.cut_power()
    with pytest.raises(LabError, match=f"agent on {standby.name} is unreachable"):
        await primary.run_command("release", primary.name)
    await standby.boot()


@register_case
async def killed_or_stopped_agents_cause_no_election(cluster, load):
    primary, *_ = await cluster.wait_until_healthy()
    epoch = await get_epoch(cluster, primary)
    for numbers in ([signal.SIGKILL], [signal.SIGSTOP, signal.SIGCONT]):
        for number in numbers:
            for node in cluster.nodes:
                node.send_signal(number, b"python")
            await asyncio.sleep(3)
        await cluster.wait_until_healthy()
    assert await get_epoch(cluster, primary) == epoch


@register_case
async def agent_that_is_killed_in_its_promotion_stays_a_voter(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    for node in standbys:
        node.set_sync_delay(50)
    await primary.cut_power()
    [winner] = await wait_until(lambda: [n for n in standbys if "promote request" in n.read_log()])
    winner.send_signal(signal.SIGKILL, b"python")
    for node in standbys:
        node.set_sync_delay(0)
    await wait_for_commit(load)
    await primary.boot()


@register_case
async def winner_of_an_election_among_restarted_members_is_adopted(cluster, load):
    """It became a voter only by winning, so nothing before its promotion has recorded that."""
    await cluster.wait_until_healthy()
    for node in cluster.nodes:
        await node.cut_power()
    for node in cluster.nodes:
        await node.boot()
    primary, *_ = await cluster.wait_until_healthy()
    epoch = await get_epoch(cluster, primary)
    primary.send_signal(signal.SIGKILL, b"python")
    await asyncio.sleep(3)
    await cluster.wait_until_healthy()
    assert await get_epoch(cluster, primary) == epoch


@register_case
async def only_a_lasting_stop_replaces_the_primary(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    epoch = await get_epoch(cluster, primary)
    for _ in range(3):
        primary.send_signal(signal.SIGSTOP)
        await asyncio.sleep(1)
        primary.send_signal(signal.SIGCONT)
        await wait_for_commit(load)
    assert await get_epoch(cluster, primary) == epoch
    primary.send_signal(signal.SIGSTOP, b"postgres")
    await wait_for_commit(load)
    assert await get_epoch(cluster, standbys[0]) > epoch


@register_case
async def deposed_primary_that_still_runs_confirms_nothing(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    primary.send_signal(signal.SIGSTOP, b"python")
    addresses = ", ".join(node.address for node in standbys)
    async with primary.drop_packets("input", f"ip saddr {{ {addresses} }}"):
        await wait_for_commit(load)
    await asyncio.sleep(2)  # The standbys reach it again.
    only_deposed = replace(
        cluster.database_config, addresses=(f"{primary.address}:{POSTGRES_PORT}",)
    )
    with pytest.raises(NoPrimaryError):
        await Database(only_deposed).fetch_value("SELECT 1")
    primary.send_signal(signal.SIGCONT, b"python")


@register_case
async def one_member_raises_max_connections(cluster, load):
    _, raised, _ = await cluster.wait_until_healthy()
    clone_counts = [node.read_log().count("role=cloning") for node in cluster.nodes]
    path = raised.directory / "config/database.toml"
    path.write_text(path.read_text().replace("[parameters]", "[parameters]\nmax_connections = 500"))
    raised.send_signal(signal.SIGTERM, b"python")
    await wait_until(lambda: "the agent exited" in raised.read_log())
    while (primary := (await cluster.wait_until_healthy())[0]) is not raised:
        await cluster.agents.release_member(primary.name)
    await wait_until(lambda: "replay is paused" in cluster.nodes[2].read_log())
    await cluster.wait_until_healthy()
    assert [node.read_log().count("role=cloning") for node in cluster.nodes] == clone_counts


@register_case
async def member_of_another_cluster_is_left_out_and_keeps_its_data(cluster, load):
    primary, _, foreign = await cluster.wait_until_healthy()
    await foreign.cut_power("empty")
    initdb = f"{POSTGRES_BIN_DIRECTORY}/initdb"
    with open_descriptor(foreign.disk) as disk:  # postgres cannot traverse its parents.
        path = f"/proc/self/fd/{disk}/data"
        await run_program(initdb, "-N", path, user="postgres", cwd="/", pass_fds=[disk])
    await foreign.boot()
    await wait_until(lambda: "belongs to another cluster" in foreign.read_log())
    primary.send_signal(signal.SIGKILL, b"postgres")
    await wait_for_commit(load)
    assert not (foreign.disk / "data.previous").exists()
    await foreign.cut_power("empty")
    await foreign.boot()


@register_case
async def standby_is_cloned_once_its_wal_is_removed(cluster, load):
    primary, standby, _ = await cluster.wait_until_healthy()
    clone_count = standby.read_log().count("role=cloning")
    async with standby.drop_packets("input", f"tcp sport {POSTGRES_PORT}"):
        await primary.run_sql(*[SWITCH_SEGMENT_SQL] * 10)
    await wait_until(lambda: standby.read_log().count("role=cloning") > clone_count, 30)


@register_case
async def primary_with_a_full_disk_is_replaced_although_its_wal_has_room(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    await primary.run_sql(*[SWITCH_SEGMENT_SQL] * 4)
    with primary.fill_disk():
        await wait_until(lambda: any("role=primary" in node.read_log() for node in standbys), 10)


@register_case
async def record_that_ends_in_a_missing_segment_needs_no_clone(cluster, load):
    """Each log ends as it does when the primary fails to create the next segment."""
    assert await load.finish() == []
    primary, *_ = await cluster.wait_until_healthy()
    clone_counts = [node.read_log().count("role=cloning") for node in cluster.nodes]
    await primary.run_sql(
        SWITCH_SEGMENT_SQL,
        "SELECT pg_logical_emit_message(true, '', repeat('#', 4000))",
        "FROM generate_series(1, 4500);",
    )
    await asyncio.sleep(2)
    for node in cluster.nodes:
        await node.cut_power()
    for node in cluster.nodes:
        (node.disk / "data/postmaster.pid").write_text("")  # As after a power loss in its creation.
        segments = sorted((node.disk / "data/pg_wal").glob("0" * 7 + "?" * 17))
        [_, last] = [path for path in segments if b"#" * 999 in path.read_bytes()]
        last.unlink()
        await node.boot()
    await cluster.wait_until_healthy()
    assert [node.read_log().count("role=cloning") for node in cluster.nodes] == clone_counts
    assert not any("PANIC" in node.read_log() for node in cluster.nodes)


@register_case
async def damaged_data_directory_is_replaced(cluster, load):
    _, standby, _ = await cluster.wait_until_healthy()
    await standby.cut_power()
    for segment in (standby.disk / "data/pg_wal").glob("0" * 7 + "?" * 17):
        segment.unlink()
    await standby.boot()


@register_case
async def standbys_that_accept_no_connections_elect_a_primary(cluster, load):
    """Their last snapshot is of a transaction with over 64 subtransactions."""
    primary, *standbys = await cluster.wait_until_healthy()
    clone_counts = [node.read_log().count("role=cloning") for node in cluster.nodes]
    connection = await connect_to(cluster, primary)
    await connection.execute("CREATE TABLE samples (key integer)")
    await connection.execute("SET idle_in_transaction_session_timeout = 0; BEGIN")
    await connection.execute("SAVEPOINT s; INSERT INTO samples VALUES (1);" * 100)
    await primary.run_sql("CHECKPOINT;")
    await wait_for_commit(load)
    for node in standbys:
        await node.run_sql("CHECKPOINT;")
    for node in (primary, *standbys):
        await node.cut_power()
    for node in cluster.nodes:
        await node.boot()
    await wait_for_commit(load)
    await cluster.wait_until_healthy()
    assert [node.read_log().count("role=cloning") for node in cluster.nodes] == clone_counts


@register_case
async def restarted_standbys_elect_while_the_primarys_agent_is_stopped(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    primary.send_signal(signal.SIGSTOP, b"python")
    await asyncio.sleep(3)
    for node in standbys:
        node.send_signal(signal.SIGKILL, b"postgres")
        await asyncio.sleep(5)
    await wait_for_commit(load)
    primary.send_signal(signal.SIGCONT, b"python")


@register_case
async def primary_that_accepts_no_connections_is_replaced(cluster, load):
    primary, standby, _ = await cluster.wait_until_healthy()
    epoch = await get_epoch(cluster, standby)
    # A new backend has the postmaster's command line until it sets its title.
    [postmaster] = await wait_until(
        lambda: len(pids := primary.list_pids(b"bin/postgres")) == 1 and pids
    )
    os.kill(postmaster, signal.SIGSTOP)

    async def has_new_epoch():
        return await get_epoch(cluster, standby) > epoch

    await wait_until(has_new_epoch, 30)


@register_case
async def only_a_long_wait_for_a_standby_ends_a_session(cluster, load):
    primary, *standbys = await cluster.wait_until_healthy()
    connection = await connect_to(cluster, primary)
    await connection.execute("CREATE TABLE samples (key integer)")
    for node in standbys:  # So that no election interferes.
        node.send_signal(signal.SIGSTOP, b"python")

    async def commit_with_delay(statement_s, delay_s):
        sql = f"INSERT INTO samples SELECT 1 FROM pg_sleep({statement_s})"
        statement = asyncio.create_task(connection.execute(sql))
        await asyncio.sleep(statement_s - 1)
        for node in standbys:
            node.send_signal(signal.SIGSTOP, b"postgres")
        await asyncio.wait([statement], timeout=1 + delay_s)
        for node in standbys:
            node.send_signal(signal.SIGCONT, b"postgres")
        await asyncio.gather(statement, return_exceptions=True)
        return not connection.is_closed()

    assert await commit_with_delay(6, 1)
    assert not await commit_with_delay(2, 20)
    for node in standbys:
        node.send_signal(signal.SIGCONT, b"python")


@register_case
async def refused_clients_do_not_exhaust_the_descriptors(cluster, load):
    _, standby, _ = await cluster.wait_until_healthy()
    await standby.cut_power()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))  # systemd's default.
    await standby.boot()
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    await cluster.wait_until_healthy()
    script = f"""
import resource, socket, time
resource.setrlimit(resource.RLIMIT_NOFILE, (2000, 2000))
connections = [socket.create_connection(("127.0.0.1", {REFUSAL_PORT})) for _ in range(1500)]
time.sleep(1)"""
    await standby.run(sys.executable, "-c", script)
    assert "Too many open files" not in standby.read_log()


async def run_case(directory, name):
    cluster = Cluster(directory)
    await cluster.start()
    load = Load(cluster.database_config, 1, 100)
    await load.start()
    await wait_for_commit(load)
    await CASES[name](cluster, load)
    await cluster.wait_until_healthy()
    if load.is_running():
        await wait_for_commit(load)
        assert await load.finish() == []


if __name__ == "__main__":
    asyncio.run(run_case(Path(sys.argv[1]), sys.argv[2]))
