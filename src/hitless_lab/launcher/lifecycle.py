"""`lab up` and `lab down`."""

import asyncio
import contextlib
import dataclasses
import fcntl
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path

import msgspec

from hitless.rpc.tasks import wait_for_descriptor
from hitless_cloud.linux import libc
from hitless_lab.description import LabDescription, LabError, load_description, save_description
from hitless_lab.guest.program import build_guest_files
from hitless_lab.guests import create_initial_guests
from hitless_lab.launcher import configuration, control, readiness
from hitless_lab.launcher.bundles import build_bundles
from hitless_lab.launcher.commands import (
    create_namespaces,
    open_descriptor,
    run_program,
)
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.credentials import (
    LabCredentials,
    create_credentials,
    load_credentials,
    save_credentials,
)
from hitless_lab.launcher.database import seed_databases
from hitless_lab.launcher.limits import check_limits
from hitless_lab.launcher.logs import summarize_logs
from hitless_lab.launcher.network import create_trunk
from hitless_lab.launcher.preflight import check_machine
from hitless_lab.launcher.topology import create_node
from hitless_lab.layout import Layout, expand_scenario, plan_added_host
from hitless_lab.scenario import Scenario
from hitless_lab.scenario_faults import AddedHost
from hitless_lab.scenario_values import Release

CREDENTIALS_FILE = "credentials.json"
MAX_MACHINE_COUNT = 1000
_SYSTEM_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"


@dataclasses.dataclass(frozen=True)
class LaunchOptions:
    directory: Path
    report_progress: Callable[[str], None] = print
    detach: bool = False  # The lab outlives the `open_lab` block.
    keep_on_failure: bool = False  # A lab that fails stays up, for inspection.
    timeout_s: float | None = None  # For each phase of the start. Default: from the lab's size.
    machines: tuple[str, ...] = ()
    machine: int = 0
    probe_machine_count: int = 0
    credentials: LabCredentials | None = None


def resolve_machines(names: str, machine: int) -> tuple[str, ...]:
    """Return the IPv4 addresses of the comma-separated `names`, of which `machine` is an index."""
    addresses = []
    for name in filter(None, names.split(",")):
        try:
            addresses.append(socket.gethostbyname(name))
        except OSError as error:
            raise LabError(f"machine {name!r} has no address: {error}") from None
    if not 0 <= machine < max(1, len(addresses)):
        raise LabError(f"machine={machine} is not an index of the {len(addresses)} machines")
    if len(addresses) > MAX_MACHINE_COUNT:
        raise LabError(f"{len(addresses)} machines exceed the limit of {MAX_MACHINE_COUNT}")
    return tuple(addresses)


@contextlib.asynccontextmanager
async def open_lab(scenario: Scenario, options: LaunchOptions) -> AsyncIterator[LabDescription]:
    """Start a lab, and run the block with the calling thread in the client's network namespace.

    Afterwards the lab's processes are gone and its directory remains.
    """
    layout, directory = expand_scenario(scenario), options.directory.resolve()
    check_limits(scenario, layout)
    credentials = options.credentials or create_credentials()
    description = configuration.describe_lab(
        scenario,
        layout,
        directory,
        credentials,
        options.machines,
        options.machine,
        options.probe_machine_count,
    )
    check_machine(description, layout)
    _claim_directory(description)
    async with _run_supervisor(description, options):
        await _boot_nodes(description, credentials, options)
        with _enter_client_namespace(description):
            yield await _populate_cloud(description, layout, options)


async def resume_lab(options: LaunchOptions) -> None:
    """Boot this machine's nodes again from their disks, after the machine itself went down."""
    description = load_description(options.directory)
    _check_stopped(options.directory)
    async with _run_supervisor(description, options):
        names = tuple(node.name for node in description.get_local_nodes())
        await send_request(options.directory, ControlRequest("power_on", names))


@contextlib.asynccontextmanager
async def _run_supervisor(
    description: LabDescription, options: LaunchOptions
) -> AsyncIterator[None]:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    os.umask(0o022)
    process, supervisor_link = _start_supervisor(Path(description.directory))
    keeps_running = False
    try:
        if description.machines:
            await create_trunk(description, process.pid)
        supervisor_link.send(b"s")
        yield
        keeps_running = options.detach
    except LabError as error:
        keeps_running = options.keep_on_failure
        raise LabError(f"{error}\n{summarize_logs(Path(description.directory))}") from None
    finally:
        with supervisor_link, contextlib.suppress(OSError):
            supervisor_link.send(b"d" if keeps_running else b"")
        if not keeps_running:
            process.wait()


def _check_stopped(directory: Path) -> None:
    if control.get_supervisor_pid(directory):
        raise LabError(f"a lab already runs in {directory}; stop it with `hitless lab down`")


def _claim_directory(description: LabDescription) -> None:
    directory = Path(description.directory)
    # Its path goes into command lines, PYTHONPATH and the templates of a manifest.
    if unsupported := set(description.directory) & set(":{}\n"):
        raise LabError(f"the directory {directory} has the characters {sorted(unsupported)}")
    _check_stopped(directory)
    remove_directory(directory)
    directory.mkdir(mode=0o700, parents=True)
    (directory / control.LOCK_FILE).touch()
    save_description(description)


@contextlib.contextmanager
def _enter_client_namespace(description: LabDescription) -> Iterator[None]:
    """Tasks that are left from the block keep their sockets, but open new ones outside it."""
    with (
        open_descriptor("/proc/thread-self/ns/net") as original,
        open_descriptor(description.client.network_namespace) as client,
    ):
        libc.setns(client, libc.CLONE_NEWNET)
        try:
            yield
        finally:
            libc.setns(original, libc.CLONE_NEWNET)


def _start_supervisor(directory: Path) -> tuple[subprocess.Popen[bytes], socket.socket]:
    """Return the supervisor, and the other end of its standard input."""
    environment = {"PATH": _SYSTEM_PATH, "LANG": "C.UTF-8", "MALLOC_ARENA_MAX": "2"}
    environment |= {name: os.environ[name] for name in ("PYTHONPATH",) if name in os.environ}
    supervisor_link, supervisor_input = socket.socketpair()
    with (
        supervisor_input,
        open(directory / control.LOCK_FILE, "w") as lock,
        open(directory / control.LOG_FILE, "ab") as log,
        socket.socket(socket.AF_UNIX) as listener,
        control.open_socket_path(directory) as socket_path,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        Path(socket_path).unlink(missing_ok=True)
        listener.bind(socket_path)
        listener.listen()
        module = "hitless_lab.launcher.supervisor"
        with create_namespaces():
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", module, directory, str(listener.fileno())],
                stdin=supervisor_input.fileno(),
                stdout=log,
                stderr=log,
                pass_fds=(lock.fileno(), listener.fileno()),
                cwd="/",
                env=environment,
                start_new_session=True,
            )
        lock.write(str(process.pid))
    return process, supervisor_link


async def _boot_nodes(
    description: LabDescription, credentials: LabCredentials, options: LaunchOptions
) -> None:
    """Control nodes come first, because the database takes longest to be ready."""
    directory, nodes = Path(description.directory), description.get_local_nodes()
    options.report_progress(f"Booting {len(nodes)} nodes")
    save_credentials(credentials, directory / CREDENTIALS_FILE)
    configuration.configure_clients(description, credentials)
    await asyncio.gather(
        seed_databases(description, credentials),
        asyncio.to_thread(build_guest_files, description.scenario.guests.runtime, directory),
        asyncio.to_thread(build_bundles, description, credentials.release_keys.private),
    )
    for is_host in (False, True):
        group = [node for node in nodes if (node.role == "host") == is_host]
        for node in group:
            release = description.scenario.upgrade.releases[0]
            configuration.configure_node(description, credentials, node, release)
        if description.machines:  # A machine may lose power, and then resume from these files.
            await run_program("sync", "--file-system", directory)
        await send_request(directory, ControlRequest("power_on", tuple(n.name for n in group)))


async def _populate_cloud(
    description: LabDescription, layout: Layout, options: LaunchOptions
) -> LabDescription:
    timeout_s = options.timeout_s or 90 + len(layout.hosts) / 2 + len(layout.guests) / 30
    options.report_progress("Waiting for the database, the services and the orchestrator")
    await readiness.wait_for_services(description, timeout_s)
    if description.machine == 0:
        options.report_progress(f"Creating {len(layout.guests)} guests")
        guests = await create_initial_guests(description, layout)
        description = msgspec.structs.replace(description, guests=guests)
        save_description(description)
        await readiness.wait_for_guests(description, timeout_s)
    await readiness.wait_for_orchestrator(description, timeout_s)
    return description


async def add_host(directory: Path, host: AddedHost, release: Release) -> LabDescription:
    """Boot one more host on this machine. It is the last node of the returned description."""
    description = load_description(directory)
    index = len(description.get_nodes("host"))
    plan = plan_added_host(description.scenario, index, host)
    node = create_node(directory, "host", index, description.machine, plan)
    description = msgspec.structs.replace(description, nodes=(*description.nodes, node))
    credentials = load_credentials(directory / CREDENTIALS_FILE)
    configuration.configure_node(description, credentials, node, release)
    save_description(description)
    await send_request(directory, ControlRequest("power_on", (node.name,)))
    return description


async def stop_lab(directory: Path) -> None:
    """Return once no process of the lab in `directory` is left."""
    if (pid := control.get_supervisor_pid(directory)) is None:
        return
    pidfd = os.pidfd_open(pid)
    try:
        signal.pidfd_send_signal(pidfd, signal.SIGTERM)
        await wait_for_descriptor(pidfd)
    finally:
        os.close(pidfd)


def remove_directory(directory: Path) -> None:
    """Remove `directory` if it is empty or a lab's. Raises LabError for any other."""
    if not directory.exists():
        return
    if not directory.is_dir() or (
        any(directory.iterdir()) and not (directory / control.LOCK_FILE).exists()
    ):
        raise LabError(f"{directory} is neither empty nor a lab's directory; choose another")
    shutil.rmtree(directory)
