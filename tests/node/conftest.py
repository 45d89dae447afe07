"""A real node agent process on loopback, with bundles of the counter service."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import pytest

from hitless.node.certificates import issuance as certificates
from hitless.node.client import NodeClient
from hitless.protocol.bundle import open_bundle, pack_bundle
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.node_api import NodeUnreachableError
from hitless.rpc.tls import create_context
from tests.support.postgres import find_free_port
from tests.support.waiting import wait_until

AGENT_PROGRAM = """
import sys
from hitless.node.agent import serve_node
from hitless.protocol.configuration import NodeConfig, load_toml
serve_node(load_toml(sys.argv[1], NodeConfig))
"""
METHODS = {"restarted": "restart", "passed": "socket_pass", "handed": "handoff"}


class NodeHarness:
    def __init__(self, directory, name="node-0", keys=None, authority=None):
        self.name = name
        self.directory = directory
        self.keys = keys or certificates.create_release_keys()
        self.authority = authority or certificates.create_authority()
        self.process = None
        self.clients = []
        self.control_group = None
        self.log_file = None  # By default, the node agent inherits the test's output.
        (directory / "release.pub").write_bytes(self.keys.public)
        (directory / "boot_id").write_text("boot-1\n")
        self.config = NodeConfig(
            name=self.name,
            role="host",
            listen=f"127.0.0.1:{find_free_port()}",
            tls=self.issue_certificate(self.name, "host"),
            release_key=str(directory / "release.pub"),
            initial_bundle=str(directory / "initial.bundle"),
            state_directory=str(directory / "state"),
            runtime_directory=str(directory / "run"),
            boot_id_file=str(directory / "boot_id"),
            variables={"marker": str(directory / "marker")},
        )
        (directory / "node.toml").write_bytes(msgspec.toml.encode(self.config))
        self.client = self.create_client()

    def issue_certificate(self, name, role):
        stem = name if name == self.name else f"{name}-{role}"  # A renewal cannot change the role.
        credential = certificates.issue_certificate(self.authority, name, role)
        authority = self.authority.certificate
        return certificates.write_credential(self.directory, stem, credential, authority)

    def create_client(self, epoch=1, role="orchestrator"):
        async def resolve_address(node):
            return self.config.listen

        async def confirm_epoch():
            return client.epoch

        context = create_context(self.issue_certificate("server", role), server_side=False)
        client = NodeClient(resolve_address, context, confirm_epoch)
        client.epoch = epoch
        self.clients.append(client)
        return client

    def build_bundle(self, release, defects=None, **overrides):
        components = [
            {
                "name": name,
                "roles": ["host"],
                "switch": method,
                "command": ["{python}", "{bundle}/service.py"],
                "environment": {"DEFECT": (defects or {}).get(name, "")},
                "after": ["passed"] if name == "restarted" else [],
                "watchdog_s": 2 if name == "handed" else 120,
            }
            for name, method in METHODS.items()
        ]
        roles = [{"name": "host"}]
        manifest = {"format_version": 1, "release": release, "roles": roles}
        files = {
            "manifest.toml": msgspec.toml.encode(manifest | {"components": components} | overrides),
            "service.py": Path(__file__).with_name("counter_service.py").read_bytes(),
        }
        return open_bundle(pack_bundle(files, self.keys.private), self.keys.public)

    async def start(self, initial_bundle=None):
        if initial_bundle is not None:
            Path(self.config.initial_bundle).write_bytes(initial_bundle.content)
        command = [sys.executable, "-c", AGENT_PROGRAM, self.directory / "node.toml"]
        self.process = subprocess.Popen(command, stdout=self.log_file, stderr=self.log_file)
        if self.control_group is not None:
            self.control_group.add_process(self.process.pid)
        return await self.wait_until_settled()

    async def wait_until_settled(self):
        """Return the processes by component, once each component has exactly one, serving."""

        async def get_processes():
            with contextlib.suppress(NodeUnreachableError):
                status = await self.client.get_status(self.name)
                phases = [process.phase for process in status.processes]
                if phases == ["serving"] * len(status.selected):
                    return {process.component: process for process in status.processes}
            return None

        return await wait_until(get_processes)

    async def switch_to(self, bundle, step_id):
        await self.client.stage(self.name, bundle)
        return await self.client.switch(self.name, step_id, bundle.manifest.release)

    async def increment_counters(self):
        return [int(await self.client.query(self.name, name, "increment")) for name in METHODS]

    def read_events(self):
        return (self.directory / "run/events").read_text().splitlines()

    def kill_agent(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()

    def power_off(self):
        self.kill_agent()
        for path in (self.directory / "run/processes").glob("*.json"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(path.stem), signal.SIGKILL)
        shutil.rmtree(self.directory / "run", ignore_errors=True)


@pytest.fixture
async def stopped_node():
    # Not tmp_path, whose length can exceed the limit of a Unix socket's path.
    with tempfile.TemporaryDirectory(prefix="hitless-node-") as directory:
        harness = NodeHarness(Path(directory))
        yield harness
        for client in harness.clients:
            client.close()
        harness.power_off()


@pytest.fixture
async def node(stopped_node):
    await stopped_node.start(stopped_node.build_bundle("1"))
    return stopped_node
