"""A started schema step does not run again, so a corrected release must not change its input."""

import pytest

from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.replacement import find_replacement_problems
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Component, Manifest, Role, SchemaStep

SCRIPT = ("sh", "{bundle}/db/sync.sh")
NEW_STEP = SchemaStep("second", "expand", command=("psql", "-f", "{bundle}/sql/2.sql"), role="web")


def create_bundle(release, command, files=(), steps=(), environment=None):
    component = Component("app", ("web",), command=("app",), environment=environment or {})
    steps = (SchemaStep("sync", "expand", command=command, role="web"), *steps)
    manifest = Manifest(1, release, (Role("web"),), (component,), ("1", "2"), steps)
    files = {"manifest.toml": release.encode(), "db/sync.sh": b""} | dict.fromkeys(files, b"new")
    return Bundle(manifest, release, files=files)


def list_problems(command, is_started=True, **correction):
    old, replaced = create_bundle("1", command), create_bundle("2", command)
    transition = Transition(
        "upgrade", old, create_bundle("2.1", command, **correction), (replaced,)
    )
    state = JournalState(attempted_steps={"expand:sync"} if is_started else set())
    return list(find_replacement_problems(state, transition))


@pytest.mark.parametrize(
    ("command", "path", "environment"),
    [
        (SCRIPT, "sql/2.sql", {}),
        (("sh", "-c", "cd {bundle} && make"), "sql/2.sql", {"ROOT": "{bundle}"}),
        (SCRIPT, "db/2.sql", {"CODE": "{bundle}/db"}),
    ],
)
def test_file_that_a_started_step_may_read_is_refused(command, path, environment):
    [problem] = list_problems(command, files=[path], environment=environment)
    assert f"it changes {path}, which the started schema step sync may read" in problem


@pytest.mark.parametrize(
    ("command", "correction"),
    [
        (SCRIPT, {}),
        (SCRIPT, {"files": ["sql/2.sql"], "is_started": False}),
        (SCRIPT, {"files": ["sql/2.sql"], "steps": [NEW_STEP]}),
        (SCRIPT, {"files": ["app/views.py"], "environment": {"PYTHONPATH": "{bundle}/app"}}),
        (("psql", "-c", "ALTER TABLE a ADD b int"), {"files": ["app/views.py"]}),
    ],
)
def test_file_that_belongs_elsewhere_is_accepted(command, correction):
    assert list_problems(command, **correction) == []
