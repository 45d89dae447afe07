"""Writes the directory `generated` beside an inventory, which the Ansible role installs.

generated/nodes/NAME/    the node's files, under their paths on the node
generated/shared/        large files, which nodes/ links to, and what only the role reads
generated/hosts.json     the Ansible inventory
"""

import datetime
import fcntl
import importlib.metadata
import json
import os
import shutil
import subprocess
import tempfile
import zipfile
from pathlib import Path
from typing import Any, NamedTuple

from hitless.control_node import MONOTONIC_TIME_SOURCE
from hitless.linux.files import write_file
from hitless.protocol.bundle import Bundle, pack_archive
from hitless.protocol.configuration import ConfigurationError
from hitless.server.config import ClientConfig, OperatorConfig
from hitless_cloud.deployment.credentials import Credentials
from hitless_cloud.deployment.inventory import Inventory
from hitless_cloud.deployment.node_files import (
    BUNDLE_FILE,
    LIBRARY_FILE,
    PROGRAM_DIRECTORY,
    Files,
    NodeFiles,
    encode_config,
)
from hitless_cloud.deployment.site import Node, Site
from hitless_cloud.deployment.validation import load_inventory
from hitless_cloud.releases.build import get_initial_schema

OUTPUT_DIRECTORY = "generated"
ANSIBLE_INVENTORY = "hosts.json"
PLAYBOOK_PATH = Path(__file__).with_name("playbook") / "site.yml"


class Outcome(NamedTuple):
    output_directory: Path
    node_count: int
    changed_nodes: list[str]
    removed_nodes: list[str]
    expiry_times: dict[str, datetime.datetime]  # By name, of the certificates that were kept.


def generate_deployment(inventory_path: Path) -> Outcome:
    inventory = load_inventory(inventory_path)
    directory = inventory_path.absolute().parent
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # Two first runs would mix their keys.
        return _write_deployment(inventory, directory)
    finally:
        os.close(descriptor)


def _write_deployment(inventory: Inventory, directory: Path) -> Outcome:
    output_directory, version = directory / OUTPUT_DIRECTORY, importlib.metadata.version("hitless")
    shared_files: Files = {
        "wheels.zip": _pack_wheels(directory / "wheels", version),
        str(LIBRARY_FILE): _compile_library(),
        **_read_programs(inventory, directory),
    }
    credentials = Credentials(directory, is_first_run=not output_directory.exists())
    bundle = credentials.ensure_bundle(str(inventory.release))
    shared_files |= {str(BUNDLE_FILE): bytes(bundle.content), "schema.sql": _format_schema(bundle)}
    nodes = inventory.list_nodes()
    node_files = NodeFiles(inventory, nodes, credentials)
    files_by_node = {node.name: node_files.list_files(node) for node in nodes}

    output_directory.mkdir(mode=0o700, exist_ok=True)
    changed_shared = set(map(Path, _synchronize_files(output_directory / "shared", shared_files)))
    changed_nodes = [
        name
        for name, files in files_by_node.items()
        if _synchronize_files(output_directory / "nodes" / name, files)
        or any(item in changed_shared for item in files.values() if isinstance(item, Path))
    ]
    removed_nodes = sorted(set(os.listdir(output_directory / "nodes")) - files_by_node.keys())
    for name in removed_nodes:
        shutil.rmtree(output_directory / "nodes" / name)
    hosts = json.dumps(_describe_ansible_inventory(nodes, version), indent=1)
    write_file(output_directory / ANSIBLE_INVENTORY, hosts.encode())
    _write_client_config(inventory, node_files.site, credentials, directory)
    expiry_times = credentials.expiry_times
    return Outcome(output_directory, len(nodes), changed_nodes, removed_nodes, expiry_times)


def _pack_wheels(directory: Path, version: str) -> bytes:
    """The files that this version writes may have keys that another version refuses."""
    if not any(directory.glob(f"hitless-{version}-*.whl")):
        raise ConfigurationError(
            f"{directory} has no wheel of hitless {version};"
            f" run `pip wheel --wheel-dir {directory} SOURCE`"
        )
    wheels = {path.name: path.read_bytes() for path in directory.glob("*.whl")}
    return pack_archive(wheels, zipfile.ZIP_STORED)


def _compile_library() -> bytes:
    if not shutil.which("gcc"):
        raise ConfigurationError("HAProxy's preloaded library needs gcc and libc6-dev here")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, LIBRARY_FILE)
        command = ["gcc", "-O2", "-shared", "-fPIC", "-o", str(path), str(MONOTONIC_TIME_SOURCE)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            raise ConfigurationError(f"cannot compile {MONOTONIC_TIME_SOURCE}: {result.stderr}")
        return path.read_bytes()


def _read_programs(inventory: Inventory, directory: Path) -> Files:
    paths = [directory / name for name in inventory.host_programs]
    try:
        return {str(PROGRAM_DIRECTORY / path.name): path.read_bytes() for path in paths}
    except OSError as error:
        raise ConfigurationError(f"host_programs: {error.filename}: {error.strerror}") from None


def _format_schema(bundle: Bundle) -> bytes:
    release, cloud_format = bundle.manifest.release, bundle.manifest.get_cloud_format()
    if not cloud_format.isdecimal():
        raise ConfigurationError(f"{release}.bundle is not a release of the built-in cloud")
    name = None if release == cloud_format else release
    return get_initial_schema(int(cloud_format), name).encode()


def _synchronize_files(directory: Path, files: Files) -> list[str]:
    """Make `directory` hold exactly `files`, and return the names that changed.

    Nothing is synced to disk, because the next run repairs what a power loss has damaged.
    """
    files = {name.lstrip("/"): content for name, content in files.items()}
    existing_names = {
        os.path.join(parent, name)[len(str(directory)) + 1 :]
        for parent, _, names in os.walk(directory)
        for name in names
    }
    changed_names = sorted(existing_names - files.keys())
    for name in changed_names:
        (directory / name).unlink()
    for name, content in files.items():
        path, exists = directory / name, name in existing_names
        if isinstance(content, Path):
            target = f"{'../' * (name.count('/') + 2)}shared/{content}"
            if exists and path.is_symlink() and os.readlink(path) == target:
                continue
            path.parent.mkdir(parents=True, exist_ok=True)
            path.unlink(missing_ok=True)
            path.symlink_to(target)
        elif exists and path.read_bytes() == content:
            continue
        else:
            path.parent.mkdir(parents=True, exist_ok=True)
            write_file(path, content, sync=False)
        changed_names.append(name)
    return changed_names


def _describe_ansible_inventory(nodes: list[Node], version: str) -> dict[str, Any]:
    groups: dict[str, Any] = {
        f"hitless_{role}": {"hosts": {}, "vars": {"hitless_role": role}}
        for role in ("control", "storage", "network", "host")
    }
    for node in nodes:
        interfaces = {"tenant": node.tenant_interface, "public": node.public_interface}
        groups[f"hitless_{node.role}"]["hosts"][node.name] = {
            "ansible_host": node.addresses["management"],
            "hitless_addresses": [
                {"address": address, "interface": interfaces.get(network, "")}
                for network, address in node.addresses.items()
                if not network.endswith("_health")
            ],
        }
    variables = {
        "hitless_version": version,
        "ansible_python_interpreter": "/usr/bin/python3",
        "ansible_pipelining": True,
    }
    return {"all": {"children": groups, "vars": variables}}


def _write_client_config(
    inventory: Inventory, site: Site, credentials: Credentials, directory: Path
) -> None:
    """Written once, for the first operator, who may then edit it."""
    if not (path := directory / "client.toml").exists():
        user = next(user for user in inventory.users if user.get_role() == "operator")
        client = ClientConfig(
            tuple(node.format_server_url() for node in site.control_nodes),
            str(credentials.authority.certificate_path),
            str(directory / f"{user.name}.token"),
        )
        write_file(path, encode_config(OperatorConfig(client=client), header=""))
