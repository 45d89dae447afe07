"""The site file: what a cloud's APIs cannot tell. deploy/openstack/site.toml is an example."""

from typing import Annotated, Literal

from msgspec import Meta

from hitless.protocol.configuration import Name, Strict
from hitless.protocol.manifest import Seconds
from hitless_openstack.config import CanaryConfig, ProxySocket
from hitless_openstack.release.projects import COMPONENT_TYPES, ProjectName


class NodeSettings(Strict, frozen=True):
    address: str = ""
    rack: str = ""
    pool: str = ""
    role: Name | None = None
    components: tuple[str, ...] | None = None


class ComponentSettings(Strict, frozen=True):
    unit: str = ""
    backend: str = ""
    container: str = ""
    image: str = ""  # Replaces {component} in its project's `image`.
    expected_duration_s: Seconds | None = None
    start_timeout_s: Seconds = 180
    stop_timeout_s: Seconds = 600  # Also limits the wait for uploads, imports and volume tasks.


class ProjectSettings(Strict, frozen=True):
    user: str = ""
    config_files: tuple[str, ...] = ()


class Installation(Strict, frozen=True):
    path: str = ""
    prefix: tuple[str, ...] = ()
    image: str = ""


class Platform(Strict, frozen=True):
    versions: dict[Literal["openvswitch", "qemu", "kernel"], str] = {}
    nodes: tuple[str, ...] = ()
    install: tuple[str, ...] = ()
    undo: tuple[str, ...] = ()
    reboot: tuple[str, ...] = ("systemctl", "reboot")  # Empty if `install` and `undo` restart.
    expected_duration_s: Seconds | None = None
    timeout_s: Seconds = 900  # Of each command. A host that has not returned by then is lost.

    def __post_init__(self) -> None:
        if self.nodes and not (self.install and self.undo and self.versions):
            raise ValueError("a platform with nodes needs versions, install and undo")


class Release(Strict, frozen=True):
    projects: dict[ProjectName, Installation]
    compute_rpc_pin: Annotated[str, Meta(pattern=r"^([0-9]+\.[0-9]+)?$")] = ""
    platform: Platform = Platform()
    # OVN requires this order for a span beyond its next LTS release. Off otherwise, since no host
    # then binds a port before its turn.
    ovn_central_first: bool = False
    # An old Cinder service cannot start once all of one kind report newer versions.
    cinder_versions_change: bool = False


class Site(Strict, frozen=True):
    clouds_file: str
    cloud: str
    proxy_sockets: Annotated[tuple[ProxySocket, ...], Meta(min_length=1)]
    releases: dict[Name, Release]  # Oldest first.
    agent_port: int = 7000
    backend_scheme: Literal["http", "https"] = "http"
    container_engine_socket: str = "/run/docker.sock"
    ovn_flow_wait_s: Seconds = 5  # For a new ovn-controller to compute its flows.
    cell_config_files: tuple[tuple[str, ...], ...] = ()  # Of each further Nova cell.
    canary: CanaryConfig | None = None
    max_unpinning_hosts: Annotated[int, Meta(ge=1)] | None = None
    # Replaces the computes' option, whose default of 1 leaves a link idle during Nova's overhead.
    max_concurrent_live_migrations: Annotated[int, Meta(ge=1)] = 4
    nodes: dict[str, NodeSettings] = {}
    components: dict[str, ComponentSettings] = {}
    projects: dict[ProjectName, ProjectSettings] = {}

    def __post_init__(self) -> None:
        names = {name for node in self.nodes.values() for name in node.components or ()}
        if unknown := sorted((names | self.components.keys()) - COMPONENT_TYPES.keys()):
            raise ValueError(f"the components {unknown} are not among {list(COMPONENT_TYPES)}")
