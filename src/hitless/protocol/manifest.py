"""The release manifest: all that the orchestrator and the node agent know about a release.

A command is an argument vector and never passes through a shell. `{bundle}` (the extracted bundle),
`{python}`, `{node}`, `{state_directory}` and the node's `variables` are substituted in it.
"""

import fnmatch
import graphlib
from typing import Annotated, Literal

from msgspec import Meta

from hitless.protocol.configuration import Name, Strict

Command = Annotated[tuple[str, ...], Meta(min_length=1)]
Seconds = Annotated[float, Meta(gt=0, le=86400)]
SwitchMethod = Literal["restart", "systemd", "socket_pass", "handoff"]
_VERSION_2_KEYS = ("cloud_format_version", "removed_components")


class Role(Strict, frozen=True):
    """A kind of node. Nodes of one role are switched one at a time, unless they run guests."""

    name: Name
    runs_guests: bool = False
    after: tuple[Name, ...] = ()  # Roles that are upgraded completely before this one starts.
    # Components that are each switched on all nodes, in this order, before any other component.
    switch_first: tuple[Name, ...] = ()

    def list_parts(self) -> list[str]:
        """Return the subjects of the role's steps, in the order of an upgrade."""
        return [*(f"{self.name}/{name}" for name in self.switch_first), self.name]


class Requirements(Strict, frozen=True):
    """What a node must have. Its node agent refuses to stage or first start a release without."""

    root: bool = False
    programs: tuple[str, ...] = ()
    paths: tuple[str, ...] = ()
    min_kernel: tuple[int, ...] = ()


class Component(Strict, frozen=True):
    name: Name
    roles: tuple[Name, ...]
    switch: SwitchMethod = "restart"
    command: tuple[str, ...] = ()  # Every method but systemd.
    unit: str = ""  # Only systemd.
    environment: dict[str, str] = {}
    after: tuple[Name, ...] = ()  # Components on the same node that are switched first.
    # Exits 0 once the service is ready. Without it the service speaks the supervision protocol.
    readiness_command: tuple[str, ...] = ()
    # Runs before the service is stopped, for example to take it out of a load balancer.
    pre_stop_command: tuple[str, ...] = ()
    requires: Requirements = Requirements()
    start_timeout_s: Seconds = 30
    stop_timeout_s: Seconds = 30
    watchdog_s: Seconds = 120  # A supervised process without a reply for this long is replaced.
    # Starts the successors that have the same launcher and environment together.
    launcher: tuple[str, ...] = ()


class SchemaStep(Strict, frozen=True):
    """Run by the driver: `file` is a path in the bundle, `command` runs on a node of `role`."""

    name: Name
    phase: Literal["expand", "migrate", "contract"]
    file: str = ""
    undo_file: str = ""
    command: tuple[str, ...] = ()
    role: str = ""
    timeout_s: Seconds = 3600


class NamedCommand(Strict, frozen=True):
    """Run on a node when the driver asks. With `restart`, the node's components then restart."""

    name: Name
    command: Command
    restart: bool = False
    timeout_s: Seconds = 600


class Feature(Strict, frozen=True):
    name: Name
    gate: Literal["activation", "contract"]


class Reboot(Strict, frozen=True):
    nodes: tuple[str, ...]  # Glob patterns of node names.
    install: Command
    reboot: Command
    verify: Command
    undo: Command  # Replaces `install` in a rollback.
    verify_undo: tuple[str, ...] = ()  # Replaces `verify` in a rollback.
    expected_duration_s: Seconds = 300
    timeout_s: Seconds = 900


class Manifest(Strict, frozen=True):
    format_version: Literal[1, 2]  # Of the manifest itself.
    release: Name
    roles: tuple[Role, ...]
    components: tuple[Component, ...]
    upgrades_from: tuple[Name, ...] = ()
    schema_steps: tuple[SchemaStep, ...] = ()
    commands: tuple[NamedCommand, ...] = ()
    features: tuple[Feature, ...] = ()
    reboot: Reboot | None = None
    # "contract", "role:NAME" or "role:NAME/COMPONENT": that step's last node cannot be undone.
    rollback_ends_at: str = "contract"
    # Of its messages, rows and state. A patch or a kernel-only release keeps its predecessor's.
    cloud_format_version: Annotated[int, Meta(ge=1, lt=1 << 31)] | None = None
    removed_components: tuple[Name, ...] = ()  # Of earlier releases; this one stops them.

    def __post_init__(self) -> None:
        for key in _VERSION_2_KEYS:
            if self.format_version == 1 and getattr(self, key):
                raise ValueError(f"{key} needs format_version = 2")
        _check_graph("role", [(role.name, role.after) for role in self.roles])
        _check_graph("component", [(item.name, item.after) for item in self.components])
        names = [step.name for step in self.schema_steps] + [item.name for item in self.commands]
        _check_graph("schema step or command", [(name, ()) for name in names])
        role_names = {role.name for role in self.roles}
        for component in self.components:
            _check_component(component, role_names)
        for step in self.schema_steps:
            if bool(step.file) == bool(step.command):
                raise ValueError(f"schema step {step.name} needs either file or command")
            if step.command and step.role not in role_names:
                raise ValueError(f"schema step {step.name} names the unknown role {step.role!r}")
        for role in self.roles:
            self._check_switch_first(role)
        parts = sorted(part for role in self.roles for part in role.list_parts())
        boundaries = ["contract", *(f"role:{part}" for part in parts)]
        if self.rollback_ends_at not in boundaries:
            raise ValueError(f"rollback_ends_at={self.rollback_ends_at!r} is not in {boundaries}")

    def get_cloud_format(self) -> str:
        """Without `cloud_format_version`, the release has formats of its own, under its name."""
        return str(self.cloud_format_version or self.release)

    def get_components(self, role: str) -> list[Component]:
        return [component for component in self.components if role in component.roles]

    def get_switch_first(self, role: str) -> tuple[str, ...]:
        return next((item.switch_first for item in self.roles if item.name == role), ())

    def requires_reboot(self, node: str) -> bool:
        patterns = self.reboot.nodes if self.reboot else ()
        return any(fnmatch.fnmatchcase(node, pattern) for pattern in patterns)

    def _check_switch_first(self, role: Role) -> None:
        prefix = f"switch_first of role {role.name}"
        if role.switch_first and self.format_version == 1:
            raise ValueError(f"{prefix} needs format_version = 2")
        if role.switch_first and role.runs_guests:
            raise ValueError(f"{prefix} cannot be combined with runs_guests")
        remaining = {item.name: item for item in self.get_components(role.name)}
        for name in role.switch_first:
            if (component := remaining.pop(name, None)) is None:
                raise ValueError(f"{prefix} repeats {name}, or the role has no such component")
            if later := sorted(remaining.keys() & component.after):
                raise ValueError(f"{prefix} puts {name} before {later}, against its `after`")


def _check_component(component: Component, role_names: set[str]) -> None:
    prefix = f"component {component.name} with switch={component.switch}"
    if unknown_roles := set(component.roles) - role_names:
        raise ValueError(f"{prefix} names unknown roles {sorted(unknown_roles)}")
    if component.switch == "systemd":
        if not (component.unit and component.readiness_command):
            raise ValueError(f"{prefix} needs unit and readiness_command")
    elif not component.command:
        raise ValueError(f"{prefix} needs command")
    elif component.switch != "restart" and component.readiness_command:
        raise ValueError(f"{prefix} reports its own readiness; remove readiness_command")


def _check_graph(kind: str, entries: list[tuple[str, tuple[str, ...]]]) -> None:
    graph: dict[str, tuple[str, ...]] = {}
    for name, dependencies in entries:
        if name in graph:
            raise ValueError(f"{kind} {name} is declared twice")
        graph[name] = dependencies
    for name, dependencies in entries:
        if unknown := set(dependencies) - graph.keys():
            raise ValueError(f"{kind} {name} comes after undeclared {sorted(unknown)}")
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        raise ValueError(f"{kind} dependencies form a cycle: {error.args[1]}") from None
