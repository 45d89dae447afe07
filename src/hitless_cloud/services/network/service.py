"""Selects the network agent for a node's role."""

from hitless.protocol.configuration import load_toml
from hitless.protocol.service import ServiceContext
from hitless_cloud.compat.codec import Codec
from hitless_cloud.services.config import CloudConfig
from hitless_cloud.services.network.agent import NetworkAgent
from hitless_cloud.services.network.gateway import GatewayNetworkAgent
from hitless_cloud.services.network.host import HostNetworkAgent
from hitless_cloud.services.network.layout import FlowLayout


def create_network_agent(context: ServiceContext, codec: Codec, layout: FlowLayout) -> NetworkAgent:
    role = load_toml(context.config_path, CloudConfig).node.role
    agent_type = GatewayNetworkAgent if role == "network" else HostNetworkAgent
    return agent_type(context, codec, layout)
