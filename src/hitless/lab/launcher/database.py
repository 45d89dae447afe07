"""PostgreSQL under Patroni and etcd on the control nodes."""

import json
import os
import pwd
import shlex
import shutil
import signal
import sys
import sysconfig
from pathlib import Path
from typing import Any

import hitless.database
from hitless.control_node import START_ETCD_SCRIPT, START_PATRONI_SCRIPT
from hitless.lab.description import PATRONI_PORT, POSTGRES_PORT, LabDescription, LabNode
from hitless.lab.launcher.commands import open_descriptor, run_program
from hitless.lab.launcher.credentials import LabCredentials
from hitless.lab.launcher.node_init import NODE_MOUNT, PYTHON_MOUNT, VENV_MOUNT
from hitless.lab.launcher.topology import NETWORKS
from hitless.lab.launcher.units import Unit
from hitless.node.certificates import issue_certificate, write_credential
from hitless.releases.build import get_initial_schema
from hitless.rpc.tls import TlsConfig

POSTGRES_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
POSTGRES_USER = "postgres"
CLOUD_DATABASE = "cloud"  # Each database has an owner of the same name.
JOURNAL_DATABASE = "journal"
_DATA_DIRECTORY = "postgres/data"  # Patroni renames it when it rebuilds a replica.
_CONFIG_DIRECTORY = f"{NODE_MOUNT}/config/patroni"
_CONFIG_PATH = f"{_CONFIG_DIRECTORY}/patroni.yml"
# The interpreter and the packages may be under /root, where the postgres user cannot follow a link.
_RUN_MODULE = (f"{PYTHON_MOUNT}/bin/python{sysconfig.get_python_version()}", "-SP", "-m")
_AS_POSTGRES = ("setpriv", f"--reuid={POSTGRES_USER}", f"--regid={POSTGRES_USER}", "--init-groups")
_ETCD_CLIENT_PORT = 2379
_ETCD_PEER_PORT = 2380
_SOFT_DELETED_ROWS = """INSERT INTO servers (id, tenant, name, label, priority, deleted_at)
SELECT md5(n::text)::uuid, 'former', 'old-' || n, 'tier' || n % 7 || '=' || n, (n % 1000)::text,
now() FROM generate_series(1, {row_count}) n"""

BOOT_COMMAND = (
    *("install", "-d", "-m", "700", "-o", POSTGRES_USER),
    *("/run/postgresql", f"{NODE_MOUNT}/disk/postgres"),
)


async def seed_databases(description: LabDescription, credentials: LabCredentials) -> None:
    """Give this machine's control nodes the same initial data, if control-0 is one of them.

    That is faster than Patroni's bootstrap. A node without data copies it from the primary.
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
    # Patroni publishes these settings when it finds none in etcd.
    settings_path = nodes[0].disk_directory / _DATA_DIRECTORY / "patroni.dynamic.json"
    settings_path.write_text(json.dumps(_get_cluster_settings(description)))
    shutil.chown(settings_path, POSTGRES_USER)
    for node in nodes[1:]:
        await run_program("cp", "-a", parent, node.disk_directory)


def _list_seed_statements(
    description: LabDescription, credentials: LabCredentials
) -> dict[str, list[str]]:
    setup = [
        f"ALTER ROLE {POSTGRES_USER} PASSWORD '{credentials.derive_token(POSTGRES_USER)}'",
        "CREATE ROLE replicator LOGIN REPLICATION "
        f"PASSWORD '{credentials.derive_token('replicator')}'",
    ]
    for name in (CLOUD_DATABASE, JOURNAL_DATABASE):
        setup.append(f"CREATE ROLE {name} LOGIN PASSWORD '{credentials.derive_token(name)}'")
        setup.append(f"CREATE DATABASE {name} OWNER {name} STRATEGY FILE_COPY")
    scenario = description.scenario
    schema = get_initial_schema(scenario.upgrade.releases[0])
    # The rows have release 1's columns, so they go in before the later releases' statements.
    first_schema = get_initial_schema(1).rpartition("\n;\n")[2]
    rows = _SOFT_DELETED_ROWS.format(row_count=scenario.api.soft_deleted_row_count)
    schema = schema.replace(first_schema, f"{first_schema}\n;\n{rows}")
    cloud = [f"SET ROLE {CLOUD_DATABASE}", schema, "VACUUM (FREEZE, ANALYZE) servers"]
    return {"postgres": setup, CLOUD_DATABASE: cloud}


def _get_cluster_settings(description: LabDescription) -> dict[str, Any]:
    is_replicated = description.scenario.fleet.control_node_count > 1
    return {
        # Patroni's minimums.
        "ttl": 20,
        "loop_wait": 1,
        "retry_timeout": 3,
        "synchronous_mode": "quorum" if is_replicated else False,
        "synchronous_mode_strict": is_replicated,
        "postgresql": {
            "use_pg_rewind": True,
            "parameters": {"max_connections": 400, "wal_log_hints": "on", "wal_keep_size": "256MB"},
        },
    }


def configure_patroni(
    description: LabDescription, credentials: LabCredentials, node: LabNode
) -> list[Unit]:
    """Return Patroni and the failure detector."""
    address, directory = node.addresses["management"], node.config_directory / "patroni"
    addresses = [peer.addresses["management"] for peer in description.get_nodes("control")]
    files = {}
    for stem, authority in (("node", credentials.authority), ("etcd", credentials.etcd_authority)):
        credential = issue_certificate(authority, node.name, "database", [address])
        write_credential(directory / stem, stem, credential, authority.certificate)
        names = ("authority.crt", f"{stem}.crt", f"{stem}.key")
        files[stem] = [f"{_CONFIG_DIRECTORY}/{stem}/{name}" for name in names]
    settings = {
        "scope": "cloud",
        "name": node.name,
        "log": {"level": "INFO", "deduplicate_heartbeat_logs": True},
        "thread_pool_size": 5,
        "watchdog": {"mode": "off"},  # It would use the machine's own /dev/watchdog.
        "restapi": {
            **dict.fromkeys(("listen", "connect_address"), f"{address}:{PATRONI_PORT}"),
            **dict(zip(("cafile", "certfile", "keyfile"), files["node"], strict=True)),
            "verify_client": "required",
            "allowlist": addresses,
        },
        "ctl": dict(zip(("cacert", "certfile", "keyfile"), files["node"], strict=True)),
        "etcd3": {
            "hosts": [f"{peer}:{_ETCD_CLIENT_PORT}" for peer in addresses],
            "protocol": "https",
            **dict(zip(("cacert", "cert", "key"), files["etcd"], strict=True)),
        },
        "postgresql": _get_postgres_settings(credentials, address, files["node"]),
    }
    (directory / "patroni.yml").write_text(json.dumps(settings, indent=2))  # JSON is YAML.
    shutil.copytree(Path(hitless.database.__file__).parent, directory / "python/hitless/database")
    directory.chmod(0o700)
    for path in (directory, *directory.rglob("*")):
        shutil.chown(path, POSTGRES_USER)
    script = str(START_PATRONI_SCRIPT)
    packages = os.path.relpath(sysconfig.get_path("purelib"), sys.prefix)
    environment = {
        "HOME": "/run/postgresql",
        "PYTHONPATH": f"{VENV_MOUNT}/{packages}:{_CONFIG_DIRECTORY}/python",
        "LD_LIBRARY_PATH": f"{PYTHON_MOUNT}/lib",
    }
    command = (
        *("sh", script, node.name, f"/service/{settings['scope']}"),
        f"{NODE_MOUNT}/disk/{_DATA_DIRECTORY}",
        *(*_AS_POSTGRES, *_RUN_MODULE, "patroni", _CONFIG_PATH),
    )
    detector = (*_AS_POSTGRES, *_RUN_MODULE, "hitless.database.failure_detector", _CONFIG_PATH)
    environment |= _get_etcdctl_environment(description, node, TlsConfig(*files["etcd"]))
    return [Unit("patroni", command, environment), Unit("failure_detector", detector, environment)]


def _get_etcdctl_environment(
    description: LabDescription, node: LabNode, tls: TlsConfig
) -> dict[str, str]:
    """Names only the other members, because the own one may have lost data."""
    endpoints = [
        f"https://{peer.addresses['management']}:{_ETCD_CLIENT_PORT}"
        for peer in description.get_nodes("control")
        if peer.name != node.name
    ]
    return {
        "ETCDCTL_ENDPOINTS": ",".join(endpoints),
        "ETCDCTL_CACERT": tls.authority,
        "ETCDCTL_CERT": tls.certificate,
        "ETCDCTL_KEY": tls.key,
    }


def _get_postgres_settings(
    credentials: LabCredentials, address: str, tls_files: list[str]
) -> dict[str, Any]:
    tls = {"sslmode": "verify-ca", "sslrootcert": tls_files[0]}
    network = NETWORKS["management"]
    return {
        **dict.fromkeys(("listen", "connect_address"), f"{address}:{POSTGRES_PORT}"),
        "data_dir": f"{NODE_MOUNT}/disk/{_DATA_DIRECTORY}",
        "bin_dir": str(POSTGRES_BIN_DIRECTORY),
        "pgpass": "/run/postgresql/pgpass",
        "pre_promote": shlex.join((*_RUN_MODULE, "hitless.database.fence", _CONFIG_PATH)),
        "use_unix_socket": True,
        "use_unix_socket_repl": True,
        "remove_data_directory_on_rewind_failure": True,
        "basebackup": {"checkpoint": "fast"},
        "authentication": {
            kind: {"username": user, "password": credentials.derive_token(user), **tls}
            for kind, user in (("superuser", POSTGRES_USER), ("replication", "replicator"))
        },
        "pg_hba": [
            f"local all {POSTGRES_USER} peer",
            "local replication replicator scram-sha-256",
            f"hostssl all all {network} scram-sha-256",
            f"hostssl replication replicator {network} scram-sha-256",
        ],
        "parameters": {
            "unix_socket_directories": "/run/postgresql",
            "ssl": "on",
            "ssl_cert_file": tls_files[1],
            "ssl_key_file": tls_files[2],
            "shared_buffers": "512MB",
            "jit": "off",
            # Filling a new segment with zeros stalls every commit (journal/control-plane-speed.md).
            "wal_init_zero": "off",
            "wal_retrieve_retry_interval": "200ms",
            "tcp_keepalives_idle": 5,
            "tcp_keepalives_interval": 1,
            "tcp_keepalives_count": 5,
            "tcp_user_timeout": 10_000,
        },
    }


def configure_etcd(description: LabDescription, credentials: LabCredentials, node: LabNode) -> Unit:
    address, authority = node.addresses["management"], credentials.etcd_authority
    credential = issue_certificate(authority, node.name, "etcd", [address])
    tls = write_credential(
        node.config_directory / "etcd", "etcd", credential, authority.certificate
    )
    peer_urls = {
        peer.name: f"https://{peer.addresses['management']}:{_ETCD_PEER_PORT}"
        for peer in description.get_nodes("control")
    }
    client_url = f"https://{address}:{_ETCD_CLIENT_PORT}"
    options = {
        "name": node.name,
        "data-dir": str(node.disk_directory / "etcd"),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "listen-peer-urls": peer_urls[node.name],
        "initial-advertise-peer-urls": peer_urls[node.name],
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "pre-vote": "true",
        # Half of the defaults. A new etcd leader restarts the primary's lease, so its election adds
        # to a failover, which must end within 25 s (journal/switchover.md).
        "election-timeout": "500",
        "heartbeat-interval": "50",
        "logger": "zap",
        "log-level": "warn",
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}trusted-ca-file"] = tls.authority
        options[f"{prefix}cert-file"] = tls.certificate
        options[f"{prefix}key-file"] = tls.key
        options[f"{prefix}client-cert-auth"] = "true"
    environment = {f"ETCD_{key.upper().replace('-', '_')}": value for key, value in options.items()}
    environment |= {**_get_etcdctl_environment(description, node, tls), "GOMAXPROCS": "2"}
    Path(options["data-dir"]).mkdir(
        mode=0o700
    )  # Without it, the member counts as having lost data.
    command = ("sh", str(START_ETCD_SCRIPT))
    return Unit("etcd", command, environment, drain_signal=signal.SIGTERM)
