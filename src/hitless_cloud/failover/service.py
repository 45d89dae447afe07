"""The database agent's process."""

import asyncio
import fcntl
import logging
import resource
import signal
import socket
import sys
from pathlib import Path

import msgspec

from hitless.protocol.configuration import load_toml
from hitless.protocol.escaping import EscapingFormatter
from hitless.rpc.peer import Frame, Peer, RemoteError, serve
from hitless.rpc.tls import ORCHESTRATOR_ROLE, create_context
from hitless_cloud.failover.agent import Agent
from hitless_cloud.failover.client import EXCLUDE_MEMBERS, GET_LOG_END, GET_STATUS, STEP_DOWN
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.refusals import refuse_request
from hitless_cloud.failover.settings import find_parameter_problem

_TRUSTED_ROLES = ("control", ORCHESTRATOR_ROLE)  # Hosts have certificates of the same authority.
_LONG_POLL_S = 0.25
_log = logging.getLogger(__name__)


async def _answer_request(agent: Agent, peer: Peer, request: Frame) -> bytes:
    if peer.identity is None or peer.identity.role not in _TRUSTED_ROLES:
        raise RemoteError("forbidden", f"{peer.identity} has none of the roles {_TRUSTED_ROLES}")
    if request.method == GET_STATUS:
        if request.body == msgspec.msgpack.encode(agent.status):
            await agent.changed.wait(_LONG_POLL_S)
    elif request.method == GET_LOG_END:
        return msgspec.msgpack.encode(agent.get_log_end())
    elif request.method == STEP_DOWN:
        _log.info("%s asks this member to step down", peer.identity.name)
        agent.step_down_request.set()
    elif request.method == EXCLUDE_MEMBERS:
        agent.excluded_names = msgspec.msgpack.decode(request.body, type=frozenset[str])
        _log.warning("%s gives up the commits of %s", peer.identity.name, set(agent.excluded_names))
    else:
        raise RemoteError("unknown_method", f"method={request.method!r} is unknown")
    return msgspec.msgpack.encode(agent.status)


async def _serve_until_signal(config: AgentConfig) -> None:
    """SIGTERM stops PostgreSQL too. Any other end of the agent leaves it running."""
    task = asyncio.current_task()
    assert task is not None
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    listening_socket = socket.create_server((config.members[config.name], config.port))
    context = create_context(config.tls, server_side=True)
    tasks = asyncio.TaskGroup()
    agent = Agent(config, tasks)
    await serve(listening_socket, lambda *call: _answer_request(agent, *call), context)
    await asyncio.start_server(
        lambda *streams: refuse_request(agent.status.wait_reason, *streams),
        "127.0.0.1",
        config.refusal_port,
        backlog=socket.SOMAXCONN,
    )
    try:
        async with tasks:
            await agent.run()
    except asyncio.CancelledError:
        await agent.stop()


def run_agent(config_path: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(EscapingFormatter("%(asctime)s %(levelname)s %(message)s"))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    config = load_toml(config_path, AgentConfig)
    if problem := find_parameter_problem(config):
        raise ValueError(f"{config_path}: {problem}")
    # In an outage, each of HAProxy's clients can hold a connection to the refusal port.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with open(Path(config.runtime_directory, "agent.lock"), "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise OSError(f"another database agent holds {lock.name}") from None
        asyncio.run(_serve_until_signal(config))


if __name__ == "__main__":
    run_agent(*sys.argv[1:])
