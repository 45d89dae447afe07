"""Installs and operates hitless from the operator's machine, with the commands of the manual."""

import contextlib
import json
import os
import shlex
import ssl
import sys
import time
from pathlib import Path

import httpx

from tests.deployment.machines import REPOSITORY
from tests.deployment.wheelhouse import build_wheelhouse
from tests.libvirt.machines import ADDRESSES, SERVERS

TARGETS = {"libvirt": "11", "ceph": "18"}
REBOOT_TIMEOUT_S = 90
HOST_MEMORY_MIB = 660  # For five guests.
_OPERATION_TIMEOUT_S = 1800


def build_wheels(cluster):
    (directory := cluster.directory / "operator/wheels").mkdir()
    build_wheelhouse(directory)
    cluster.infra.run_script("mkdir ~/.hitless; ln -s /srv/wheels ~/.hitless/")


class Fleet:
    """`name` is a directory of deploy/."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.directory = cluster.directory / "operator" / name
        self.target = TARGETS[name]

    def try_script(self, script):
        return self.cluster.infra.try_script(f"""
            export PATH={Path(sys.executable).parent}:$PATH LC_ALL=C.UTF-8
            export HITLESS_CONFIG=/srv/{self.name}/client.toml
            mkdir -p /srv/{self.name}; cd /srv/{self.name}
            {script}
        """)

    def run_script(self, script):
        result = self.try_script(script)
        assert result.returncode == 0, f"{script}\n{result.stdout}{result.stderr}"
        return result.stdout

    def query(self, *arguments):
        return json.loads(self.run_script(f"hitless {shlex.join(arguments)} --json"))

    def install(self):
        """Return the plan. The example's hosts.ini names the lab's machines."""
        memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
        option = f"--reserved-mib={memory_mib - HOST_MEMORY_MIB}"
        return self.run_script(f"""
            cp -rLT {REPOSITORY}/deploy/{self.name} .
            find . -name all.yml -exec sed -i 's/-guests]/-guests, {option}]/' {{}} +
            ansible-playbook install.yml >install.log || {{ cat install.log; false; }}
            sed -i 's/^timeout_s = 900/timeout_s = {REBOOT_TIMEOUT_S}/' releases/*/manifest.toml
            hitless release pack releases/{self.target} \\
                --key authority/release.key --output next.bundle
            hitless release upload next.bundle
            hitless plan --to {self.target}
        """)

    def list_records(self, record_type):
        records = (entry.get("record", {}) for entry in self.query("history"))
        return [record for record in records if record.get("type") == record_type]

    def wait_for_state(self, state):
        """The timeout of a script is shorter than an upgrade, so this waits in parts."""
        deadline = time.monotonic() + _OPERATION_TIMEOUT_S
        while (status := self.query("status"))["state"] != state:
            assert time.monotonic() < deadline and not status["needs_resume"], status
            self.try_script(f"hitless wait --state {state} --timeout 20s")
        return status

    def find_leader(self):
        def is_leader(name):
            url = f"https://{ADDRESSES[name]}:7003/metrics"
            return "\nhitless_leader 1" in httpx.get(url, headers=headers, verify=context).text

        context = ssl.create_default_context(cafile=self.directory / "authority/authority.crt")
        token = (self.directory / "operator.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        return self.cluster.machines[next(filter(is_leader, SERVERS[self.name]))]

    @contextlib.contextmanager
    def kill_leader(self, wait_for_moment):
        """Kill it once `wait_for_moment` returns. It stays stopped until the block ends."""
        leader, epoch = self.find_leader(), self.query("status")["epoch"]
        wait_for_moment()
        leader.run_script("systemctl kill -sKILL hitless-server; systemctl stop hitless-server")
        yield
        assert self.query("status")["epoch"] > epoch
        leader.run_script("systemctl start hitless-server")
