"""An operator's view of a running lab, with access to its nodes' files."""

import asyncio
import contextlib
import json
import os
import signal
from pathlib import Path

import msgspec

from hitless.linux.files import write_file
from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless.protocol.bundle import MANIFEST_PATH, open_bundle, pack_bundle
from hitless_cloud.deployment.ports import POSTGRES_PORT
from hitless_lab.description import load_description
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.node_init import HOLD_FILE_PREFIX
from tests.support.lab import run_lab_command
from tests.support.postgres import PROGRAM_DIRECTORY

REBOOTING_HOST = "host-0"
DAY_S = 86400


class Cloud:
    def __init__(self, directory):
        self.options = ("--directory", directory)
        self.description = load_description(directory)
        self.credentials = load_credentials(directory / "credentials.json")
        self.servers = self.description.get_nodes("control")
        self.bundle = Path(self.description.bundle_directory, "2.bundle").read_bytes()
        root = self.description.get_node(REBOOTING_HOST).init_directory / "root"
        self.kernel_path = root / "run/kernel"

    def run_hitless(self, *arguments, expected_code=0):
        command = ("exec", *self.options, "--", "hitless", *arguments)
        result = run_lab_command(*command, expected_code=expected_code)
        return " ".join((result.stdout + result.stderr).split())  # Undoes line wrapping.

    def get_status(self):
        return json.loads(self.run_hitless("status", "--json"))

    def find_blockers(self):
        return self.run_hitless("check", "--to", "2", expected_code=3)

    def apply_upgrade(self):
        self.run_hitless("apply", "--to", "2", "--soak", "0s", "--yes")

    def roll_back(self):
        self.run_hitless("rollback", "--yes", "--wait-on-pause")
        assert self.get_status()["state"] == "rolled_back"
        assert self.list_releases() == {"1"}

    def list_processes(self):
        return json.loads(run_lab_command("inventory", "--json", *self.options).stdout)["processes"]

    def list_releases(self):
        return {str(item["release"]) for item in self.list_processes() if item["release"]}

    def kill_processes(self, nodes, *components):
        for process in self.list_processes():
            if process["node"] in nodes and process["component"] in components:
                os.kill(process["pid"], signal.SIGKILL)

    def control_node(self, command, name):
        asyncio.run(send_request(self.description.directory, ControlRequest(command, (name,))))

    def get_leader(self):
        logs = {node.name: (node.log_directory / "server.log").read_text() for node in self.servers}
        text = f"is the leader of epoch {self.get_status()['epoch']}"
        return next(name for name, log in logs.items() if text in log)

    @contextlib.contextmanager
    def stop_servers(self, names):
        roots = [self.description.get_node(name).init_directory / "root" for name in names]
        hold_paths = [Path(f"{root}{HOLD_FILE_PREFIX}server") for root in roots]
        for path in hold_paths:
            path.touch()
        self.kill_processes(names, "server")
        try:
            yield
        finally:
            for path in hold_paths:
                path.unlink()

    def write_bundle(self, content, servers=None):
        for node in servers or self.servers:
            path = node.config_directory / "bundles/2.bundle"
            write_file(path, content) if content else path.unlink()

    def edit_manifest(self, edit):
        keys = self.credentials.release_keys
        files = dict(open_bundle(self.bundle, keys.public).files)
        edit(manifest := msgspec.toml.decode(files[MANIFEST_PATH]))
        self.write_bundle(
            pack_bundle(files | {MANIFEST_PATH: msgspec.toml.encode(manifest)}, keys.private)
        )

    def write_certificate(self, name, valid_s=365 * DAY_S, stem="node"):
        node, authority = self.description.get_node(name), self.credentials.authority
        role = "orchestrator" if stem == "server" else node.role
        addresses = node.addresses.values()
        credential = issue_certificate(authority, name, role, addresses, valid_s / DAY_S)
        write_credential(node.config_directory, stem, credential, authority.certificate)

    def run_on_journal(self, program, *arguments):
        node = self.servers[0]
        hosts = ",".join(server.addresses["management"] for server in self.servers)
        password = (node.config_directory / "journal.token").read_text()
        database = f"host={hosts} port={POSTGRES_PORT} user=journal target_session_attrs=primary"
        command = ("env", f"PGPASSWORD={password}", PROGRAM_DIRECTORY / program, "-d", database)
        run_lab_command("exec", *self.options, "--node", node.name, "--", *command, *arguments)

    def dump_journal(self, path):
        self.run_on_journal("pg_dump", "--format=custom", "--file", path)

    def restore_journal(self, path):
        with self.stop_servers([node.name for node in self.servers]):
            self.run_on_journal("pg_restore", "--clean", "--single-transaction", path)
