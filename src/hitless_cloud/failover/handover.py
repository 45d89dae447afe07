"""Checks a `database.toml` against the Patroni cluster that its agent is about to take over.

deploy/leave-patroni.sh runs it as the user postgres, with etcd's environment.
"""

import asyncio
import ipaddress
import os
import sys
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from urllib.parse import urlsplit

from hitless.protocol.configuration import load_toml
from hitless.rpc.pem_files import read_pem_files
from hitless.rpc.tls import verify_certificate
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.postmaster import Postmaster
from hitless_cloud.failover.programs import ProgramError, run_program
from hitless_cloud.failover.settings import find_parameter_problem

_TRIAL_TIMEOUT_S = 120


async def find_start_problem(config: AgentConfig) -> str:
    """Start an empty cluster, since only a start loads libraries and compares parameters."""
    programs = Path(config.bin_directory)
    parameters = config.parameters | {"huge_pages": "off"}  # The running server has those.
    options = [f"--{name}={value}" for name, value in parameters.items()]
    with tempfile.TemporaryDirectory() as directory:
        try:
            async with asyncio.timeout(_TRIAL_TIMEOUT_S):
                await run_program(programs / "initdb", "--no-sync", "--locale=C", "-D", directory)
                # Neither mode listens or archives. Only the first has the postmaster's checks.
                for mode in ("-Cshared_memory_size", "--single"):
                    await run_program(programs / "postgres", mode, "-D", directory, *options)
        except ProgramError as error:
            return f"PostgreSQL does not start with `parameters`: {error}"
        except TimeoutError:
            return f"a trial start of PostgreSQL did not end in {_TRIAL_TIMEOUT_S} s"
    return ""


def find_problems(config: AgentConfig, environment: Mapping[str, str]) -> Iterator[str]:
    name = environment["ETCD_NAME"]
    pairs = (item.partition("=") for item in environment["ETCD_INITIAL_CLUSTER"].split(","))
    addresses = {member: urlsplit(url).hostname for member, _, url in pairs}
    if config.members[config.name] != addresses[name]:
        yield f"name={config.name!r} is not the member at this node's address {addresses[name]}"
    if set(config.members.values()) != set(addresses.values()):
        yield f"members={config.members} does not have the addresses of etcd's, {addresses}"
    identity = verify_certificate(config.tls, read_pem_files(config.tls.list_paths())).identity
    if identity.name != config.name:
        yield f"{config.tls.certificate} is of {identity.name!r}, expected {config.name!r}"
    networks = [ipaddress.ip_network(network) for network in config.client_networks]
    for address in config.members.values():
        if not any(ipaddress.ip_address(address) in network for network in networks):
            yield f"client_networks={list(config.client_networks)} does not contain {address}"
    if Postmaster.find(Path(config.data_directory)) is None:
        yield f"no PostgreSQL runs in data_directory={config.data_directory!r}"
    if problem := find_parameter_problem(config) or asyncio.run(find_start_problem(config)):
        yield problem


if __name__ == "__main__":
    if problems := list(find_problems(load_toml(sys.argv[1], AgentConfig), os.environ)):
        sys.exit(f"{sys.argv[1]}: {'; '.join(problems)}")
