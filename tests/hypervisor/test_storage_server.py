"""The shipped storage server, with clients that vanish and with exports that are lost."""

import asyncio
import contextlib
import shutil
import socket
import subprocess
import sys

import msgspec
import pytest

from hitless_cloud.deployment import nbdkit_start
from hitless_cloud.services import nbd_protocol as wire
from hitless_cloud.services.hypervisor.messages import DeleteGuest
from hitless_cloud.services.storage.exports import verify_export
from tests.hypervisor.host import NBD_PORT, build_spec
from tests.support.waiting import wait_until

SPEC = build_spec(0)
SHORT_TIMEOUT_PROGRAM = f"""
import sys
import {nbdkit_start.__name__} as server
server.CLIENT_TIMEOUT_S, server._KEEPALIVE_IDLE_S, server._KEEPALIVE_INTERVAL_S = 2, 1, 1
server.main(*sys.argv[1:])
"""


def restart_storage(host, *, is_complete=True, program=SHORT_TIMEOUT_PROGRAM):
    host.kill_storage()
    (host.directory / "records").mkdir(exist_ok=True)
    if is_complete:
        (host.directory / "records" / nbdkit_start.COMPLETE_MARKER).touch()
    directories = (host.directory / "volumes", host.directory / "records")
    arguments = ("127.0.0.1", str(NBD_PORT), *directories, "size=2G")
    host.storage = subprocess.Popen([sys.executable, "-c", program, *arguments])


async def is_attachable():
    with contextlib.suppress(OSError):
        await verify_export(SPEC.volume)
        return True
    return False


async def open_export():
    with contextlib.suppress(OSError, EOFError):
        reader, writer = await asyncio.open_connection("127.0.0.1", NBD_PORT)
        greeting = wire.GREETING.unpack(await reader.readexactly(wire.GREETING.size))
        writer.write(wire.answer_greeting(*greeting))
        writer.write(wire.pack_option(wire.OPTION_EXPORT_NAME, SPEC.volume.export_name.encode()))
        await reader.readexactly(wire.EXPORT.size)
        return writer
    return None


def drop_packets(field, port):
    rule = "add table ip test; add chain ip test in { type filter hook input priority 0; }; "
    subprocess.run(["nft", f"{rule} add rule ip test in tcp {field} {port} drop"], check=True)


@pytest.mark.parametrize("has_unacknowledged_reply", [False, True])
async def test_lock_of_a_client_without_power_ends(host, has_unacknowledged_reply):
    restart_storage(host)
    with contextlib.closing(await wait_until(open_export)) as writer:
        assert not await is_attachable()
        host.suspend_storage()
        if has_unacknowledged_reply:
            writer.write(wire.REQUEST.pack(wire.REQUEST_MAGIC, 0, wire.READ, 0, 0, 512))
        for field in ("sport", "dport"):
            drop_packets(field, writer.get_extra_info("sockname")[1])
        host.resume_storage()
        await wait_until(is_attachable)


async def test_guest_continues_after_the_server_has_ended_its_connection(host):
    restart_storage(host)
    guest = await host.start_guest(SPEC)
    await guest.call("write", 0, "data")
    drop_packets("dport", NBD_PORT)
    write = asyncio.create_task(guest.call("write", 4, "next"))
    command = ["ss", "-Htn", "state", "established", f"sport = {NBD_PORT}"]
    await wait_until(lambda: not subprocess.check_output(command))
    subprocess.run(["nft", "delete table ip test"], check=True)
    assert await write == 4
    assert await guest.call("read", 0, 8) == "datanext"


@pytest.mark.parametrize("creator", ["an earlier server", "this server"])
async def test_guest_of_a_lost_export_waits_until_it_is_restored(host, creator):
    if creator == "this server":
        restart_storage(host)
    guest = await host.start_guest(SPEC)
    await guest.call("write", 0, "data")
    if creator != "this server":
        restart_storage(host)
    await wait_until((host.directory / "records" / SPEC.volume.export_name).exists)
    path = host.directory / "volumes" / SPEC.volume.export_name
    backup_path = path.rename(host.directory / "backup")
    restart_storage(host)
    read = asyncio.create_task(guest.call("read", 0, 4))
    await asyncio.wait([read], timeout=2)
    backup_path.rename(path)
    assert await read == "data"


async def reinstall_storage(host, *, is_complete=True):
    """Return a backup of the export."""
    await wait_until((host.directory / "records" / SPEC.volume.export_name).exists)
    host.kill_storage()
    shutil.rmtree(host.directory / "records")
    await asyncio.sleep(1)  # The resolution of the exports' sizes.
    backup_path = (host.directory / "volumes" / SPEC.volume.export_name).rename(
        host.directory / "backup"
    )
    restart_storage(host, is_complete=is_complete)
    return backup_path


async def test_guest_reads_no_zeros_from_a_reinstalled_storage_node(host):
    restart_storage(host)
    guest = await host.start_guest(SPEC)
    await guest.call("write", 0, "data")
    backup_path, path = (
        await reinstall_storage(host),
        host.directory / "volumes" / SPEC.volume.export_name,
    )
    await host.kill_hypervisor()
    read = asyncio.create_task(guest.call("read", 0, 4))
    await wait_until(path.exists)
    await asyncio.wait([read], timeout=1)
    backup_path.rename(path)
    assert await read == "data"
    await host.call_hypervisor(DeleteGuest(SPEC.guest_id))
    assert not list(host.directory.glob("run/export-size-*"))


async def test_new_guest_reads_no_zeros_from_a_reinstalled_storage_node(host):
    restart_storage(host)
    await (await host.start_guest(SPEC)).call("write", 0, "data")
    await host.call_hypervisor(DeleteGuest(SPEC.guest_id))
    backup_path = await reinstall_storage(host, is_complete=False)
    guest = await host.start_guest(msgspec.structs.replace(build_spec(1), volume=SPEC.volume))
    read = asyncio.create_task(guest.call("read", 0, 4))
    await asyncio.wait([read], timeout=30)
    backup_path.rename(host.directory / "volumes" / SPEC.volume.export_name)
    assert await read == "data"


def test_server_repeats_a_dropped_reply_each_second():
    with (
        nbdkit_start.create_listener("127.0.0.1", 0) as listener,
        socket.create_connection(listener.getsockname()),
        listener.accept()[0] as connection,
    ):
        try:
            limit_ms = connection.getsockopt(socket.SOL_TCP, nbdkit_start._TCP_RTO_MAX_MS)
        except OSError:
            pytest.skip("Linux 6.15 added TCP_RTO_MAX_MS")
    assert limit_ms == 1000


async def test_link_cut_in_the_handshake_leaves_no_lock(host):
    restart_storage(host, program=SHORT_TIMEOUT_PROGRAM.replace("= 2, 1, 1", "= 900, 900, 1"))
    await wait_until(is_attachable)
    guest = await host.start_guest(SPEC)
    # From the export's name on, nothing reaches the client, whose connection times out after 2 s.
    rules = f"""
        add table ip test; add set ip test cut {{ type inet_service; flags dynamic; }}
        add chain ip test in {{ type filter hook input priority 0; }}
        add rule ip test in tcp dport {NBD_PORT} tcp flags psh add @cut {{ tcp sport }}
        add rule ip test in tcp dport @cut drop
        add rule ip test in tcp sport @cut tcp flags rst drop
    """
    subprocess.run(["nft", rules], check=True)
    write = asyncio.create_task(guest.call("write", 0, "data"))
    await asyncio.sleep(4)
    assert not write.done()
    subprocess.run(["nft", "delete table ip test"], check=True)
    assert await asyncio.wait_for(write, 60) == 4


async def test_export_without_a_lock_is_refused(host):
    host.start_parallel_storage(SPEC)
    (await wait_until(open_export)).close()
    with pytest.raises(OSError, match="the server must lock each export"):
        await verify_export(SPEC.volume)


@pytest.mark.parametrize("sync_exit_code", [0, 1])
def test_new_export_opens_only_after_its_directory_is_synced(tmp_path, sync_exit_code):
    (tmp_path / "records").mkdir()
    (tmp_path / "records" / nbdkit_start.COMPLETE_MARKER).touch()
    variables = {"records": tmp_path / "records", "disk": tmp_path / "new", "size": str(1 << 32)}
    fake_sync = f'sync() {{ echo "$@"; return {sync_exit_code}; }}'
    command = ["sh", "-c", fake_sync + nbdkit_start._CREATE_COMMAND]
    result = subprocess.run(command, env=variables, capture_output=True, text=True)
    assert result.returncode == sync_exit_code
    expected = [f"{tmp_path}/new {tmp_path}", f"{tmp_path}/records/new {tmp_path}/records"]
    assert result.stdout.splitlines() == expected[: 2 - sync_exit_code]
