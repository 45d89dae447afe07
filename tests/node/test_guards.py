import io
import stat
import zipfile

import pytest
from cryptography.hazmat.primitives import serialization

from hitless.protocol.bundle import MAGIC, open_bundle, pack_archive
from hitless.protocol.node_api import NodeRefusedError


async def test_node_runs_only_declared_commands_and_no_shell(node):
    text = "$(id); `id` | * > x"
    commands = [{"name": "touch", "command": ["touch", f"{{marker}} {text}"]}]
    await node.client.stage(node.name, node.build_bundle("2", commands=commands))
    for name in ("id", "touch /tmp/x", "touch; id"):
        with pytest.raises(NodeRefusedError, match="declares no command"):
            await node.client.run_command(node.name, f"step {name}", "2", name)
    assert (await node.client.run_command(node.name, "step", "2", "touch")).state == "succeeded"
    assert (node.directory / f"marker {text}").exists()


async def test_stored_bundle_is_verified_again_after_a_boot(node):
    await node.client.stage(node.name, node.build_bundle("2"))
    node.power_off()
    path = node.directory / "state/releases/2.bundle"
    path.write_bytes(path.read_bytes() + b"\0")  # Still a valid archive.
    await node.start()
    assert list((await node.client.get_status(node.name)).staged) == ["1"]


async def test_link_and_setuid_entries_become_plain_files(node):
    buffer = io.BytesIO(pack_archive(node.build_bundle("2").files, zipfile.ZIP_STORED))
    with zipfile.ZipFile(buffer, "a") as archive:
        for name, mode in (("link", stat.S_IFLNK | 0o777), ("setuid", stat.S_IFREG | 0o4755)):
            entry = zipfile.ZipInfo(name)
            entry.external_attr = mode << 16
            archive.writestr(entry, str(node.directory))
    key = serialization.load_pem_private_key(node.keys.private, None)
    content = MAGIC + key.sign(buffer.getvalue()) + buffer.getvalue()
    await node.client.stage(node.name, open_bundle(content, node.keys.public))
    [directory] = node.directory.glob("run/releases/2-*")
    for name in ("link", "setuid"):
        mode = (directory / name).lstat().st_mode
        assert stat.S_ISREG(mode) and not mode & 0o7111


async def test_release_without_the_role_of_the_node_is_refused(node):
    bundle = node.build_bundle("2", roles=[{"name": "Host"}], components=[])
    with pytest.raises(NodeRefusedError, match="role='host' is not among"):
        await node.client.stage(node.name, bundle)
