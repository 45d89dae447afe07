"""Starts several services through the `launcher` that they share."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterable

import msgspec

from hitless.node.releases import StagedRelease
from hitless.node.supervision.priority import MAX_LOW_PRIORITY_S, set_priority
from hitless.node.supervision.process import ServiceProcess, create_launch, spawn_command
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.supervision import LaunchRequest

_log = logging.getLogger(__name__)


async def launch_together(
    config: NodeConfig,
    release: StagedRelease,
    names: Iterable[str],
    track: Callable[[ServiceProcess], None],
) -> None:
    """Call `track` for each process before it connects. The caller starts the others singly."""
    groups = defaultdict(list)
    for name in names:
        component = release.components[name]
        if component.launcher and not component.readiness_command:
            groups[component.launcher, frozenset(component.environment.items())].append(name)
    for group in groups.values():
        try:
            if len(group) > 1:
                await _run_launcher(config, release, group, track)
        except (OSError, ValueError, IndexError) as error:
            _log.warning("the launcher of release %s failed for %s: %r", release.name, group, error)


async def _run_launcher(
    config: NodeConfig,
    release: StagedRelease,
    names: list[str],
    track: Callable[[ServiceProcess], None],
) -> None:
    components = [release.components[name] for name in names]
    requests = [
        LaunchRequest(
            release.build_command(item.command), create_launch(config, release, item.name)
        )
        for item in components
    ]
    connection, input_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with connection:
        with input_socket:
            connection.send(msgspec.json.encode(requests))
            first = components[0]
            launcher = spawn_command(config, release, first, first.launcher, input_socket.fileno())
        timer = asyncio.get_running_loop().call_later(
            MAX_LOW_PRIORITY_S, lambda: set_priority(launcher.pid, is_low=False)
        )
        try:
            set_priority(launcher.pid, is_low=True)
            connection.setblocking(False)
            async with asyncio.timeout(first.start_timeout_s):
                for _ in requests:
                    reply = await asyncio.get_running_loop().sock_recv(connection, 64)
                    index, pid = msgspec.json.decode(reply, type=tuple[int, int])
                    launch = requests[index].launch
                    track(ServiceProcess.record_start(config, components[index], launch, pid))
        finally:
            timer.cancel()
            await _end_launcher(launcher)


async def _end_launcher(launcher: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(launcher.pid, signal.SIGKILL)
    await asyncio.to_thread(launcher.wait)
