"""The pre-stop commands of Glance and Cinder. SQLite stands for each project's database."""

import contextlib
import datetime
import shlex
import sqlite3
import sys
import types

import pytest

from hitless_openstack.node import proxy, tasks
from hitless_openstack.node.options import load_options
from hitless_openstack.node.programs import CommandError

pytestmark = pytest.mark.timeout(60)
COLUMNS = {
    "tasks": "image_id",
    "images": "name",
    "volumes": "host, cluster_name, migration_status",
    "snapshots": "volume_id",
    "backups": "host",
}
# Replaces `python3 -c SCRIPT PROJECT PROGRAM SQL`, whose libraries only the real lab has.
QUERY_SCRIPT = """
import json, sqlite3, sys
print(json.dumps(sqlite3.connect(sys.argv[1]).execute(sys.argv[7]).fetchall()))
"""
CINDER_OPTIONS = """[DEFAULT]
enabled_backends = ceph, san
cluster = pair
[san]
backend_host = array
"""


class ProjectDatabase:
    def __init__(self, connection):
        self.execute = connection.execute
        for table, columns in COLUMNS.items():
            self.execute(
                f"CREATE TABLE {table} (id, status, deleted, created_at, updated_at, {columns})"
            )

    def insert_row(self, table, key, status, age_days=0, **fields):
        created_at = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=age_days)
        fields = {"id": key, "status": status, "deleted": False} | fields
        fields["created_at"] = f"{created_at:%Y-%m-%d %H:%M:%S}"
        placeholders = ",".join("?" * len(fields))
        sql = f"INSERT INTO {table} ({','.join(fields)}) VALUES ({placeholders})"
        self.execute(sql, list(fields.values()))


@pytest.fixture
def project_database(tmp_path, monkeypatch):
    path = str(tmp_path / "project.db")
    monkeypatch.setenv("HITLESS_RUN", shlex.join([sys.executable, "-ISc", QUERY_SCRIPT, path]))
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        yield ProjectDatabase(connection)


@pytest.fixture
def cinder_files(tmp_path):
    (tmp_path / "cinder.conf").write_text(CINDER_OPTIONS)
    return [str(tmp_path / "cinder.conf")]


@pytest.mark.parametrize("status", ["pending", "processing"])
def test_import_that_precedes_the_end_of_the_drain_is_named(project_database, monkeypatch, status):
    def accept_import(*arguments):
        project_database.insert_row("tasks", "import", status, image_id="disk")

    monkeypatch.setattr(proxy, "drain_replica", accept_import)
    project_database.insert_row("images", "disk", "importing")
    with pytest.raises(CommandError, match="task import of the image disk has not ended"):
        tasks.drain_image_api([], "glance-api", "a", [], 0)
    project_database.execute("UPDATE images SET deleted = true")
    tasks.drain_image_api([], "glance-api", "a", [], 0)


def test_image_api_waits_only_for_earlier_imports(project_database, monkeypatch):
    def finish_import(duration_s):
        project_database.execute("UPDATE tasks SET status = 'success' WHERE id = 'earlier'")
        project_database.insert_row("tasks", "later", "processing")
        sleeps.append(duration_s)

    sleeps = []
    monkeypatch.setattr(proxy, "drain_replica", lambda *arguments: None)
    monkeypatch.setattr(tasks, "time", types.SimpleNamespace(monotonic=int, sleep=finish_import))
    project_database.insert_row("tasks", "earlier", "processing")
    project_database.insert_row("tasks", "abandoned", "processing", age_days=2)
    tasks.drain_image_api([], "glance-api", "a", [], 1)
    assert len(sleeps) == 1


@pytest.mark.parametrize(
    ("status", "fields"),
    [
        ("downloading", {"host": "a@ceph#pool"}),
        ("uploading", {"host": "array@san#pool"}),
        ("retyping", {"host": "b@ceph#pool", "cluster_name": "pair@ceph#pool"}),
        ("in-use", {"host": "a@ceph#pool", "migration_status": "migrating"}),
    ],
)
def test_volume_service_waits_for_its_own_tasks(project_database, cinder_files, status, fields):
    project_database.insert_row("volumes", "foreign", "creating", host="b@ceph#pool")
    project_database.insert_row("volumes", "unscheduled", "creating")
    project_database.insert_row("volumes", "abandoned", "deleting", 2, host="a@ceph#pool")
    tasks.wait_for_volume_tasks("a", cinder_files, 0)
    project_database.insert_row("volumes", "busy", status, **fields)
    with pytest.raises(CommandError, match="volume busy"):
        tasks.wait_for_volume_tasks("a", cinder_files, 0)


def test_volume_service_waits_for_a_snapshot(project_database, cinder_files):
    project_database.insert_row("volumes", "disk", "in-use", host="a@ceph#pool")
    project_database.insert_row("snapshots", "busy", "creating", volume_id="disk")
    with pytest.raises(CommandError, match="snapshot busy"):
        tasks.wait_for_volume_tasks("a", cinder_files, 0)


def test_unreadable_database_is_not_taken_for_an_idle_service(project_database, cinder_files):
    project_database.execute("DROP TABLE volumes")
    with pytest.raises(CommandError, match=r"(?s)cannot list the tasks.*no such table"):
        tasks.wait_for_volume_tasks("a", cinder_files, 0)


def test_configuration_directories_override_the_files(tmp_path):
    contents = {
        "nova.conf": "a = file\nb = file\nc = file",
        "nova.conf.d/2.conf": "b = project\nc = project",
        "nova.conf.d/1.conf": "b = earlier",
        "nova.conf.d/3.conf.disabled": "a = disabled",
        "nova-compute.conf.d/1.conf": "c = program",
        "nova-api.conf.d/1.conf": "a = other program",
    }
    for name, content in contents.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(f"[DEFAULT]\n{content}\n")
    options = load_options([str(tmp_path / "nova.conf")], "nova-compute")
    assert [options["DEFAULT", name] for name in "abc"] == ["file", "project", "program"]
