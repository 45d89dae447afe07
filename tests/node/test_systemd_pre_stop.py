"""A unit whose pre-stop command fails. A script stands for systemctl."""

import os
import types

import pytest

from hitless.node.releases import StagedRelease
from hitless.node.supervision.process import ServiceError
from hitless.node.supervision.supervisor import run_pre_stop_command
from hitless.node.supervision.systemd import SystemdSupervisor
from hitless.protocol.manifest import Component

SYSTEMCTL = """#!/bin/sh
echo "$1" >>"$0.log"
[ "$1" != show ] || printf 'MainPID=1\\nInvocationID=first\\n'
"""


async def test_unit_serves_again_after_its_pre_stop_command_has_failed(tmp_path, monkeypatch):
    (tmp_path / "systemctl").write_text(SYSTEMCTL)
    (tmp_path / "systemctl").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    enabled_path = tmp_path / "enabled"
    component = Component(
        "api",
        ("control",),
        "systemd",
        unit="api.service",
        readiness_command=("touch", str(enabled_path)),
        pre_stop_command=("sh", "-c", 'rm "$0" && echo still busy && false', str(enabled_path)),
    )
    old, new = (
        StagedRelease(
            types.SimpleNamespace(release=name, upgrades_from=["1"]), "", {}, {"api": component}
        )
        for name in ("1", "2")
    )
    supervisor = SystemdSupervisor(
        types.SimpleNamespace(state_directory=tmp_path, runtime_directory=tmp_path), "api", old
    )
    await supervisor._run_release(old, "start")
    for _ in range(2):  # A second attempt is refused like the first.
        with pytest.raises(ServiceError, match="still busy"):
            await supervisor.switch(new)
        assert enabled_path.exists()
        assert supervisor.is_serving(old)
    assert "restart" not in (tmp_path / "systemctl.log").read_text().split()


@pytest.mark.parametrize("components", [{}, {"api": Component("api", ("control",), "restart")}])
async def test_only_a_correction_can_drop_a_failing_pre_stop_command(components):
    def build_release(name, sources, components):
        manifest = types.SimpleNamespace(release=name, upgrades_from=sources)
        return StagedRelease(manifest, "", {}, components)

    component = Component("api", ("control",), "restart", pre_stop_command=("false",))
    defective = build_release("2", ["1"], {"api": component})
    await run_pre_stop_command(defective, "api", build_release("2.1", ["1", "2"], components))
    with pytest.raises(ServiceError, match="pre_stop_command of api"):
        await run_pre_stop_command(defective, "api", build_release("3", ["2"], components))
