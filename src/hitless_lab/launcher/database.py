"""PostgreSQL under its database agents on the control nodes."""

import os
import pwd
import shutil
import signal
import sys
import sysconfig
from pathlib import Path
from typing import Any

import msgspec

import hitless
from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless_cloud.deployment.site import CLOUD_DATABASE, JOURNAL_DATABASE
from hitless_cloud.failover.config import REPLICATION_USER, AgentConfig
from hitless_cloud.releases.build import get_initial_schema
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.launcher import installations
from hitless_lab.launcher.commands import open_descriptor, run_program
from hitless_lab.launcher.credentials import LabCredentials
from hitless_lab.launcher.node_init import NODE_MOUNT, PYTHON_MOUNT, VENV_MOUNT
from hitless_lab.launcher.topology import NETWORKS, describe_node, describe_site
from hitless_lab.launcher.units import Unit

POSTGRES_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
POSTGRES_USER = "postgres"
_DATA_DIRECTORY = "postgres/data"  # The agent keeps its epoch and its clones beside it.
_AGENT_PACKAGES = (
    "hitless_cloud/failover",
    *(f"hitless/{name}" for name in ("database", "protocol", "rpc", "linux")),
)
# The interpreter and the packages may be under /root, where the postgres user cannot follow a link.
_RUN_MODULE = (f"{PYTHON_MOUNT}/bin/python{sysconfig.get_python_version()}", "-SP", "-m")
_AS_POSTGRES = ("setpriv", f"--reuid={POSTGRES_USER}", f"--regid={POSTGRES_USER}", "--init-groups")
_SOFT_DELETED_ROWS = """INSERT INTO servers (id, tenant, name, label, priority, deleted_at)
SELECT md5(n::text)::uuid, 'former', 'old-' || n, 'tier' || n % 7 || '=' || n, (n % 1000)::text,
now() FROM generate_series(1, {row_count}) n"""

BOOT_COMMAND = (
    *("install", "-d", "-m", "700", "-o", POSTGRES_USER),
    *("/run/postgresql", f"{NODE_MOUNT}/disk/postgres"),
)


async def seed_databases(description: LabDescription, credentials: LabCredentials) -> None:
    """Give this machine's control nodes the same initial data, if control-0 is one of them.

    That is faster than the agents' bootstrap. A node without data copies it from the primary.
    """
    nodes = description.get_local_nodes("control")
    if not nodes or nodes[0].name != "control-0":
        return
    parent = (nodes[0].disk_directory / _DATA_DIRECTORY).parent
    for node in nodes:
        node.disk_directory.mkdir(parents=True)
    parent.mkdir(mode=0o700)
    shutil.chown(parent, POSTGRES_USER)
    with open_descriptor(parent) as descriptor:
        # The postgres user may be unable to traverse the parents of the lab's directory.
        data_option = f"-D/proc/self/fd/{descriptor}/data"
        options: dict[str, Any] = {
            "user": POSTGRES_USER,
            "group": pwd.getpwnam(POSTGRES_USER).pw_gid,
            "cwd": "/",
            "pass_fds": [descriptor],
        }
        initdb_options = ("--no-sync", "--locale=C", "--encoding=UTF8", "--auth=reject")
        await run_program(
            POSTGRES_BIN_DIRECTORY / "initdb", data_option, *initdb_options, **options
        )
        for database, statements in _list_seed_statements(description, credentials).items():
            # With -j, a semicolon and an empty line end a statement.
            await run_program(
                *(POSTGRES_BIN_DIRECTORY / "postgres", "--single", data_option, "-F", "-j"),
                *("-c", "exit_on_error=on", "-c", "shared_buffers=256MB", database),
                lines=[statement.replace(";\n\n", ";\n") + ";\n" for statement in statements],
                **options,
            )
    for node in nodes[1:]:
        await run_program("cp", "-a", parent, node.disk_directory)


def _list_seed_statements(
    description: LabDescription, credentials: LabCredentials
) -> dict[str, list[str]]:
    password = credentials.derive_token(REPLICATION_USER)
    setup = [f"CREATE ROLE {REPLICATION_USER} LOGIN REPLICATION PASSWORD '{password}'"]
    for name in (CLOUD_DATABASE, JOURNAL_DATABASE):
        setup.append(f"CREATE ROLE {name} LOGIN PASSWORD '{credentials.derive_token(name)}'")
        setup.append(f"CREATE DATABASE {name} OWNER {name} STRATEGY FILE_COPY")
    scenario = description.scenario
    release = scenario.upgrade.releases[0]
    schema = get_initial_schema(scenario.upgrade.get_format_version(release), str(release))
    # The rows have release 1's columns, so they go in before the later releases' statements.
    first_schema = get_initial_schema(1).rpartition("\n;\n")[2]
    rows = _SOFT_DELETED_ROWS.format(row_count=scenario.api.soft_deleted_row_count)
    schema = schema.replace(first_schema, f"{first_schema}\n;\n{rows}")
    cloud = [f"SET ROLE {CLOUD_DATABASE}", schema, "VACUUM (FREEZE, ANALYZE) servers"]
    return {"postgres": setup, CLOUD_DATABASE: cloud}


def configure_agent(
    description: LabDescription, credentials: LabCredentials, node: LabNode
) -> Unit:
    directory, authority = node.config_directory / "database", credentials.authority
    mounted_directory = f"{NODE_MOUNT}/config/database"
    credential = issue_certificate(authority, node.name, "control", [node.addresses["management"]])
    write_credential(directory, "node", credential, authority.certificate)
    (directory / "replication.password").write_text(credentials.derive_token(REPLICATION_USER))
    config = describe_site(description.scenario, description.nodes).describe_database_agent(
        describe_node(description.scenario, node),
        Path(mounted_directory),
        (str(NETWORKS["management"]),),
    )
    config = msgspec.structs.replace(
        config,
        data_directory=f"{NODE_MOUNT}/disk/{_DATA_DIRECTORY}",
        bin_directory=str(POSTGRES_BIN_DIRECTORY),
    )
    unit = install_agent(config, directory, mounted_directory)
    if not description.scenario.fleet.own_installations:
        return unit
    arguments = ("database", "serve", "--config", f"{mounted_directory}/database.toml")
    environment = {name: value for name, value in unit.environment.items() if name != "PYTHONPATH"}
    command = (*_AS_POSTGRES, installations.PROGRAM, *arguments)
    return msgspec.structs.replace(unit, command=command, environment=environment)


def install_agent(config: AgentConfig, directory: Path, mounted_directory: str) -> Unit:
    """Give the postgres user `directory`, with the configuration and a copy of the agent's code."""
    (directory / "database.toml").write_bytes(msgspec.toml.encode(config))
    for package in _AGENT_PACKAGES:
        source = Path(hitless.__file__).parents[1] / package
        shutil.copytree(source, directory / "python" / package)
    directory.chmod(0o700)
    for path in (directory, *directory.rglob("*")):
        shutil.chown(path, POSTGRES_USER)
    packages = os.path.relpath(sysconfig.get_path("purelib"), sys.prefix)
    environment = {
        "HOME": config.runtime_directory,
        "PYTHONPATH": f"{VENV_MOUNT}/{packages}:{mounted_directory}/python",
        "LD_LIBRARY_PATH": f"{PYTHON_MOUNT}/lib",
    }
    command = (*_RUN_MODULE, "hitless_cloud.failover.service", f"{mounted_directory}/database.toml")
    return Unit(
        "database_agent", (*_AS_POSTGRES, *command), environment, drain_signal=signal.SIGTERM
    )
