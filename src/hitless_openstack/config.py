"""The `[server.driver]` table of an OpenStack cloud."""

from typing import Annotated, Literal

from msgspec import Meta

from hitless.protocol.configuration import Strict

COMPUTE_ROLE = "compute"
UNPIN_COMMAND = "unpin"
_UNPINNING_HOST_RATIO = 0.05


def get_preflight_command(role: str) -> str:
    return f"preflight-{role}"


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
    max_unpinning_hosts: Annotated[int, Meta(ge=1)] | None = None

    def get_unpin_limit(self) -> int:
        host_count = sum(node.role == COMPUTE_ROLE for node in self.nodes)
        return self.max_unpinning_hosts or max(int(host_count * _UNPINNING_HOST_RATIO), 1)
