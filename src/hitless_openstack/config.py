"""The `[server.driver]` table of an OpenStack cloud."""

from typing import Annotated, Literal

from msgspec import Meta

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
    # Computes that are disabled and restarted together to lift the pin. Their guests keep running.
    max_unpinning_hosts: Annotated[int, Meta(ge=1)] = 1
