"""deploy/libvirt/guests on libvirt's test driver. `make test-libvirt` covers real migrations."""

import json
import os
import subprocess
import sysconfig

import msgspec
import pytest

from hitless.drivers.static.guests.commands import Listing, Observation
from tests.deployment.machines import REPOSITORY

PROGRAM = REPOSITORY / "deploy/libvirt/guests"
BINDING = REPOSITORY / ".libvirt/binding"
ARCHITECTURE = sysconfig.get_config_var("MULTIARCH")
ENVIRONMENT = os.environ | {
    "HITLESS_GUEST_API": "2",
    "LIBVIRT_DEBUG": "error",  # The snapshot below causes a warning.
    "PYTHONPATH": f"{BINDING}/usr/lib/python3/dist-packages",
    "LD_LIBRARY_PATH": f"{BINDING}/usr/lib/{ARCHITECTURE}:{BINDING}/lib/{ARCHITECTURE}",
}
UUID = "00000000-0000-4000-8000-{:012}"
STATES = {"paused": 3, "shutting down": 4, "crashed": 6, "suspended": 7}
PCI_SOURCE = "<source><address {}domain='0' bus='1' slot='0' function='0'/></source>"
SNAPSHOT = """<test:domainsnapshot><name>old</name><state>running</state>
    <creationTime>1</creationTime><active>1</active></test:domainsnapshot>"""

pytestmark = pytest.mark.skipif(not BINDING.exists(), reason="run scripts/setup-libvirt-binding.sh")


def format_domain(index, name, elements=""):
    return f"""<domain type='test' xmlns:test='http://libvirt.org/schemas/domain/test/1.0'>
        <name>{name}</name><uuid>{UUID.format(index)}</uuid><memory>131073</memory>
        <os><type>hvm</type></os>{elements}</domain>"""


@pytest.fixture
def hosts(tmp_path):
    interface = "<interface type='hostdev'>" + PCI_SOURCE.format("type='pci' ") + "</interface>"
    device = f"<hostdev mode='subsystem' type='pci'>{PCI_SOURCE.format('')}</hostdev>"
    domains = [
        format_domain(1, "--help $(id) é"),
        format_domain(2, "gpu", f"<devices>{device}</devices>"),
        format_domain(3, "sriov", f"<devices>{interface}</devices>"),
        format_domain(4, "snapshot", SNAPSHOT),
        format_domain(5, "stopped", "<test:runstate>5</test:runstate>"),
        *(
            format_domain(state + 10, name, f"<test:runstate>{state}</test:runstate>")
            for name, state in STATES.items()
        ),
    ]
    for name, items in (("source", domains), ("destination", [])):
        (tmp_path / name).write_text(f"<node><memory>{16 << 20}</memory>{''.join(items)}</node>")
    return tmp_path


def run_guests(hosts, command, request):
    arguments = [PROGRAM, command, f"--uri=test://{hosts}/{{host}}"]
    return subprocess.run(
        arguments, input=json.dumps(request), capture_output=True, text=True, env=ENVIRONMENT
    )


def build_request(index):
    names = {"source": "source", "destination": "destination"}
    return {
        "migration_id": "1",
        "guest_id": f"name/{UUID.format(index)}",
        "link_mib_per_s": 100.0,
        **names,
    }


def test_listing_has_the_running_guests_and_tells_which_can_migrate(hosts):
    result = run_guests(hosts, "list", {"host": "source"})
    assert result.returncode == 0, result.stderr
    listing = msgspec.json.decode(result.stdout, type=Listing)
    assert listing.memory_mib == 12 << 10
    assert {guest.memory_mib for guest in listing.guests} == {129}
    assert {guest.persistent for guest in listing.guests} == {True}
    assert {guest.id: guest.migratable for guest in listing.guests} == {
        f"--help $(id) é/{UUID.format(1)}": True,
        f"gpu/{UUID.format(2)}": False,
        f"sriov/{UUID.format(3)}": False,
        f"snapshot/{UUID.format(4)}": False,
    } | {f"{name}/{UUID.format(state + 10)}": False for name, state in STATES.items()}


@pytest.mark.parametrize("name", STATES)
def test_guest_that_does_not_run_is_refused_by_its_state(hosts, name):
    result = run_guests(hosts, "start", build_request(STATES[name] + 10))
    assert (result.returncode, result.stderr) == (1, f"the guest cannot migrate: it is {name}\n")


def test_listing_for_hitless_0_3_0_has_only_its_keys(hosts, monkeypatch):
    monkeypatch.delitem(ENVIRONMENT, "HITLESS_GUEST_API")
    listing = json.loads(run_guests(hosts, "list", {"host": "source"}).stdout)
    assert listing.keys() == {"memory_mib", "guests", "migration_mib_per_s"}
    assert listing["guests"][0].keys() == {"id", "memory_mib", "migratable"}


@pytest.mark.parametrize("fields", [{}, {"persistent": True}, {"persistent": False}])
def test_guest_that_no_host_defines_was_deleted_only_if_it_was_persistent(hosts, fields):
    reply = json.loads(run_guests(hosts, "observe", build_request(9) | fields).stdout)
    assert reply.get("reason") == ("stopped" if fields.get("persistent") else None)


@pytest.mark.parametrize("index", [5, 9])
def test_stopped_or_absent_guest_has_no_migration(hosts, index):
    results = [run_guests(hosts, name, build_request(index)) for name in ("start", "cancel")]
    assert [(result.returncode, result.stderr) for result in results] == [(0, "")] * 2
    output = run_guests(hosts, "observe", build_request(index)).stdout
    assert not msgspec.json.decode(output, type=Observation).running


@pytest.mark.parametrize(
    ("command", "request_fields", "expected"),
    [("list", {"host": "missing"}, "missing"), ("start", build_request(1), "support")],
)
def test_error_of_libvirt_is_the_only_output(hosts, command, request_fields, expected):
    result = run_guests(hosts, command, request_fields)
    assert (result.returncode, result.stdout) == (1, "")
    assert expected in result.stderr
    assert "Traceback" not in result.stderr


def test_marker_restores_the_autostart_flag_once():
    script = f"""if True:
        import runpy, libvirt
        program = runpy.run_path({str(PROGRAM)!r})
        domain = libvirt.open("test:///default").lookupByName("test")
        for is_marked in (False, True, None):
            domain.setAutostart(False)
            if is_marked is not None:
                program["set_autostart_marker"](domain, is_marked)
            program["restore_autostart"](domain)
            print(domain.autostart())
    """
    output = subprocess.check_output(["/usr/bin/python3", "-c", script], env=ENVIRONMENT, text=True)
    assert output.split() == ["0", "1", "0"]


def test_cancellation_of_a_migration_that_has_just_ended_succeeds():
    script = f"""if True:
        import runpy, libvirt
        program = runpy.run_path({str(PROGRAM)!r})["cancel_migration"].__globals__
        class Domain:
            def jobStats(self, flags):
                return dict(operation=libvirt.VIR_DOMAIN_JOB_OPERATION_MIGRATION_OUT)
            def state(self):
                return [libvirt.VIR_DOMAIN_RUNNING, 0]
            def abortJob(self):
                error = libvirt.libvirtError("no job is active on the domain")
                error.err = (libvirt.VIR_ERR_OPERATION_INVALID,)
                print("refused")
                raise error
        program["find_domain"] = lambda *_: Domain()
        program["cancel_migration"](None, None)
    """
    output = subprocess.check_output(["/usr/bin/python3", "-c", script], env=ENVIRONMENT, text=True)
    assert output == "refused\n"


@pytest.mark.parametrize(("duration_s", "expected"), [(4, ""), (60, "aborted after 6 s\n")])
def test_only_a_stuck_switchover_is_aborted(duration_s, expected):
    script = f"""if True:
        import runpy, libvirt
        program = runpy.run_path({str(PROGRAM)!r})["cancel_migration"].__globals__
        class Clock:
            now = 0
            def monotonic():
                return Clock.now
            def sleep(_):
                Clock.now += 1
        class Domain:
            def jobStats(self, flags):
                stats = dict(operation=libvirt.VIR_DOMAIN_JOB_OPERATION_MIGRATION_OUT)
                return stats if Clock.now < {duration_s} else dict()
            def state(self):
                return [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_MIGRATION]
            def abortJob(self):
                print("aborted after", Clock.now, "s")
        program.update(time=Clock, find_domain=lambda *_: Domain())
        program["cancel_migration"](None, None)
    """
    output = subprocess.check_output(["/usr/bin/python3", "-c", script], env=ENVIRONMENT, text=True)
    assert output == expected
