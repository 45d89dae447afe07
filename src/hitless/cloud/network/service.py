"""Selects the network agent for a node's role."""

from hitless.cloud.config import CloudConfig
from hitless.cloud.network.agent import NetworkAgent
from hitless.cloud.network.gateway import GatewayNetworkAgent
from hitless.cloud.network.host import HostNetworkAgent
from hitless.cloud.network.layout import FlowLayout
from hitless.compat.codec import Codec
from hitless.protocol.configuration import load_toml
from hitless.protocol.service import ServiceContext


def create_network_agent(context: ServiceContext, codec: Codec, layout: FlowLayout) -> NetworkAgent:
    role = load_toml(context.config_path, CloudConfig).node.role
    agent_type = GatewayNetworkAgent if role == "network" else HostNetworkAgent
    return agent_type(context, codec, layout)
