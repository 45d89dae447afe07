"""The `[server.driver]` table of an OpenStack cloud."""

from typing import Literal

from hitless.protocol.configuration import Strict

COMPUTE_ROLE = "compute"


class OpenStackNode(Strict, frozen=True):
    name: str  # Nova's `host` setting on that node.
    role: str
    agent_address: str
    rack: str = ""


class OpenStackConfig(Strict, frozen=True):
    kind: Literal["openstack"]
    clouds_file: str  # A clouds.yaml with an administrator's credentials.
    cloud: str
    initial_release: str  # What the cloud runs when hitless first manages it.
    nodes: tuple[OpenStackNode, ...]
    migration_mib_per_s: float = 1100
