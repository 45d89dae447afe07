"""Cinder accepts no backup while a service that would lose it restarts. HAProxy is real."""
# ruff: noqa: F811

import concurrent.futures
import http.server
import threading
import time

import pytest

from hitless_openstack.node import holds, tasks
from hitless_openstack.node.programs import CommandError
from tests.drivers.hold_proxy import create_hold_proxy
from tests.drivers.test_openstack_node import ApiHandler
from tests.drivers.test_openstack_tasks import (  # noqa: F401
    cinder_files,
    project_database,
    pytestmark,
)


@pytest.fixture
def api():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ApiHandler) as server:
        server.requests, server.may_reply = [], threading.Event()
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.may_reply.set()
        server.shutdown()


@pytest.fixture
def haproxy(api, tmp_path, monkeypatch):
    monkeypatch.setattr(tasks, "_CAPABILITIES_DELAY_S", 0)
    with create_hold_proxy(tmp_path) as hold_proxy:
        hold_proxy.start(f"127.0.0.1:{api.server_port}", server_options="maxconn 1")
        yield hold_proxy


def build_hold(haproxy, node="a", duration_s=600):
    return tasks.BackupHold(
        sockets=haproxy.sockets, backend="nova-api", owner=node, duration_s=duration_s
    )


@pytest.mark.parametrize("program", ["cinder-backup", "cinder-scheduler"])
def test_backup_reaches_cinder_only_after_each_start(
    haproxy, project_database, cinder_files, program
):
    for node in ("a", "b"):
        tasks.hold_backups(build_hold(haproxy, node), program, node, cinder_files, 60)
    assert haproxy.send_request("POST", "/v3/volumes").result().is_success
    tasks.release_backups(build_hold(haproxy, "a"), ["true"])
    with pytest.raises(CommandError):
        tasks.release_backups(build_hold(haproxy, "b"), ["false"])
    backup = haproxy.send_request("POST", "/v3/project/backups")
    assert haproxy.is_delayed(backup)
    tasks.release_backups(build_hold(haproxy, "b"), ["true"])
    assert backup.result().is_success


def test_hold_of_a_failed_node_expires_and_ends_no_other(haproxy):
    holds.add_holds(haproxy.sockets, "failed", ["/backups"], 1)
    assert haproxy.send_request("POST", "/v3/backups").result().is_success
    holds.add_holds(haproxy.sockets, "b-0; hitless release b-0", ["/backups"], 600)
    holds.release_holds(haproxy.sockets, "b-0")
    assert haproxy.is_delayed(haproxy.send_request("POST", "/v3/backups"))


def test_requests_that_precede_the_hold_are_awaited(api, haproxy, project_database, cinder_files):
    running = haproxy.send_request("POST", "/slow")
    while not api.requests:
        time.sleep(0.01)
    queued = haproxy.send_request("POST", "/v3/backups")
    assert haproxy.is_delayed(queued)
    assert len(holds.list_forwarded_requests(haproxy.sockets, "nova-api")) == 2
    with pytest.raises(CommandError, match="a request to nova-api has no reply"):
        tasks.hold_backups(build_hold(haproxy), "cinder-backup", "a", cinder_files, 0)
    api.may_reply.set()
    assert not concurrent.futures.wait([running, queued]).not_done
    tasks.hold_backups(build_hold(haproxy), "cinder-backup", "a", cinder_files, 60)


@pytest.mark.parametrize(("status", "host"), [("creating", None), ("restoring", "a")])
def test_backup_that_precedes_the_hold_is_named(
    haproxy, project_database, cinder_files, monkeypatch, status, host
):
    def accept_backup(*arguments):
        project_database.insert_row("backups", "busy", status, host=host)

    project_database.insert_row("backups", "foreign", "creating", host="b")
    project_database.insert_row("backups", "finished", "available", host="a")
    tasks.hold_backups(build_hold(haproxy), "cinder-backup", "a", cinder_files, 0)
    monkeypatch.setattr(holds, "add_holds", accept_backup)
    with pytest.raises(CommandError, match=f"backup busy is still {status}"):
        tasks.hold_backups(build_hold(haproxy), "cinder-backup", "a", cinder_files, 0)


def test_running_backup_delays_no_other(haproxy, project_database, cinder_files):
    project_database.insert_row("backups", "busy", "creating", host="a")
    with pytest.raises(CommandError, match="backup busy is still creating"):
        tasks.hold_backups(build_hold(haproxy), "cinder-backup", "a", cinder_files, 0)
    assert haproxy.send_request("POST", "/v3/backups").result().is_success
