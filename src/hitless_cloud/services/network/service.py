"""Selects the network agent for a node's role."""

from hitless.protocol.configuration import load_toml
from hitless.protocol.service import ServiceContext
from hitless_cloud.compat.codec import Codec
from hitless_cloud.services.config import CloudConfig
from hitless_cloud.services.network.agent import NetworkAgent
from hitless_cloud.services.network.layout import FlowLayout


def create_network_agent(context: ServiceContext, codec: Codec, layout: FlowLayout) -> NetworkAgent:
    """Imports only the role's own modules, since every upgrade starts a successor on each node."""
    if load_toml(context.config_path, CloudConfig).node.role == "network":
        from hitless_cloud.services.network.gateway import GatewayNetworkAgent

        return GatewayNetworkAgent(context, codec, layout)
    from hitless_cloud.services.network.host import HostNetworkAgent

    return HostNetworkAgent(context, codec, layout)
