"""Neutral messages from the compute agent to the network agent of its host."""

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Request
from hitless_cloud.services.messages import Acknowledgement

SOCKET_NAME = "network.sock"  # In the node's runtime directory.


class ConnectPort(Request[Acknowledgement], frozen=True):
    """The guest's interface exists. Answered once its rules and its route are installed."""

    reply_type = Acknowledgement
    guest_id: str


class PortList(Strict, frozen=True):
    guest_ids: tuple[str, ...]  # Of the ports whose rules and route are installed.


class ListPorts(Request[PortList], frozen=True):
    reply_type = PortList


NETWORK_REQUESTS = (ConnectPort, ListPorts)
