"""Puts hitless on a running cloud as docs/openstack.md describes, and runs its commands."""

import hashlib
import json
import secrets
import subprocess
import sys
import tomllib
from pathlib import Path

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.node.certificates import issuance as certificates
from tests.deployment.machines import REPOSITORY
from tests.openstack.cloud import enable_units
from tests.openstack.guests import ECHO_PORT, RESOURCE_NAME
from tests.openstack.nodes import (
    DRAINED_NODES,
    INFRA_NODE,
    INSTALL_DIRECTORY,
    NEW_RELEASE,
    OLD_RELEASE,
    OVN_NODE,
    UNIT_DIRECTORY,
)
from tests.openstack.settings import INFRA_ADDRESS
from tests.openstack.units import POSTGRES_PROGRAMS
from tests.openstack.waiting import map_concurrently, wait_until

OLD_RPC_VERSION, NEW_RPC_VERSION = "6.4", "6.5"
APPLY = ("apply", f"--to={NEW_RELEASE}", "--soak=0s", "--max-hosts-in-maintenance=1", "--yes")
_SERVER_ADDRESS = f"{INFRA_ADDRESS}:7003"


def _build_release(name, debian_version, versions):
    projects = ("keystone", "placement", "glance", "cinder", "neutron", "nova")
    prefix = ["/usr/local/bin/run-on-debian", debian_version]
    return {
        "projects": {key: {"path": f"{INSTALL_DIRECTORY}/{name}/bin"} for key in projects}
        | {key: {"prefix": prefix} for key in ("ovn", "libvirt")},
        "platform": {"versions": versions},
    }


class Deployment:
    def __init__(self, cloud, *, reboots_hosts=False):
        self._reboots_hosts = reboots_hosts
        self.cloud = cloud
        self.directory = cloud.directory / "hitless"

    def install(self):
        (self.directory / "bundles").mkdir(parents=True)
        keys = certificates.create_release_keys()
        (self.directory / "release.pub").write_bytes(keys.public)
        (self.directory / "release.key").write_bytes(keys.private)
        self.generate_releases()
        for release in (OLD_RELEASE, NEW_RELEASE):
            self.pack_release(release)
        driver = tomllib.loads((self.directory / "driver.toml").read_text())["server"]["driver"]
        authority = certificates.create_authority()
        map_concurrently(lambda item: self._start_node_agent(item, authority), driver["nodes"])
        self._start_server(driver, authority)
        for node in driver["nodes"]:
            wait_until(lambda node=node: self._is_serving(node["name"]), 300, node["name"])

    def generate_releases(self, target=NEW_RELEASE, **release_options):
        self.directory.mkdir(exist_ok=True)
        (self.directory / "hitless.toml").touch()
        connection = self.cloud.connect()
        new_release = _build_release(NEW_RELEASE, "13", {"openvswitch": "3.5", "qemu": "10.0"})
        new_release |= {"compute_rpc_pin": OLD_RPC_VERSION, **release_options}
        program = "select-platform" if self._reboots_hosts else "restart-platform"
        new_release["platform"] |= {
            "nodes": DRAINED_NODES,
            "install": [f"/usr/local/bin/{program}", "13"],
            "undo": [f"/usr/local/bin/{program}", "12"],
            "reboot": ["systemctl", "reboot"] if self._reboots_hosts else [],
            "expected_duration_s": 30,
            "timeout_s": 120,
        }
        site = {
            "clouds_file": str(self.cloud.clouds_file),
            "cloud": "lab",
            "proxy_sockets": [f"{INFRA_ADDRESS}:9999"],
            "nodes": {
                INFRA_NODE: {"components": []},
                OVN_NODE: {"role": "ovn", "components": ["ovn-nb", "ovn-sb", "ovn-northd"]},
            },
            "canary": {
                "image": connection.image.find_image(RESOURCE_NAME).id,
                "flavor": connection.compute.find_flavor(RESOURCE_NAME).id,
                "network": connection.network.find_network(RESOURCE_NAME).id,
                "security_group": RESOURCE_NAME,
                "port": ECHO_PORT,
            },
            "releases": {
                OLD_RELEASE: _build_release(
                    OLD_RELEASE, "12", {"openvswitch": "3.1", "qemu": "7.2"}
                ),
                target: new_release,
            },
        }
        (self.directory / "site.toml").write_bytes(msgspec.toml.encode(site))
        options = (f"--from={OLD_RELEASE}", f"--to={target}", "--output=.")
        self.run_command("openstack", "generate", "site.toml", *options)

    def pack_release(self, name):
        options = ("--key=release.key", f"--output=bundles/{name}.bundle")
        self.run_command("release", "pack", name, *options)

    def try_command(self, *arguments):
        command = [Path(sys.executable).with_name("hitless"), "--config=hitless.toml", *arguments]
        return subprocess.run(command, capture_output=True, text=True, cwd=self.directory)

    def run_command(self, *arguments, expected_code=0):
        result = self.try_command(*arguments)
        assert result.returncode == expected_code, result.stdout + result.stderr
        return result.stdout + result.stderr

    def run_query(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    def create_database(self):
        """Return the configuration of an empty database, for a driver outside the server."""
        name = f"test_{secrets.token_hex(4)}"
        self.cloud.infra.run_script(f"createdb -h 127.0.0.1 -U postgres {name}")
        return DatabaseConfig(
            addresses=("127.0.0.1:5432",),
            user="postgres",
            name=name,
            password_file=str(self.directory / "token"),
        )

    def _is_serving(self, name):
        result = self.try_command("node", "status", name, "--json")
        processes = [] if result.returncode else json.loads(result.stdout)["processes"]
        return {(item["phase"], item["release"]) for item in processes} == {
            ("serving", OLD_RELEASE)
        }

    def _issue_certificate(self, authority, node, role):
        credential = certificates.issue_certificate(authority, node.name, role, [node.address])
        return certificates.write_credential(
            self.directory / node.name, "node", credential, authority.certificate
        )

    def _start_unit(self, node, name):
        node.run_script(
            f"cp {REPOSITORY}/deploy/{name}.service {UNIT_DIRECTORY}; systemctl daemon-reload"
        )
        enable_units(node, name)

    def _start_node_agent(self, description, authority):
        node = self.cloud.nodes[description["name"]]
        config = {
            "name": node.name,
            "role": description["role"],
            "listen": f"{node.address}:7000",
            "tls": self._issue_certificate(authority, node, description["role"]),
            "release_key": str(self.directory / "release.pub"),
            "initial_bundle": str(self.directory / f"bundles/{OLD_RELEASE}.bundle"),
        }
        node.write_file("/etc/hitless/node.toml", msgspec.toml.encode(config).decode())
        self._start_unit(node, "hitless-node")

    def _start_server(self, driver, authority):
        infra, token = self.cloud.infra, secrets.token_hex(16)
        (self.directory / "token").write_text(token)
        tls = self._issue_certificate(authority, infra, "orchestrator")
        digest = hashlib.sha256(token.encode()).hexdigest()
        server = {
            "name": infra.name,
            "listen": _SERVER_ADDRESS,
            "url": f"https://{_SERVER_ADDRESS}",
            "tls": tls,
            "journal": {
                "addresses": ["127.0.0.1:5432"],
                "user": "postgres",
                "name": "postgres",
                "password_file": str(self.directory / "token"),
            },
            "release_key": str(self.directory / "release.pub"),
            "bundle_directory": str(self.directory / "bundles"),
            "users": [{"name": "operator", "role": "operator", "token_sha256": digest}],
            "driver": driver,
        }
        client = {"urls": [server["url"]], "authority": tls.authority, "token_file": "token"}
        (self.directory / "hitless.toml").write_bytes(msgspec.toml.encode({"client": client}))
        text = msgspec.toml.encode({"server": server}).decode()
        infra.write_file("/etc/hitless/server/server.toml", text)
        # The lab's directory may be under /tmp or /home, which the shipped unit hides.
        infra.write_file(
            f"{UNIT_DIRECTORY}/hitless-server.service.d/lab.conf",
            "[Service]\nPrivateTmp=no\nProtectHome=read-only\n",
        )
        infra.run_script(f"""
            useradd --system hitless
            chown -R hitless {self.directory / infra.name}
            runuser -u postgres -- {POSTGRES_PROGRAMS}/initdb -E UTF8 /var/lib/postgresql/journal
        """)
        enable_units(infra, "postgresql")
        self._start_unit(infra, "hitless-server")
