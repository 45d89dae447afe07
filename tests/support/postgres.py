"""Throwaway PostgreSQL servers on loopback."""

import contextlib
import itertools
import shutil
import socket
import subprocess
import tempfile
import uuid
from pathlib import Path

import pytest

from hitless.database.config import DatabaseConfig

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


# Ephemeral ports come last, as any client could take one before its server binds it. Each pytest
# process has a separate block, also where several suites run at once.
_BLOCK_SIZE = 300
_LOW, _HIGH = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
_ALL_PORTS = sorted(range(12_000, 65_536), key=lambda port: _LOW <= port <= _HIGH)
_BLOCK_LOCK = socket.socket(socket.AF_UNIX)  # Its abstract name lasts as long as this process.


def claim_port_block():
    for start in range(0, len(_ALL_PORTS), _BLOCK_SIZE):
        with contextlib.suppress(OSError):
            _BLOCK_LOCK.bind(f"\0hitless-test-ports-{start}")
            return _ALL_PORTS[start : start + _BLOCK_SIZE]
    raise OSError("other test processes have claimed every block of ports")


_BLOCK = claim_port_block()
_PORTS = itertools.cycle(_BLOCK)


def find_free_port():
    for port in itertools.islice(_PORTS, _BLOCK_SIZE):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError(f"all {_BLOCK_SIZE} ports from {_BLOCK[0]} are in use")


class PostgresServer:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="hitless-postgres-"))
        self.data_directory = self.directory / "data"
        shutil.chown(self.directory, "postgres")
        self.port = find_free_port()
        self.address = f"127.0.0.1:{self.port}"
        (self.directory / "password").write_text("unused\n")

    def run_program(self, name, *arguments):
        command = [PROGRAM_DIRECTORY / name, *arguments]
        subprocess.run(command, user="postgres", cwd="/", check=True, stdout=subprocess.DEVNULL)

    def run_sql(self, sql, database="postgres"):
        address = ["-h", "127.0.0.1", "-p", str(self.port), "-d", database]
        self.run_program("psql", *address, "-v", "ON_ERROR_STOP=1", "-c", sql)

    def initialize(self):
        self.run_program("initdb", "--no-sync", "-A", "trust", "-E", "UTF8", self.data_directory)

    def copy_from(self, primary):
        """Become a standby of `primary`, under the application name of this server's address."""
        source = f"host=127.0.0.1 port={primary.port} application_name={self.address}"
        self.run_program(
            "pg_basebackup", "-d", source, "-D", self.data_directory, "-RN", "-c", "fast"
        )

    def change_settings(self, **settings):
        for name, value in settings.items():
            self.run_sql(f"ALTER SYSTEM SET {name} = '{value}'")
        self.run_sql("SELECT pg_reload_conf()")
        # The postmaster signals every process before it accepts another connection. The
        # checkpointer, which turns synchronous replication on and off, reloads before a checkpoint.
        self.run_sql("CHECKPOINT")

    def start(self):
        options = f"-p {self.port} -k '' -h 127.0.0.1 -c fsync=off -c max_connections=300"
        options += " -c wal_retrieve_retry_interval=100"
        log_path = self.directory / "log"
        self.run_program(
            "pg_ctl", "-D", self.data_directory, "-o", options, "-l", log_path, "start"
        )

    def stop(self):
        self.run_program("pg_ctl", "-D", self.data_directory, "-m", "immediate", "stop")

    def remove(self):
        with contextlib.suppress(subprocess.CalledProcessError):
            self.stop()
        shutil.rmtree(self.directory)

    def create_database(self):
        name = f"test_{uuid.uuid4().hex}"
        self.run_sql(f"CREATE DATABASE {name}")
        return DatabaseConfig((self.address,), name, "postgres", str(self.directory / "password"))


@contextlib.contextmanager
def run_server(primary=None):
    """Yield a new server, or with `primary` a standby of it."""
    server = PostgresServer()
    try:
        server.copy_from(primary) if primary else server.initialize()
        server.start()
        yield server
    finally:
        server.remove()


@pytest.fixture(scope="session")
def postgres_server():
    with run_server() as server:
        yield server


@pytest.fixture
def database_config(postgres_server):
    return postgres_server.create_database()
