import fcntl
import os
import shutil
import socket

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless.rpc.peer import RemoteError
from hitless_cloud.compat.codec import UnreadableFormatError
from hitless_cloud.services.checks import ATTACHMENTS_QUERY
from hitless_cloud.services.local import LocalClient
from hitless_cloud.services.messages import VolumeSpec
from hitless_cloud.services.storage.messages import (
    SOCKET_NAME,
    Attachment,
    AttachmentList,
    AttachVolume,
    DetachVolume,
    EraseVolume,
    ListAttachments,
)
from tests.agents.support import (
    NodeFiles,
    assert_no_problems,
    import_release,
    query_problems,
    start_storage_agent,
)
from tests.support.waiting import wait_until


@pytest.fixture
def files(tmp_path):
    return NodeFiles(tmp_path, "host", "host")


def build_attachment(address, name, guest_id="guest", size_gb=3):
    return Attachment(guest_id, VolumeSpec(name, size_gb, address, name), "writer")


def build_request(attachment):
    return AttachVolume(attachment, in_use=False)


async def call_agent(agent, request):
    return await LocalClient(agent, SOCKET_NAME).call(request)


async def list_volume_ids(agent):
    listing = await call_agent(agent, ListAttachments())
    return sorted(attachment.volume.volume_id for attachment in listing.attachments)


def list_state_files(files):
    return sorted(path.name for path in (files.directory / "storage_agent").glob("attachments*"))


async def test_volume_has_one_guest_and_is_erased_only_when_detached(files, nbd_address, tmp_path):
    agent = await start_storage_agent(files, 1)
    attachment = build_attachment(nbd_address, "a")
    for _ in range(2):
        await call_agent(agent, build_request(attachment))
    with open(tmp_path / "exports/a", "r+b", buffering=0) as export:
        offsets = (0, 3 * 10**9 - 4)
        for offset in offsets:
            os.pwrite(export.fileno(), b"data", offset)
        await call_agent(agent, DetachVolume("other", "a"))
        second_writer = build_request(build_attachment(nbd_address, "a", "other"))
        for request in second_writer, EraseVolume(attachment.volume):
            with pytest.raises(RemoteError, match="volume a is attached to guest guest"):
                await call_agent(agent, request)
        await call_agent(agent, DetachVolume("guest", "a"))
        assert [os.pread(export.fileno(), 4, offset) for offset in offsets] == [b"data"] * 2
        for operation in fcntl.LOCK_EX, fcntl.LOCK_UN:  # Wait until nbdkit has closed the export.
            fcntl.lockf(export, operation)
        await call_agent(agent, EraseVolume(attachment.volume))
        assert [os.pread(export.fileno(), 4, offset) for offset in offsets] == [bytes(4)] * 2
    await agent.stop()


async def test_unusable_export_is_not_attached(files, nbd_address):
    agent = await start_storage_agent(files, 1)
    with pytest.raises(RemoteError, match="less than size_gb=6"):
        await call_agent(agent, build_request(build_attachment(nbd_address, "a", size_gb=6)))
    assert await list_volume_ids(agent) == []
    await agent.stop()


async def test_export_that_a_running_guest_holds_can_be_attached(files, nbd_address, tmp_path):
    """nbdkit locks an export for its client, as this test does."""
    agent = await start_storage_agent(files, 1)
    writer = build_attachment(nbd_address, "a")
    with open(tmp_path / "exports/a", "wb") as export:
        export.truncate(5 * 10**9)
        fcntl.lockf(export, fcntl.LOCK_EX)
        with pytest.raises(RemoteError, match="another client may hold the export"):
            await call_agent(agent, AttachVolume(writer, in_use=False))
        for attachment in writer, msgspec.structs.replace(writer, mode="standby"):
            await call_agent(agent, AttachVolume(attachment, in_use=True))
            assert (await call_agent(agent, ListAttachments())).attachments == (attachment,)
            await call_agent(agent, DetachVolume("guest", "a"))
    await agent.stop()


async def test_destination_attaches_to_a_slow_server_but_not_to_an_absent_one(files):
    agent = await start_storage_agent(files, 1)

    def build_standby_request(address, name):
        attachment = msgspec.structs.replace(build_attachment(address, name), mode="standby")
        return AttachVolume(attachment, in_use=True)

    with socket.create_server(("127.0.0.1", 0)) as listener:  # It never greets.
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        await call_agent(agent, build_standby_request(address, "a"))
    with pytest.raises(RemoteError, match=f"export b at {address}"):
        await call_agent(agent, build_standby_request(address, "b"))
    assert await list_volume_ids(agent) == ["a"]
    await agent.stop()


@pytest.mark.parametrize("old", [1, 2])
async def test_previous_release_starts_on_the_state_of_an_activated_one(files, nbd_address, old):
    """etcd-io/etcd#11716. `stop` converts nothing, so each switch is also a crash."""
    new, expected = old + 1, []
    for release, name in (old, "a"), (new, "b"), (old, "c"), (new, "d"):
        agent = await start_storage_agent(files, release, cap=release, contracted=old)
        assert await list_volume_ids(agent) == expected
        await call_agent(agent, build_request(build_attachment(nbd_address, name)))
        expected.append(name)
        assert list_state_files(files) == [f"attachments.v{v}" for v in range(old, release + 1)]
        await assert_no_problems(agent, ATTACHMENTS_QUERY)
        await agent.stop()

    agent = await start_storage_agent(files, new, cap=new, contracted=new)
    await wait_until(lambda: list_state_files(files) == [f"attachments.v{new}"])
    assert await list_volume_ids(agent) == expected
    await agent.stop()


async def test_state_that_is_lost_under_a_running_agent_is_saved_again(files, nbd_address):
    agent = await start_storage_agent(files, 1)
    await call_agent(agent, build_request(build_attachment(nbd_address, "a")))
    directory = files.directory / "storage_agent"
    shutil.rmtree(directory)
    directory.symlink_to("missing")  # Saving fails until this is removed.
    (problem,) = await query_problems(agent, ATTACHMENTS_QUERY)
    assert "volume a" in problem
    directory.unlink()
    await wait_until(lambda: list_state_files(files) == ["attachments.v1"])
    await assert_no_problems(agent, ATTACHMENTS_QUERY)
    await agent.stop()


VOLUMES = st.builds(
    VolumeSpec, st.text(), st.integers(1, 10**6), st.sampled_from(["a:1", "b:2"]), st.text()
)


@settings(derandomize=True, max_examples=50, deadline=None)
@given(
    st.lists(st.builds(Attachment, volume=VOLUMES), unique_by=lambda item: item.volume.volume_id),
    st.sampled_from([(2, 1, 2), (2, 2, 1), (3, 2, 3), (3, 3, 2)]),
)
def test_state_formats_are_lossless_and_incompatible(attachments, versions):
    release, version, other_version = versions
    codec = import_release(release, "attachments").STATE_CODEC
    content = codec.encode(AttachmentList(tuple(attachments)), version)
    assert set(codec.decode(content, AttachmentList, version).attachments) == set(attachments)
    with pytest.raises(UnreadableFormatError):
        codec.decode(content, AttachmentList, other_version)
