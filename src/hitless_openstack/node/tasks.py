"""Waits for the work that Glance and Cinder do after their reply, which a stop would lose.

Their databases are read, because the APIs list other projects' tasks only to an administrator.
"""

import datetime
import json
import time
from collections.abc import Callable, Sequence
from typing import TypedDict

from hitless_openstack.node import holds, proxy
from hitless_openstack.node.options import load_options
from hitless_openstack.node.programs import CommandError, get_component_prefix, run_program

_POLL_INTERVAL_S = 0.5
# A scheduler fails a backup until it has been told of a working cinder-backup, which nothing shows.
_CAPABILITIES_DELAY_S = 2.0
_MAX_TASK_AGE = datetime.timedelta(days=1)  # An older row is left from a crash.
# Runs in the project's own interpreter. Usage: PROJECT PROGRAM SQL CONFIG_FILE...
_QUERY_SCRIPT = """
import json, sys
import sqlalchemy
from oslo_config import cfg

project, program, sql, *paths = sys.argv[1:]
cfg.CONF.register_opt(cfg.StrOpt("connection"), "database")
cfg.CONF([], project=project, prog=program, default_config_files=paths)
with sqlalchemy.create_engine(cfg.CONF.database.connection).connect() as connection:
    print(json.dumps([list(row) for row in connection.execute(sqlalchemy.text(sql))]))
"""
_IMAGE_TASKS_SQL = """
SELECT tasks.id, tasks.image_id FROM tasks LEFT JOIN images ON images.id = tasks.image_id
WHERE tasks.status IN ('pending', 'processing') AND NOT tasks.deleted
    AND (images.id IS NULL OR NOT images.deleted)
    AND COALESCE(tasks.updated_at, tasks.created_at) > '{min_time}'"""
_VOLUME_TASKS_SQL = """
SELECT 'volume', id, status, host, cluster_name FROM volumes
WHERE NOT deleted AND COALESCE(updated_at, created_at) > '{min_time}' AND (
    status IN ('creating', 'downloading', 'uploading', 'extending', 'retyping', 'reverting',
        'managing', 'deleting')
    OR migration_status IN ('starting', 'migrating', 'completing'))
UNION ALL
SELECT 'snapshot', snapshots.id, snapshots.status, host, cluster_name
FROM snapshots JOIN volumes ON volumes.id = snapshots.volume_id
WHERE NOT snapshots.deleted AND snapshots.status IN ('creating', 'deleting')
    AND COALESCE(snapshots.updated_at, snapshots.created_at) > '{min_time}'"""
_BACKUP_TASKS_SQL = """
SELECT id, status, host FROM backups
WHERE NOT deleted AND status IN ('creating', 'restoring', 'deleting')
    AND COALESCE(updated_at, created_at) > '{min_time}'"""
_VOLUME_REMEDY = "disable the service until its tasks end, or reset the state of one that is stuck"
_BACKUP_REMEDY = "resume after it, or reset its state if it is stuck"


class BackupHold(TypedDict):
    sockets: Sequence[str]
    backend: str  # Of cinder-api.
    owner: str
    duration_s: float  # It delays the whole cloud's backups, so it must end if this node fails.


def drain_image_api(
    sockets: Sequence[str], backend: str, server: str, config_files: Sequence[str], timeout_s: float
) -> None:
    """A task does not name its replica, but none that starts after the drain can run here."""
    deadline = time.monotonic() + timeout_s
    proxy.drain_replica(sockets, backend, server, timeout_s)

    def list_tasks() -> set[str]:
        rows = _query_rows("glance-api", _IMAGE_TASKS_SQL, config_files)
        return {f"the task {key} of the image {image_id} has not ended" for key, image_id in rows}

    if earlier_tasks := list_tasks():
        remedy = "resume after it, or delete the image if its import is stuck"
        _wait_until_empty(lambda: earlier_tasks & list_tasks(), deadline, remedy)


def wait_for_volume_tasks(node: str, config_files: Sequence[str], timeout_s: float) -> None:
    options = load_options(config_files, "cinder-volume")
    host, cluster = options.get(("DEFAULT", "host"), node), options.get(("DEFAULT", "cluster"))
    shared_host = options.get(("backend_defaults", "backend_host"), host)
    names = set()  # A volume has the name of its service and of its cluster, each with "#POOL".
    for backend in map(str.strip, options.get(("DEFAULT", "enabled_backends"), "").split(",")):
        names.add(f"{options.get((backend, 'backend_host'), shared_host)}@{backend}")
        if cluster:
            names.add(f"{cluster}@{backend}")

    def list_tasks() -> set[str]:
        rows = _query_rows("cinder-volume", _VOLUME_TASKS_SQL, config_files)
        return {
            f"the {kind} {key} ({status}) still has a task"
            for kind, key, status, *owners in rows
            if any(owner and owner.partition("#")[0] in names for owner in owners)
        }

    _wait_until_empty(list_tasks, time.monotonic() + timeout_s, _VOLUME_REMEDY)


def hold_backups(
    hold: BackupHold, program: str, node: str, config_files: Sequence[str], timeout_s: float
) -> None:
    """Return once `program`, a scheduler or a backup service, has no backup and can get none."""
    deadline = time.monotonic() + timeout_s
    hosts: set[str | None] = {None}  # The scheduler has yet to assign such a backup.
    if program == "cinder-backup":
        hosts.add(load_options(config_files, program).get(("DEFAULT", "host"), node))

    def list_tasks() -> set[str]:
        rows = _query_rows(program, _BACKUP_TASKS_SQL, config_files)
        return {
            f"the backup {key} is still {status}" for key, status, host in rows if host in hosts
        }

    def list_requests() -> set[str]:
        requests.intersection_update(holds.list_forwarded_requests(sockets, backend))
        return {f"a request to {backend} has no reply"} if requests else set()

    sockets, backend = hold["sockets"], hold["backend"]
    _wait_until_empty(list_tasks, deadline, _BACKUP_REMEDY)  # This keeps the hold short.
    holds.add_holds(sockets, hold["owner"], ["/backups"], hold["duration_s"])
    requests = holds.list_forwarded_requests(sockets, backend)
    _wait_until_empty(list_requests, deadline, "resume after it")
    _wait_until_empty(list_tasks, deadline, _BACKUP_REMEDY)


def release_backups(hold: BackupHold, readiness_command: Sequence[str]) -> None:
    run_program(*readiness_command)
    time.sleep(_CAPABILITIES_DELAY_S)
    holds.release_holds(hold["sockets"], hold["owner"])


def _query_rows(program: str, sql: str, config_files: Sequence[str]) -> list[list[str]]:
    min_time = datetime.datetime.now(datetime.UTC) - _MAX_TASK_AGE
    sql = sql.format(min_time=f"{min_time:%Y-%m-%d %H:%M:%S}")
    command = (*get_component_prefix(), "python3", "-c", _QUERY_SCRIPT)
    try:
        output = run_program(*command, program.partition("-")[0], program, sql, *config_files)
    except CommandError as error:
        raise CommandError(f"cannot list the tasks of {program}: {str(error)[-500:]}") from None
    return list(json.loads(output.splitlines()[-1]))


def _wait_until_empty(list_tasks: Callable[[], set[str]], deadline: float, remedy: str) -> None:
    while tasks := list_tasks():
        if time.monotonic() > deadline:
            raise CommandError(f"{min(tasks)} at the end of stop_timeout_s: {remedy}")
        time.sleep(_POLL_INTERVAL_S)
