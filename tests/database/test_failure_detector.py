import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
from pathlib import Path

import pytest

from hitless.database import failure_detector
from hitless.database.cluster import ClusterStore, SyncState, load_patroni_config
from hitless.database.failure_detector import (
    SchedulingSample,
    is_postmaster_hung,
    revoke_lost_leader,
)
from hitless.node.certificates import create_authority, issue_certificate, write_credential
from tests.support.postgres import find_free_port, run_server
from tests.support.waiting import block_until


class Etcd:
    def __init__(self, directory):
        authority = create_authority()
        credential = issue_certificate(authority, "etcd", "etcd", ["127.0.0.1"])
        self.tls = write_credential(directory, "etcd", credential, authority.certificate)
        self.address = f"127.0.0.1:{find_free_port()}"
        self.url = f"https://{self.address}"
        peer_url = f"http://127.0.0.1:{find_free_port()}"
        self.command = [
            *("etcd", f"--data-dir={directory}/data", f"--initial-cluster=default={peer_url}"),
            *(f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"),
            *(f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"),
            *(f"--cert-file={self.tls.certificate}", f"--key-file={self.tls.key}"),
        ]

    def run_etcdctl(self, *arguments):
        options = (f"--endpoints={self.url}", f"--cacert={self.tls.authority}")
        command = ["etcdctl", *options, "--command-timeout=60s", *arguments]
        return subprocess.check_output(command, text=True)

    def elect_leader(self, name, port):
        """Write the keys as Patroni does, and return the lease."""
        lease = self.run_etcdctl("lease", "grant", "600").split()[1]
        member = json.dumps({"conn_url": f"postgres://127.0.0.1:{port}/postgres"})
        self.run_etcdctl("put", f"--lease={lease}", f"/service/cloud/members/{name}", member)
        self.run_etcdctl("put", f"--lease={lease}", "/service/cloud/leader", name)
        return lease


@pytest.fixture
def etcd(tmp_path):
    etcd = Etcd(tmp_path)
    with subprocess.Popen(etcd.command, stderr=subprocess.DEVNULL) as process:
        yield etcd
        process.kill()


@pytest.fixture
def store(etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(failure_detector, "MIN_LEASE_AGE_S", 3)
    files = {"cacert": etcd.tls.authority, "cert": etcd.tls.certificate, "key": etcd.tls.key}
    superuser = dict.fromkeys(("username", "password", "sslrootcert"), "unused")
    settings = {
        "name": "standby",
        "scope": "cloud",
        "etcd3": {"hosts": [f"127.0.0.1:{find_free_port()}", etcd.address], **files},
        "postgresql": {
            "connect_address": "127.0.0.1:1",
            "data_dir": "absent",
            "authentication": {"superuser": superuser},
        },
    }
    (path := tmp_path / "patroni.yml").write_text(json.dumps(settings))
    return ClusterStore(load_patroni_config(str(path)))


def test_lease_is_revoked_only_once_the_primary_accepts_no_connection(etcd, store):
    with socket.create_server(("127.0.0.1", find_free_port())) as listener:
        etcd.elect_leader("primary", listener.getsockname()[1])
        block_until(lambda: store.get_lease_age_s(store.read_state().leader_lease) >= 3)
        assert not revoke_lost_leader(store, "standby", "absent")
    assert not revoke_lost_leader(store, "primary", "absent")
    assert store.read_state().leader == "primary"

    assert revoke_lost_leader(store, "standby", "absent")
    assert store.read_state() == ("", "", SyncState(), {}, "", "")
    assert not revoke_lost_leader(store, "standby", "absent")


def test_renewed_lease_is_kept_although_the_primary_accepts_no_connection(etcd, store):
    lease = etcd.elect_leader("primary", find_free_port())
    block_until(lambda: store.get_lease_age_s(store.read_state().leader_lease) >= 3)
    etcd.run_etcdctl("lease", "keep-alive", "--once", lease)
    assert not revoke_lost_leader(store, "standby", "absent")
    assert store.read_state().leader == "primary"


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr(failure_detector, "HANG_TIMEOUT_S", 1)
    with run_server() as server:
        yield server


@contextlib.contextmanager
def stop_postmaster(server):
    pid = int((server.data_directory / "postmaster.pid").read_text().split()[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        block_until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text())
        yield pid
    finally:
        os.kill(pid, signal.SIGCONT)


def test_hung_primary_revokes_its_own_old_lease_if_it_has_a_standby(etcd, store, server):
    etcd.elect_leader("primary", server.port)
    block_until(lambda: store.get_lease_age_s(store.read_state().leader_lease) >= 3)
    with stop_postmaster(server):
        assert not revoke_lost_leader(store, "primary", server.data_directory)
    member = json.dumps({"conn_url": "postgres://127.0.0.1:1/postgres"})
    etcd.run_etcdctl("put", "/service/cloud/members/standby", member)
    assert not revoke_lost_leader(store, "primary", server.data_directory)

    with stop_postmaster(server):
        assert not revoke_lost_leader(store, "standby", server.data_directory)
        assert revoke_lost_leader(store, "primary", server.data_directory)
    assert store.read_state().leader == ""


def test_postmaster_that_continues_within_the_timeout_is_not_hung(server, monkeypatch):
    monkeypatch.setattr(failure_detector, "HANG_TIMEOUT_S", 3)
    with stop_postmaster(server) as pid:
        threading.Timer(0.3, os.kill, (pid, signal.SIGCONT)).start()
        assert not is_postmaster_hung(server.data_directory, server.address)


@pytest.mark.parametrize("was_runnable", [False, True])
def test_postmaster_that_waits_for_a_cpu_is_not_hung(server, monkeypatch, was_runnable):
    """The samples are scripted, because real starvation would stall the other tests."""
    samples = iter([SchedulingSample(1, was_runnable, 7), SchedulingSample(1, True, 7)])
    monkeypatch.setattr(failure_detector, "_sample_postmaster", lambda _: next(samples))
    assert not is_postmaster_hung(server.data_directory, server.address)


def test_sync_state_is_read_in_patronis_format(etcd, store):
    etcd.run_etcdctl("put", "/service/cloud/sync", '{"leader":"a","quorum":1,"sync_standby":"b,c"}')
    sync = store.read_state().sync
    assert (sync.members, sync.quorum) == ({"a", "b", "c"}, 1)


def test_incomplete_configuration_is_refused_with_its_path(tmp_path):
    (path := tmp_path / "patroni.yml").write_text("name: control-0\n")
    with pytest.raises(SystemExit, match=r"patroni\.yml: .* missing required field `scope`"):
        load_patroni_config(str(path))
