"""What a real node agent reports before an upgrade, and the causes in its failures."""

import subprocess
from pathlib import Path

import msgspec
import pytest

from hitless.node.certificates import issuance as certificates
from hitless.protocol.certificates import CERTIFICATES_QUERY, CertificateStatus
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.readiness import ReadinessRequest, summarize_bundle
from hitless.protocol.usage import NODE_AGENT
from tests.support.waiting import wait_until

DAY_S = 86400


async def find_problems(node, *bundles, valid_for_s=0):
    request = ReadinessRequest(valid_for_s, tuple(map(summarize_bundle, bundles)))
    return "\n".join((await node.client.check_readiness(node.name, request)).problems)


def write_certificate(node, stem, name=None, authority=None, valid_days=365):
    authority = authority or node.authority
    credential = certificates.issue_certificate(authority, name or stem, "host", (), valid_days)
    certificates.write_credential(node.directory, stem, credential, node.authority.certificate)


def build_tls_bundle(node, release):
    """Its service loads service.crt, which the node agent's configuration does not name."""
    environment = {
        "TLS_AUTHORITY": node.config.tls.authority,
        "TLS_STEM": str(node.directory / "service"),
    }
    command = ["{python}", "{bundle}/service.py"]
    component = {"name": "tls", "roles": ["host"], "command": command, "environment": environment}
    return node.build_bundle(release, components=[component])


async def test_certificate_must_be_valid_for_this_node_until_the_window_ends(node):
    assert await find_problems(node, valid_for_s=364 * DAY_S) == ""
    assert "before the window ends" in await find_problems(node, valid_for_s=366 * DAY_S)
    write_certificate(node, node.name, valid_days=-0.5)
    assert f"{node.config.tls.certificate} expired at" in await find_problems(node)
    write_certificate(node, node.name, name="other")
    assert "not valid for 'node-0'" in await find_problems(node)
    write_certificate(node, node.name, authority=certificates.create_authority("other"))
    assert "unable to get local issuer" in await find_problems(node)
    Path(node.config.tls.key).unlink()
    assert f"{node.config.tls.key}: No such file" in await find_problems(node)


async def test_expiry_of_the_authority_is_reported(node):
    node.authority = certificates.create_authority(valid_days=1)
    write_certificate(node, node.name)
    problems = await find_problems(node, valid_for_s=2 * DAY_S)
    assert f"{node.config.tls.authority} expires at" in problems


@pytest.mark.parametrize("name", ["server.toml", "server/server.toml", "database/database.toml"])
async def test_invalid_certificate_file_of_another_daemon_is_reported(node, name):
    tls = node.issue_certificate("daemon", "control")
    document = {"tls": tls, "name": "daemon"}
    (path := node.directory / name).parent.mkdir(exist_ok=True)
    path.write_bytes(msgspec.toml.encode({"server": document} if "server" in name else document))

    async def list_invalid_locations():
        reply = await node.client.query(node.name, NODE_AGENT, CERTIFICATES_QUERY)
        statuses = msgspec.msgpack.decode(reply, type=list[CertificateStatus])
        return [status.location for status in statuses if status.error]

    assert (await find_problems(node), await list_invalid_locations()) == ("", [])
    Path(tls.certificate).write_bytes(Path(tls.certificate).read_bytes()[:300])
    assert tls.certificate in await find_problems(node)
    assert await list_invalid_locations() == [tls.certificate]


async def test_certificates_of_services_are_verified_too(stopped_node):
    write_certificate(stopped_node, "service", valid_days=-0.5)
    await stopped_node.start(build_tls_bundle(stopped_node, "1"))
    assert "service.crt expired at" in await find_problems(stopped_node)


async def test_successor_that_cannot_load_its_certificate_names_the_file(node):
    outcome = await node.switch_to(build_tls_bundle(node, "2"), "step-1")
    assert outcome.state == "failed"
    assert f"cannot load {node.directory}/service.crt" in outcome.detail


async def test_requirements_and_reboot_programs_are_verified_without_the_bundle(node):
    assert await find_problems(node, node.build_bundle("2")) == ""
    requirements = {"programs": ["absent-program"]}
    component = {"name": "a", "roles": ["host"], "command": ["true"], "requires": requirements}
    bundle = node.build_bundle("2", components=[component])
    assert "a needs the program absent-program" in await find_problems(node, bundle)
    commands = {key: ["{python}"] for key in ("install", "reboot", "verify")}
    bundle = node.build_bundle("2", reboot={"nodes": ["*"], "undo": ["{marker}"], **commands})
    expected = f"reboot.undo of release 2 needs the program {node.directory}/marker"
    assert await find_problems(node, bundle) == expected
    assert await find_problems(node, bundle, node.build_bundle("3")) == ""


async def test_full_disk_is_found_ahead_and_named_by_staging(stopped_node):
    node, directory = stopped_node, Path(stopped_node.config.state_directory)
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", directory], check=True)
    try:
        await node.start(node.build_bundle("1"))
        bundle = node.build_bundle("2")
        assert await find_problems(node, bundle) == ""
        with pytest.raises(OSError, match="No space"):
            (directory / "filler").write_bytes(bytes(2 << 20))
        assert f"in {directory}: No space left on device" in await find_problems(node, bundle)
        with pytest.raises(NodeRefusedError, match=r"No space left on device: .*/state/upload-"):
            await node.client.stage(node.name, bundle)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


async def test_removed_component_leaves_no_descriptor_behind(node):
    """A listening socket would keep a rollback from binding its port."""

    def count_counters():
        paths = Path(f"/proc/{node.process.pid}/fd").iterdir()
        return sum("memfd:counter" in str(path.resolve()) for path in paths)

    await wait_until(lambda: count_counters() == 3)
    component = {
        "name": "passed",
        "roles": ["host"],
        "command": ["{python}", "{bundle}/service.py"],
    }
    outcome = await node.switch_to(node.build_bundle("2", components=[component]), "step-1")
    assert outcome.state == "succeeded"
    await wait_until(lambda: count_counters() == 1, timeout_s=5)
