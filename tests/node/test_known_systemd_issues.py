"""An open bug of a node agent's first start. A script stands for systemctl."""

import os
import types

from hitless.node.supervision.systemd import SystemdSupervisor
from tests.node.test_systemd_evidence import OLD, RUNNING, SYSTEMCTL
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("first-start-restarts-units")
async def test_first_start_adopts_a_running_unit(tmp_path, monkeypatch):
    (tmp_path / "systemctl").write_text(SYSTEMCTL)
    (tmp_path / "systemctl").chmod(0o755)
    (tmp_path / "systemctl.properties").write_text(RUNNING)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    config = types.SimpleNamespace(state_directory=tmp_path, runtime_directory=tmp_path)
    await SystemdSupervisor(config, "api", OLD)._start_selected()
    verbs = (tmp_path / "systemctl.log").read_text().split()
    with expect_known_issue():
        assert "restart" not in verbs
