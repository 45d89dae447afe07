"""The parts of the observers that interpret what they collect."""

import os
import select
import socket
import ssl
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import Move
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import NodePlan, PlanStep
from hitless.rpc.peer import Frame, FrameKind
from hitless_cloud.releases.build import CODE_ARCHIVE, collect_bundle_files
from hitless_cloud.releases.v2.messages import CODEC
from hitless_cloud.services.messages import ReportPorts
from hitless_lab.probes import selection
from hitless_lab.probes.capture import decode_frames
from hitless_lab.probes.selection import ProbeSelector
from hitless_lab.probes.sockets import create_socket, receive_data
from hitless_lab.probes.tls import Stream, load_secrets
from hitless_lab.probes.watcher import read_allocated_mib
from tests.checker.histories import create_plan
from tests.support.waiting import block_until


def test_arrival_time_does_not_include_the_readers_delay():
    def measure_read_delay_s():
        receiver.sendto(b"ping", receiver.getsockname())
        assert select.select([receiver], [], [], 30)[0]
        time.sleep(0.05)
        read_at = time.time()
        data, received = receive_data(receiver, 16)
        assert data == b"ping"
        return read_at - received

    with create_socket(socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        # The kernel enables timestamps asynchronously, once every CPU has taken an interrupt.
        block_until(lambda: measure_read_delay_s() > 0)
        assert 0 < measure_read_delay_s() < 10


def test_ram_counts_pages_that_are_allocated_and_not_mapped():
    with open(os.memfd_create("ram"), "wb", buffering=0) as ram:
        ram.truncate(8 << 20)
        ram.write(b"x" * (2 << 20))

        assert read_allocated_mib(os.getpid(), ram.fileno()) == 2


def test_listing_finds_a_process_that_reuses_a_pid():
    program = """if True:
        import pathlib, subprocess
        from hitless_lab.processes import ProcessListing
        listing = ProcessListing()
        for _ in range(2):
            pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text("99")
            with subprocess.Popen("cat", stdin=subprocess.PIPE):
                print(sorted(listing.list_new_pids()), listing.list_new_pids())"""
    command = ("unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", program)
    assert subprocess.check_output(command, text=True).splitlines() == ["[1, 100] []", "[100] []"]


def test_release_decodes_only_its_own_formats(tmp_path):
    code_path = tmp_path / CODE_ARCHIVE
    code_path.write_bytes(collect_bundle_files(1)[CODE_ARCHIVE])
    bodies = {version: CODEC.encode(ReportPorts({"a": 1}), version) for version in (1, 2)}
    frames = [
        Frame(FrameKind.REQUEST, 0, "ReportPorts", stated, bodies[actual])
        for stated, actual in ((1, 1), (2, 2), (1, 2))
    ]

    readable, newer, mislabelled = decode_frames(code_path, 1, frames)

    assert readable == ""
    assert "version 2 is not among" in newer
    assert "does not match version 1" in mislabelled


@pytest.fixture
def tls_flight(tmp_path):
    """Return the client's writes on a real TLS connection, its frames, and the key log."""
    key_path, key_log = tmp_path / "key.pem", tmp_path / "keys.log"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ed25519",
            "-nodes",
            "-subj",
            "/CN=test",
            "-keyout",
            key_path,
            "-out",
            tmp_path / "certificate.pem",
        ],
        check=True,
        capture_output=True,
    )
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(tmp_path / "certificate.pem", key_path)
    client_context = ssl.create_default_context(cafile=tmp_path / "certificate.pem")
    client_context.keylog_filename = key_log
    client_output, server_input, server_output = (ssl.MemoryBIO() for _ in range(3))
    client = client_context.wrap_bio(server_output, client_output, server_hostname="test")
    server = server_context.wrap_bio(server_input, server_output, server_side=True)
    with pytest.raises(ssl.SSLWantReadError):
        client.do_handshake()
    writes = [client_output.read()]
    server_input.write(writes[0])
    with pytest.raises(ssl.SSLWantReadError):
        server.do_handshake()
    client.do_handshake()
    writes.append(client_output.read())
    frames = [b"\x95" + os.urandom(size) for size in (10, 20, 40_000, 30)]
    for frame in frames:
        client.write(len(frame).to_bytes(4) + frame)
        writes.append(client_output.read())
    return writes, frames, key_log


@pytest.mark.parametrize(("skipped_write_count", "skipped_frame_count"), [(0, 0), (3, 1)])
def test_stream_is_decrypted_from_any_write(tls_flight, skipped_write_count, skipped_frame_count):
    writes, frames, key_log = tls_flight
    content, stream = b"".join(writes[skipped_write_count:]), Stream()
    for offset in range(0, len(content), 1000):
        for _ in range(2):  # Each segment is retransmitted, and the sequence numbers wrap.
            stream.add_segment(0, (offset - 5000) % (1 << 32), content[offset : offset + 1000])

    secrets = [bytes(48), *load_secrets(key_log, "CLIENT_TRAFFIC_SECRET_0")]

    assert [frame for _, frame in stream.decrypt_frames(secrets)] == frames[skipped_frame_count:]


@pytest.fixture
def dense_hosts(monkeypatch):
    """One guest stands for more than get their fast probes early."""
    monkeypatch.setattr(selection, "MAX_EARLY_GUEST_COUNT", 0)


@pytest.mark.usefixtures("dense_hosts")
def test_fast_probes_run_ahead_of_maintenance_and_stop_after_it():
    selector = ProbeSelector(0.001, seed=1)
    selector.update_guests({f"guest-{index}": [f"host-{index}"] for index in range(9)})
    plan = replace(create_plan(), steps=(PlanStep("role", "host"),))
    for event in (
        records.OperationStarted(plan, 0),
        records.UpcomingNodes("host", tuple(f"host-{index}" for index in range(9))),
        records.MaintenanceStarted("host-0", "host", "switch"),
        records.MaintenanceEnded("host-0", "completed"),
        records.MaintenanceStarted("host-1", "host", "switch"),
    ):
        selector.apply_event(event)

    intervals = {
        guest_id: item.interval_s for guest_id, item in selector.compute_settings(0).items()
    }
    selector.apply_event(records.MaintenanceEnded("host-1", "completed"))
    selector.apply_event(records.ReadyToFinalize())

    assert intervals == {"guest-1": 0.001, "guest-2": 0.001} | {
        f"guest-{index}": 0.05 for index in range(3, 7)
    }
    assert selector.compute_settings(1) == {}


def test_waiting_interval_leaves_migrating_guests_their_fast_probes():
    selector = ProbeSelector(0.01, seed=1, waiting_interval_ms=100)
    selector.update_guests({"waiting": ["host-0"], "migrating": ["host-0"]})
    plan = replace(create_plan(), nodes=(NodePlan("host-0", "host", "reboot", True),))
    move = Move("migration", "migrating", "host-0", "host-1")
    selector.apply_event(records.OperationStarted(plan, 0))
    selector.apply_event(records.MaintenanceStarted("host-0", "host", "reboot"))
    selector.apply_event(records.MigrationStarted(move, 8))

    settings = selector.compute_settings(0)

    assert (settings["waiting"].interval_s, settings["waiting"].from_peer) == (0.1, False)
    assert (settings["migrating"].interval_s, settings["migrating"].from_peer) == (0.01, True)


def test_host_keeps_its_probes_between_its_announcement_and_its_maintenance():
    selector = ProbeSelector(0.01, seed=1)
    selector.update_guests({"guest-0": ["host-0"], "guest-1": ["host-1"]})
    plan = replace(create_plan(), steps=(PlanStep("role", "host"),))
    selector.apply_event(records.OperationStarted(plan, 0))
    selector.apply_event(records.UpcomingNodes("host", ("host-0", "host-1")))
    expected = selector.compute_settings(0)["guest-0"]

    selector.apply_event(records.UpcomingNodes("host", ("host-1",)))
    assert selector.compute_settings(1) == {"guest-0": expected, "guest-1": expected}

    selector.apply_event(records.MaintenanceStarted("host-0", "host", "switch"))
    selector.apply_event(records.MaintenanceEnded("host-0", "completed"))
    assert selector.compute_settings(2) == {"guest-1": expected}


@pytest.mark.usefixtures("dense_hosts")
def test_restored_host_does_not_displace_the_next_one():
    """A notice overtakes the entries before it, which wait for their commit."""
    selector = ProbeSelector(0.01, seed=1)
    selector.update_guests({f"guest-{index}": [f"host-{index}"] for index in range(4)})
    for event in (
        records.OperationStarted(replace(create_plan(), steps=(PlanStep("role", "host"),)), 0),
        records.MaintenanceStarted("host-0", "host", "switch"),
        records.UpcomingNodes("host", ("host-1", "host-2", "host-3")),
        records.UpcomingNodes("host", ("host-2", "host-3")),
        records.MaintenanceEnded("host-0", "restored"),
        records.MaintenanceStarted("host-1", "host", "switch"),
    ):
        selector.apply_event(event)

    settings = selector.compute_settings(0)
    assert [settings[f"guest-{index}"].from_peer for index in range(4)] == [True] * 3 + [False]


def test_small_hosts_get_their_fast_probes_several_maintenances_ahead():
    selector, hosts = ProbeSelector(0.01, seed=1), [f"host-{index}" for index in range(5)]
    selector.update_guests({f"{host}/{index}": [host] for host in hosts for index in range(6)})
    plan = replace(create_plan(), steps=(PlanStep("role", "host"),))
    selector.apply_event(records.OperationStarted(plan, 0))
    selector.apply_event(records.UpcomingNodes("host", tuple(hosts)))

    settings = selector.compute_settings(0)
    assert [settings[f"{host}/0"].from_peer for host in hosts] == [True] * 4 + [False]


def test_reverted_host_has_fast_probes_until_its_unannounced_update():
    selector = ProbeSelector(0.01, seed=1)
    selector.update_guests({"a": ["host-0"], "b": ["host-1"]})
    selector.reverted_hosts.add("host-1")
    assert selector.compute_settings(0).keys() == {"b"}

    selector.apply_event(records.MaintenanceEnded("host-1", "completed"))
    assert selector.compute_settings(1) == {}


@pytest.mark.parametrize(("duration_s", "host_count"), [(0.04, 3), (0.07, 2), (0.2, 1)])
@pytest.mark.usefixtures("dense_hosts")
def test_peer_probes_begin_earlier_after_a_short_maintenance(duration_s, host_count):
    selector = ProbeSelector(0.01, seed=1, setup_s=0.1)
    selector.update_guests({f"guest-{index}": [f"host-{index}"] for index in range(4)})
    plan = replace(create_plan(), steps=(PlanStep("role", "host"),))
    for event in (
        records.OperationStarted(plan, 0),
        records.StepStarted("role:host"),
        records.Entry(1, 0, 1, records.MaintenanceStarted("host-0", "host", "switch", b"")),
        records.Entry(2, duration_s, 1, records.MaintenanceEnded("host-0", "completed")),
        records.UpcomingNodes("host", ("host-1", "host-2", "host-3")),
    ):
        selector.apply_event(event)

    settings = selector.compute_settings(0)
    probed = [index for index in (1, 2, 3) if settings[f"guest-{index}"].from_peer]
    assert probed == [1, 2, 3][:host_count]
