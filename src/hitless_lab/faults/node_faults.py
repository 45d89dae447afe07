"""The mechanisms of the faults that act inside one node."""

import asyncio
import contextlib
import os
import signal
import socket
import uuid
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path

from hitless.database.config import DatabaseConfig
from hitless.node.client import NodeClient
from hitless.protocol.bundle import load_bundle
from hitless.rpc.tls import TlsConfig, create_context
from hitless_cloud.deployment.ports import NODE_AGENT_PORT
from hitless_lab.clients import connect_to_database_server
from hitless_lab.description import LabDescription, LabError, LabNode
from hitless_lab.faults.events import DATABASE_AGENT
from hitless_lab.faults.targets import ProcessHandles, Victim
from hitless_lab.launcher.bundles import get_bundle_path
from hitless_lab.launcher.commands import run_program
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.node_init import HOLD_FILE_PREFIX
from hitless_lab.processes import LabProcess, list_node_processes
from hitless_lab.scenario_values import Release

_UNITS = frozenset(("node_agent", "server", DATABASE_AGENT, "haproxy", "nbdkit"))
_TCP_ESTABLISHED = "01"


@contextlib.contextmanager
def prevent_restart(victim: Victim) -> Iterator[None]:
    """Keep the processes of `victim` from being restarted during the block.

    The node's init holds its own units back. Any other supervisor is stopped meanwhile.
    """
    names = {process.component for process in victim.processes}
    root = victim.node.init_directory / "root"
    hold_paths = [Path(f"{root}{HOLD_FILE_PREFIX}{name}") for name in names & _UNITS]
    supervisor_names = {DATABASE_AGENT} if "postgres" in names else set()
    if any(process.release for process in victim.processes):
        supervisor_names.add("node_agent")
    processes = list_node_processes(victim.node)
    supervisors = ProcessHandles(
        victim.node, (p for p in processes if p.component in supervisor_names)
    )
    supervisors.send_signal(signal.SIGSTOP)
    for path in hold_paths:
        path.touch()
    try:
        yield
    finally:
        supervisors.send_signal(signal.SIGCONT)
        supervisors.close()
        for path in hold_paths:
            path.unlink(missing_ok=True)


async def reset_connections(node: LabNode, processes: Sequence[LabProcess] | None) -> None:
    """Abort the TCP connections of `processes`, or all of those on the management network."""
    try:
        # The search can take over 100 ms, and this event loop also starts the fast probes.
        terms = await asyncio.to_thread(_list_connection_terms, node, processes)
        # The kernel limits the size of one filter.
        for start in range(0, len(terms), 100):
            command = (
                "ss",
                "--kill",
                "--tcp",
                "--numeric",
                " or ".join(terms[start : start + 100]),
            )
            await run_program(*node.command_prefix, *command)
    except (OSError, LabError):
        if node.network_namespace.exists():  # Otherwise its connections ended with its power.
            raise


def _list_connection_terms(node: LabNode, processes: Sequence[LabProcess] | None) -> list[str]:
    inodes = set()
    for process in processes or ():
        for path in (node.proc_directory / str(process.pid)).glob("fd/*"):
            with contextlib.suppress(OSError):
                inodes.add(os.readlink(path).removeprefix("socket:[").removesuffix("]"))
    terms = []
    for line in (node.init_directory / "net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        local, remote = map(_parse_endpoint, fields[1:3])
        is_management = local.partition(":")[0] == node.addresses.get("management")
        is_selected = is_management if processes is None else fields[9] in inodes
        if fields[3] == _TCP_ESTABLISHED and is_selected:
            terms.append(f"( src {local} dst {remote} )")
    return terms


def _parse_endpoint(field: str) -> str:
    address, port = field.split(":")
    return f"{socket.inet_ntoa(bytes.fromhex(address)[::-1])}:{int(port, 16)}"


async def switch_release(
    description: LabDescription, node: LabNode, release: Release, epoch: int
) -> Release:
    """Switch `node` behind the orchestrator's back, and return the release that it had selected."""
    directory = description.get_local_nodes("control")[0].config_directory
    tls = TlsConfig(
        *(str(directory / name) for name in ("authority.crt", "server.crt", "server.key"))
    )
    address = f"{node.addresses['management']}:{NODE_AGENT_PORT}"
    client = NodeClient(
        lambda _: asyncio.sleep(0, address),
        create_context(tls, server_side=False),
        lambda: asyncio.sleep(0, epoch),
    )
    try:
        previous = (await client.get_status(node.name)).selected.values()
        bundle = load_bundle(get_bundle_path(description, release), description.release_key)
        await client.stage(node.name, bundle)
        await client.switch(node.name, f"fault-{uuid.uuid4()}", str(release))
    finally:
        client.close()
    return max(previous, key=description.scenario.upgrade.get_rank)


@contextlib.asynccontextmanager
async def hold_table_lock(config: DatabaseConfig, primary: LabNode) -> AsyncIterator[None]:
    """Keep a read transaction open on the table that every release changes, as a backup would."""
    connection = await connect_to_database_server(config, primary.addresses["management"])
    try:
        await connection.execute("BEGIN; SELECT FROM servers LIMIT 1")
        yield
    finally:
        connection.terminate()


async def save_disks(description: LabDescription, nodes: Sequence[LabNode]) -> None:
    """Copy each node's disk. A control node's copy is crash-consistent.

    That node is stopped only for a second pass over the files that changed during the first.
    """
    directory = description.directory
    for node in (node for node in nodes if node.role == "control"):
        request = ControlRequest("save_disk", (node.name,))
        with contextlib.suppress(LabError):  # A file may vanish during this pass.
            await send_request(directory, request)
        with _stop_running_processes(node):
            await send_request(directory, request)
    names = tuple(node.name for node in nodes if node.role != "control")
    await send_request(directory, ControlRequest("save_disk", names))


@contextlib.contextmanager
def _stop_running_processes(node: LabNode) -> Iterator[None]:
    """Those that another fault has stopped stay stopped afterwards."""
    running = [item for item in list_node_processes(node) if not _is_stopped(node, item)]
    with contextlib.closing(ProcessHandles(node, running)) as handles:
        handles.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            handles.send_signal(signal.SIGCONT)


def _is_stopped(node: LabNode, process: LabProcess) -> bool:
    with contextlib.suppress(OSError):
        stat = (node.proc_directory / f"{process.pid}/stat").read_bytes()
        return stat.rpartition(b") ")[2].startswith(b"T")
    return False
