"""deploy/libvirt/guests between two real daemons. Run it through tests/openstack/isolate.sh."""

import contextlib
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.libvirt.daemons import PACKAGES, TIMEOUT_S, Daemons
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import block_until

SLOW = {"link_mib_per_s": 1}  # The copy then takes about a minute.
BACK = {"source": "destination", "destination": "source"}


@pytest.fixture
def daemons():
    assert shutil.which("libvirtd"), f"install {PACKAGES}"
    with (
        tempfile.TemporaryDirectory(prefix="hitless-libvirt-") as directory,
        contextlib.closing(Daemons(Path(directory))) as daemons,
    ):
        daemons.start_hosts()
        yield daemons


def begin_backup(daemons, host, elements=""):
    (path := daemons.directory / "backup.xml").write_text(
        f"""<domainbackup mode='pull'>{elements}
        <server transport='unix' socket='{daemons.directory}/backup'/>
        <disks><disk name='vda' type='file'><scratch file='{daemons.directory}/scratch'/></disk>
        </disks></domainbackup>"""
    )
    daemons.run_virsh(host, "backup-begin", "web", path)


@pytest.mark.parametrize("is_persistent", [True, False])
def test_guest_keeps_its_autostart_flag_and_its_checkpoints(daemons, is_persistent):
    daemons.start_guest(is_persistent=is_persistent)
    if is_persistent:
        daemons.run_virsh("source", "autostart", "web")
    for name in ("weekly", "nightly"):
        daemons.run_virsh("source", "checkpoint-create-as", "web", name)
    for fields, host in (({}, "destination"), (BACK, "source")):
        assert daemons.run_guests("start", **fields) is None
        daemons.wait_for_end(**fields)
        assert daemons.run_virsh(host, "list", "--autostart", "--name") == "web" * is_persistent
        assert daemons.run_virsh(host, "checkpoint-parent", "web", "nightly") == "weekly"
        assert "hitless:" not in daemons.run_virsh(host, "dumpxml", "web", "--inactive")
    begin_backup(daemons, "source", "<incremental>weekly</incremental>")


def test_paused_guest_does_not_migrate(daemons):
    daemons.start_guest()
    daemons.run_virsh("source", "suspend", "web")
    assert not daemons.run_guests("list", host="source")["guests"][0]["migratable"]
    assert "it is paused" in daemons.run_guests("start")
    assert daemons.run_guests("observe")["reason"] == "not_migratable"


def test_migration_is_not_queued_behind_a_backup(daemons):
    daemons.start_guest()
    begin_backup(daemons, "source")
    assert "has another job" in daemons.run_guests("start")
    daemons.run_virsh("source", "domjobabort", "web")
    assert daemons.run_guests("observe")["running"] is False
    assert daemons.run_virsh("source", "domstate", "web") == "running"


@pytest.mark.parametrize("has_crashed", [True, False])
def test_crash_in_a_migration_is_told_from_a_stop(daemons, has_crashed):
    daemons.start_guest()
    assert daemons.run_guests("start", **SLOW) is None
    if has_crashed:
        daemons.signal_process("source", "qemu-system")
    else:
        daemons.run_virsh("source", "destroy", "web")
    block_until(lambda: daemons.run_virsh("source", "domstate", "web") == "shut off", TIMEOUT_S)
    assert daemons.wait_for_end().get("reason") == (None if has_crashed else "stopped")
    assert daemons.run_guests("list", host="destination")["guests"] == []
    stopped_guests = daemons.run_guests("list", host="source")["stopped_guests"]
    assert [guest["has_crashed"] for guest in stopped_guests] == [True] * has_crashed


def test_crash_of_a_transient_guest_is_no_stop_beside_an_old_definition(daemons):
    daemons.start_guest(is_persistent=False)
    (path := daemons.directory / "old.xml").write_text(
        f"""<domain type='qemu'><name>web</name><uuid>{daemons.uuid}</uuid>
        <memory unit='MiB'>64</memory><os><type machine='pc'>hvm</type></os></domain>"""
    )
    daemons.run_virsh("destination", f"define {path}; start web; destroy web")
    daemons.run_virsh("source", "destroy", "web")  # It leaves as little as a crash does.
    assert "reason" not in daemons.wait_for_end(persistent=False)


def test_failure_during_the_copy_has_the_error_of_libvirt(daemons):
    daemons.start_guest()
    assert daemons.run_guests("start", **SLOW) is None
    daemons.signal_process("destination", "qemu-system")
    block_until(lambda: "failure" in daemons.run_virsh("source", "dumpxml", "web"), TIMEOUT_S)
    assert not daemons.wait_for_end()["detail"].startswith("see ")
    assert daemons.run_virsh("source", "domstate", "web") == "running"


def test_definition_that_a_migration_leaves_is_listed_and_then_removed(daemons):
    daemons.start_guest()
    daemons.run_virsh("source", "autostart", "web")
    assert daemons.run_guests("start", **SLOW) is None
    path = daemons.directory / "leftover.xml"
    path.write_text(daemons.run_virsh("source", "dumpxml", "web", "--inactive"))
    daemons.run_virsh("source", "migrate-setspeed", "web", "1000")
    block_until(lambda: not daemons.run_virsh("source", "list", "--all", "--name"), TIMEOUT_S)
    daemons.run_virsh("source", "define", path)  # As if libvirtd had been killed before its end.
    daemons.run_virsh("source", "autostart", "web")
    assert daemons.run_guests("list", host="source")["stopped_guests"][0]["starts_at_boot"]
    daemons.wait_for_end()
    assert daemons.run_virsh("source", "list", "--all", "--name") == ""
    assert daemons.run_virsh("destination", "list", "--autostart", "--name") == "web"


@mark_known_issue("libvirt-open-limits")
def test_guest_with_a_local_disk_is_not_listed_as_migratable(daemons):
    daemons.start_guest()
    (path := daemons.directory / "local.raw").write_bytes(bytes(1 << 20))
    daemons.run_virsh("source", "attach-disk", "web", path, "vdb", "--subdriver", "raw")
    assert "Unsafe migration" in daemons.run_guests("start")
    [guest] = daemons.run_guests("list", host="source")["guests"]
    with expect_known_issue():
        assert not guest["migratable"]


@mark_known_issue("libvirt-open-limits")
def test_guest_that_is_paused_during_its_copy_stays_paused(daemons):
    daemons.start_guest()
    assert daemons.run_guests("start", **SLOW) is None
    daemons.run_virsh("source", "suspend", "web")
    daemons.run_virsh("source", "migrate-setspeed", "web", "1000")
    daemons.wait_for_end()
    state = daemons.run_virsh("destination", "domstate", "web")
    with expect_known_issue():
        assert state == "paused"


@mark_known_issue("libvirt-open-limits")
def test_emulated_guest_of_a_qemu_that_misses_writes_is_not_migratable(daemons):
    daemons.start_guest()
    is_affected = "QEMU 7." in daemons.run_virsh("source", "version")
    [guest] = daemons.run_guests("list", host="source")["guests"]
    with expect_known_issue():
        assert not (is_affected and guest["migratable"])
