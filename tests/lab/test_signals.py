"""A real Prometheus and a command gate an upgrade, through the servers' configuration files."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tomllib

import pytest
import tomli_w

from hitless_lab.description import load_description
from tests.lab.test_recovery import start_lab, wait_until

pytestmark = pytest.mark.lab
PROMETHEUS_PORT, EXPORTER_PORT = 9090, 9100  # In the client's network namespace.
PROMETHEUS_FILES = {
    "prometheus.yml": f"""{{
        global: {{scrape_interval: 200ms, evaluation_interval: 200ms}}, rule_files: [rules.yml],
        scrape_configs: [{{job_name: cloud, metrics_path: /metrics.txt,
            static_configs: [{{targets: ["127.0.0.1:{EXPORTER_PORT}"]}}]}}]}}""",
    "rules.yml": "groups: [{name: cloud, rules: [{alert: Degraded, expr: failed_disks > 0}]}]",
}


class Monitoring:
    """Prometheus, which scrapes a file that the test writes."""

    def __init__(self, lab, directory):
        self._lab, self._directory = lab, directory
        self._client = load_description(lab.directory).client
        self._address = f"{self._client.addresses['management']}:{PROMETHEUS_PORT}"
        self.url = f"http://{self._address}"

    @contextlib.contextmanager
    def run_servers(self):
        for name, content in PROMETHEUS_FILES.items():
            (self._directory / name).write_text(content)
        commands = [
            [sys.executable, "-m", "http.server", "--bind=127.0.0.1", str(EXPORTER_PORT)],
            ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"],
        ]
        commands[1].append(f"--web.listen-address={self._address}")
        with contextlib.ExitStack() as stack:
            log = stack.enter_context((self._directory / "monitoring.log").open("w"))
            for command in commands:
                command = [*self._client.command_prefix, *command]
                process = subprocess.Popen(command, cwd=self._directory, stdout=log, stderr=log)
                stack.enter_context(process)
                stack.callback(process.kill)
            yield

    def set_metrics(self, error_ratio, failed_disk_count):
        """Return once Prometheus has scraped the values and evaluated its alert."""
        path = self._directory / "metrics.new"
        path.write_text(f"error_ratio {error_ratio}\nfailed_disks {failed_disk_count}\n")
        path.replace(self._directory / "metrics.txt")
        alerts = "ALERTS" if failed_disk_count else "absent(ALERTS)"
        query = f"query=error_ratio == {error_ratio} and on() {alerts}"
        command = [*self._client.command_prefix, "curl", "--silent", "--data-urlencode", query]

        def has_result():
            reply = subprocess.run([*command, f"{self.url}/api/v1/query"], capture_output=True)
            return reply.stdout.startswith(b"{") and json.loads(reply.stdout)["data"]["result"]

        wait_until(has_result)


def configure_signals(lab, prometheus_url):
    """Restart the servers with three signals. Return the files that make the command fail."""
    freeze_paths = []
    for node in load_description(lab.directory).get_nodes("control"):
        freeze_paths.append(node.config_directory / "freeze")
        path = node.config_directory / "server.toml"
        document = tomllib.loads(path.read_text())
        document["server"]["prometheus"] = {"url": prometheus_url}
        document["server"]["signals"] = [
            {"name": "errors", "query": "error_ratio", "max": 0.01},
            {"name": "storage", "alert": "Degraded", "gates": ["role"]},
            {"name": "freeze", "command": ["test", "!", "-e", str(freeze_paths[-1])]},
        ]
        path.write_text(tomli_w.dumps(document))
    for process in lab.list_processes(component="server"):
        os.kill(process["pid"], signal.SIGTERM)
    return freeze_paths


def wait_for_signal(lab, name, expected_detail):
    """Return the status of the pause that the signal `name` causes."""
    wait_until(lambda: lab.get_json("status")["blockers"])
    status = lab.get_json("status")
    [blocker] = status["blockers"]
    assert (blocker["reason"], blocker["subject"]) == ("signal_failed", name)
    assert expected_detail in blocker["detail"]
    return status


def test_signals_gate_the_preflight_a_soak_a_role_and_finalize(tmp_path):
    with start_lab(tmp_path) as lab:
        monitoring = Monitoring(lab, tmp_path)
        with monitoring.run_servers():
            old_pids = {process["pid"] for process in lab.list_processes(component="server")}
            freeze_paths = configure_signals(lab, monitoring.url)
            wait_until(lambda: old_pids.isdisjoint(item["pid"] for item in lab.list_processes()))

            monitoring.set_metrics(error_ratio=0.5, failed_disk_count=0)
            refusal = lab.run_hitless("apply --to 2 --yes", expected_code=3)
            assert re.search(r"is 0\.5 .* expected max=0\.01", " ".join(refusal.split()))
            assert lab.get_json("status")["state"] == "idle"

            monitoring.set_metrics(error_ratio=0, failed_disk_count=0)
            lab.run_hitless("apply --to 2 --soak 10m --yes --detach")
            wait_until(lambda: lab.get_json("status").get("soaks"))
            monitoring.set_metrics(error_ratio=0.25, failed_disk_count=0)
            assert wait_for_signal(lab, "errors", "at the soak gate")["needs_resume"]

            monitoring.set_metrics(error_ratio=0, failed_disk_count=2)
            lab.run_hitless("resume --soak 0s")
            assert not wait_for_signal(lab, "storage", "Degraded is firing with 2")["needs_resume"]
            assert {member["release"] for member in lab.get_json("member list")} == {"1"}

            monitoring.set_metrics(error_ratio=0, failed_disk_count=0)
            wait_until(lambda: lab.get_json("status")["state"] == "ready_to_finalize")

            for path in freeze_paths:
                path.touch()
            lab.run_hitless("finalize --yes --detach")
            assert wait_for_signal(lab, "freeze", "at the finalize gate")["can_roll_back"]
            for path in freeze_paths:
                path.unlink()
            wait_until(lambda: lab.get_json("status")["state"] == "finalized")
