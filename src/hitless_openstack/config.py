"""The `[server.driver]` table of an OpenStack cloud."""

from typing import Annotated, Literal

from msgspec import Meta

from hitless.protocol.configuration import Strict

COMPUTE_ROLE = "compute"
UNPIN_COMMAND, RELOAD_COMMAND = "unpin", "reload"
RELOAD_GROUP_SIZE = 32  # Hosts. They stay in service, so the host limit does not apply.
ProxySocket = Annotated[str, Meta(pattern=r"^(/.+|.+:[0-9]+)$")]


def get_preflight_command(role: str) -> str:
    return f"preflight-{role}"


class OpenStackNode(Strict, frozen=True):
    name: str  # Nova's `host` setting on that node.
    role: str
    agent_address: str
    rack: str = ""
    # Servers move only within it. By default, it stands for the host's zone and aggregates.
    pool: str = ""


class CanaryConfig(Strict, frozen=True):
    image: str  # Its ID. The guest must accept TCP connections on `port`.
    flavor: str  # Its ID.
    network: str  # Its ID. `hitless server` must reach its addresses.
    port: Annotated[int, Meta(ge=1, le=65535)] = 22
    security_group: str = "default"
    volume_gib: Annotated[int, Meta(ge=0)] = 1  # 0 for a cloud without Cinder.
    timeout_s: Annotated[float, Meta(gt=0)] = 180  # For a boot, an attachment or a migration.


class OpenStackConfig(Strict, frozen=True):
    kind: Literal["openstack"]
    clouds_file: str  # A clouds.yaml with an administrator's credentials.
    cloud: str
    initial_release: str  # What the cloud runs when hitless first manages it.
    nodes: tuple[OpenStackNode, ...]
    migration_mib_per_s: Annotated[float, Meta(gt=0)] = 1100  # Until migrations have measured it.
    # A migration's duration without its copy, and the computes' option. They space the starts.
    migration_overhead_s: Annotated[float, Meta(gt=0)] = 30
    max_concurrent_live_migrations: Annotated[int, Meta(ge=1)] = 1
    # A migration that has copied this multiple of its server's memory is aborted.
    max_copy_ratio: Annotated[float, Meta(gt=1)] = 4
    # Servers whose probes are the evidence of a soak. No default fits a cloud's image, flavor and
    # network. Set it unless soaks are off (journal/design/openstack-services.md).
    canary: CanaryConfig | None = None
    # Computes that cannot reload are disabled and restarted to lift the pin, this many together.
    max_unpinning_hosts: Annotated[int, Meta(ge=1)] | None = None
    # The runtime API of every HAProxy, which delays actions while their nova-compute restarts.
    proxy_sockets: tuple[ProxySocket, ...] = ()
    nova_api_backend: str = "nova-api"
    # The sum of the timeouts of a host's switch. The holds of one that has no outcome expire by it.
    max_restart_s: Annotated[float, Meta(ge=0)] = 4140

    def get_unpin_limit(self) -> int:
        """The default is within every host limit, which the driver does not know."""
        return self.max_unpinning_hosts or 1
