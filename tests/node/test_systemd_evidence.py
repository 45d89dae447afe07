"""What shows that a unit runs a release. A script stands for systemctl."""

import os
import types

import pytest

from hitless.node.releases import StagedRelease
from hitless.node.supervision.process import ServiceError
from hitless.node.supervision.systemd import SystemdSupervisor, find_unit_problems
from hitless.protocol.manifest import Component

SYSTEMCTL = '#!/bin/sh\necho "$1" >>"$0.log"\n[ "$1" != show ] || cat "$0.properties"\n'
RUNNING = "MainPID=1\nInvocationID=first\nActiveState=active\n"
COMPONENT = Component(
    "api",
    ("control",),
    "systemd",
    unit="api.service",
    environment={"RELEASE": "{bundle}"},
    readiness_command=("true",),
)
OLD, NEW = (
    StagedRelease(types.SimpleNamespace(release=name), "", {}, {"api": COMPONENT}) for name in "12"
)


@pytest.fixture
async def supervisor(tmp_path, monkeypatch):
    (tmp_path / "systemctl").write_text(SYSTEMCTL)
    (tmp_path / "systemctl").chmod(0o755)
    (tmp_path / "systemctl.properties").write_text(RUNNING)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    config = types.SimpleNamespace(state_directory=tmp_path, runtime_directory=tmp_path)
    supervisor = SystemdSupervisor(config, "api", OLD)
    await supervisor._run_release(OLD, "start")
    return supervisor


@pytest.mark.parametrize(
    ("paths", "problem"),
    [
        ([], "lacks EnvironmentFile="),
        (["units/web.env"], "lacks EnvironmentFile="),
        (["units/api.env", "defaults"], r"overrides \['RELEASE'\]"),
        (["defaults", "units/api.env", "missing"], ""),
        (["units/*.env"], ""),
    ],
)
async def test_unit_is_switched_only_if_it_reads_its_file(supervisor, tmp_path, paths, problem):
    (tmp_path / "defaults").write_text("# The first release.\nRELEASE=1\n")
    lines = (f"EnvironmentFiles={tmp_path / path} (ignore_errors=yes)\n" for path in paths)
    (tmp_path / "systemctl.properties").write_text(RUNNING + "".join(lines))
    assert len(await find_unit_problems([supervisor, object()])) == bool(problem)
    if problem:
        with pytest.raises(ServiceError, match=problem):
            await supervisor.switch(NEW)
    else:
        await supervisor.switch(NEW)
    assert supervisor.is_serving(OLD if problem else NEW)
    assert ("restart" in (tmp_path / "systemctl.log").read_text().split()) == (not problem)


@pytest.mark.parametrize(
    ("state", "restart_count"), [("failed", 0), ("inactive", 0), ("activating", 1)]
)
async def test_exit_counts_once_with_or_without_a_restart(
    supervisor, tmp_path, state, restart_count
):
    properties = f"MainPID=0\nInvocationID=first\nActiveState={state}\nNRestarts={restart_count}\n"
    (tmp_path / "systemctl.properties").write_text(properties)
    for _ in range(2):
        assert await supervisor.get_statuses() == []
        assert supervisor.restart_count == 1
