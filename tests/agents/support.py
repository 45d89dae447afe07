"""Runs agents in the test process, with an in-memory conductor behind the real codecs."""

import asyncio
import importlib
import os
from unittest import mock

import msgspec

from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless_cloud.compat.membership import NodeDescription, VersionState
from hitless_cloud.services import checks
from hitless_cloud.services.checks import CheckReply
from hitless_cloud.services.config import CloudConfig, ConductorAddress, NetworkConfig
from hitless_cloud.services.messages import Acknowledgement
from hitless_cloud.services.storage.agent import StorageAgent

NETWORK = NetworkConfig("10.128.0.0/16", "100.64.0.0/16", "tunnel")


def import_release(release, module):
    return importlib.import_module(f"hitless_cloud.releases.v{release}.{module}")


class DescriptorStore(dict):
    def store(self, key, metadata, descriptors):
        self[key] = StoredEntry(metadata, descriptors)


class Conductor:
    """Answers watches from `state` and records reports. Any thread may replace `state`."""

    def __init__(self):
        self.state = None  # None: unreachable.
        self.reports = []

    def update_state(self, **changes):
        revision = self.state.revision + 1
        self.state = msgspec.structs.replace(self.state, revision=revision, **changes)

    async def answer(self, request):
        if request.reply_type is Acknowledgement:
            self.reports.append(request)
            return Acknowledgement()
        while (state := self.state) is None or state.revision <= request.after_revision:
            await asyncio.sleep(0.005)
        return state


class NodeFiles:
    """A node's configuration and directories, which its successive agents share."""

    def __init__(self, directory, name, role, network=NETWORK, **description):
        self.name, self.directory = name, directory / name
        authority = create_authority()
        credential = issue_certificate(authority, name, role)
        tls = write_credential(self.directory, name, credential, authority.certificate)
        node = NodeDescription(name, role, "127.0.0.1:1", **description)
        config = CloudConfig(node, tls, (ConductorAddress("unused", "127.0.0.1:1"),), network)
        content = {key: value for key, value in msgspec.to_builtins(config).items() if value}
        (self.directory / "cloud.toml").write_bytes(msgspec.toml.encode(content))
        self.stores = {}

    def create_context(self, component, release):
        (self.directory / component).mkdir(exist_ok=True)
        return ServiceContext(
            self.name,
            component,
            str(release),
            os.urandom(4).hex(),
            str(self.directory / "cloud.toml"),
            str(self.directory / component),
            str(self.directory),
            self.stores.setdefault(component, DescriptorStore()),
        )


def connect_agent(agent, conductor, cap=None, contracted=None):
    """Replace the link's transport. By default the cap is the oldest that the release sends."""
    cap = cap or agent.codec.oldest_version
    agent.conductor_wait_s = 0.2
    agent.link.start = lambda: agent.link._apply_state(VersionState(1, cap, cap, contracted or cap))
    agent.link.call = conductor.answer
    agent.link.get_heartbeat_age_s = lambda: 1
    return agent


async def start_agent(agent):
    await agent.start(dict(agent.context.descriptors))


async def query_problems(agent, name):
    return msgspec.msgpack.decode(await agent.answer_query(name, b""), type=CheckReply).problems


async def assert_no_problems(agent, name):
    """The tests' short `CONVERGENCE_TIMEOUT_S` suits only a query that expects a problem."""
    with mock.patch.object(checks, "CONVERGENCE_TIMEOUT_S", 5):
        problems = await query_problems(agent, name)
    assert not problems, problems


async def start_storage_agent(files, release, **version_state):
    agent = StorageAgent(
        files.create_context("storage_agent", release),
        import_release(release, "messages").CODEC,
        import_release(release, "attachments").STATE_CODEC,
    )
    await connect_agent(agent, Conductor(), **version_state).prepare()
    await start_agent(agent)
    return agent
