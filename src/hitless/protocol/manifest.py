"""The release manifest: all that the orchestrator and the node agent know about a release.

A command is an argument vector and never passes through a shell. `{bundle}` (the extracted bundle),
`{python}`, `{node}`, `{state_directory}` and the node's `variables` are substituted in it.
"""

import fnmatch
import functools
import graphlib
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType

from hitless.protocol.configuration import Name, Strict

Command = Annotated[tuple[str, ...], Meta(min_length=1)]
Seconds = Annotated[float, Meta(gt=0, le=86400)]
SwitchMethod = Literal["restart", "systemd", "command", "socket_pass", "handoff"]
_VERSION_2_KEYS = (
    "cloud_format_version",
    "removed_components",
    "services",
    "component_groups",
    "expected_durations_s",
)
_CLOUD_STEPS = ("activate", "commit_contract")


class Role(Strict, frozen=True):
    """A kind of node. Nodes of one role are switched one at a time, unless they run guests."""

    name: Name
    runs_guests: bool = False
    after: tuple[Name, ...] = ()  # Roles that are upgraded completely before this one starts.
    # Its nodes in maintenance are all in one rack. Unset, since hitless 0.2.1 refuses the key.
    one_rack_at_a_time: bool | UnsetType = UNSET


class Service(Strict, frozen=True):
    """Orders steps across nodes. Services may share a step.

    A step is "PHASE:SCHEMA_STEP", "role:ROLE/NAME" for one component or component group on all
    nodes of a role, or "role:ROLE" for the role's remaining components and its reboots.
    """

    name: Name
    steps: Annotated[tuple[str, ...], Meta(min_length=1)]
    after: tuple[Name, ...] = ()  # Services whose steps come first, except their contract steps.
    # One of `steps`, "last_node:PART" for the last node of "role:PART", or a step of the cloud.
    first_irreversible_step: str = "commit_contract"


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
    """Run on a node when the driver asks."""

    name: Name
    command: Command
    restart: bool | tuple[Name, ...] = False  # Afterwards: all components, or these.
    timeout_s: Seconds = 600


class Feature(Strict, frozen=True):
    name: Name
    gate: Literal["activation", "contract"]


class Reboot(Strict, frozen=True):
    nodes: tuple[str, ...]  # Glob patterns of node names.
    install: Command
    reboot: tuple[str, ...]  # Empty if `install` and `undo` restart what they replace.
    verify: Command
    undo: Command  # Replaces `install` in a rollback.
    verify_undo: tuple[str, ...] = ()  # Replaces `verify` in a rollback.
    expected_duration_s: Seconds = 300
    timeout_s: Seconds = 900


class Manifest(Strict, frozen=True):
    format_version: Literal[1, 2, 3]  # Of the manifest itself.
    release: Name
    roles: tuple[Role, ...]
    components: tuple[Component, ...]
    upgrades_from: tuple[Name, ...] = ()
    schema_steps: tuple[SchemaStep, ...] = ()
    commands: tuple[NamedCommand, ...] = ()
    features: tuple[Feature, ...] = ()
    reboot: Reboot | None = None
    # "contract", or "role:NAME" if the switch of that role's last node cannot be undone.
    rollback_ends_at: str = "contract"
    # Of its messages, rows and state. A patch or a kernel-only release keeps its predecessor's.
    cloud_format_version: Annotated[int, Meta(ge=1, lt=1 << 31)] | None = None
    removed_components: tuple[Name, ...] = ()  # Of earlier releases; this one stops them.
    services: tuple[Service, ...] = ()
    # Components that share one step of `services`, and so one maintenance and one soak.
    component_groups: dict[Name, tuple[Name, ...]] = {}
    # For the forecast, by the name of a step. That of a role's step is for one node.
    expected_durations_s: dict[str, Seconds] = {}

    def __post_init__(self) -> None:
        for key in _VERSION_2_KEYS:
            if self.format_version == 1 and getattr(self, key):
                raise ValueError(f"{key} needs format_version = 2")
        if self.format_version == 1 and self.reboot and not self.reboot.reboot:
            raise ValueError("an empty reboot.reboot needs format_version = 2")
        if self.format_version < 3:
            if any(role.one_rack_at_a_time is not UNSET for role in self.roles):
                raise ValueError("one_rack_at_a_time needs format_version = 3")
            if any(component.switch == "command" for component in self.components):
                raise ValueError('switch = "command" needs format_version = 3')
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
        boundaries = ["contract", *(f"role:{name}" for name in sorted(role_names))]
        if self.rollback_ends_at not in boundaries:
            raise ValueError(f"rollback_ends_at={self.rollback_ends_at!r} is not in {boundaries}")
        self._check_component_groups()
        if self.services:
            self._check_services()
        if unknown := self.expected_durations_s.keys() - {*self._list_steps(), *_CLOUD_STEPS}:
            raise ValueError(f"expected_durations_s names the unknown steps {sorted(unknown)}")

    def get_cloud_format(self) -> str:
        """Without `cloud_format_version`, the release has formats of its own, under its name."""
        return str(self.cloud_format_version or self.release)

    def is_patch_of(self, running: "Manifest") -> bool:
        """Whether the cloud has this release's format already, so that no schema step is due."""
        if self.get_cloud_format() != running.get_cloud_format():
            return False
        if self.cloud_format_version and running.cloud_format_version:
            return True
        # A name can equal a version by chance. Only the built-in cloud's first bundles mean that,
        # and a patch of one repeats its files.
        known_names = {step.name for step in running.schema_steps if step.file}
        return all(step.file and step.name in known_names for step in self.schema_steps)

    def get_components(self, role: str) -> list[Component]:
        return [component for component in self.components if role in component.roles]

    def build_component_parts(self, role: str) -> dict[str, str]:
        """Return, for each component of `role`, the subject of the step that switches it."""
        steps = {step for service in self.services for step in service.steps}
        groups = {name: group for group, names in self.component_groups.items() for name in names}
        parts = {c.name: f"{role}/{groups.get(c.name, c.name)}" for c in self.get_components(role)}
        return {name: part if f"role:{part}" in steps else role for name, part in parts.items()}

    def list_separate_components(self, role: str) -> tuple[str, ...]:
        """Return the components of `role` that are switched before the step "role:ROLE"."""
        parts = self.build_component_parts(role)
        return tuple(name for name, part in parts.items() if part != role)

    def list_parts(self, role: str) -> list[str]:
        """Return the subjects of the steps of `role`."""
        parts = dict.fromkeys(self.build_component_parts(role).values())
        return [*(part for part in parts if part != role), role]

    def build_service_graph(self) -> dict[str, set[str]]:
        """Return the steps before activation, as `services` lists them, with their dependencies."""
        chains = {
            service.name: [step for step in service.steps if not step.startswith("contract:")]
            for service in self.services
        }
        graph: dict[str, set[str]] = {step: set() for chain in chains.values() for step in chain}
        for service in self.services:
            earlier = {step for name in service.after for step in chains[name]}
            for step in chains[service.name]:
                graph[step] |= earlier
                earlier = {step}
        for role in self.roles:
            last = f"role:{role.name}"
            components = self.get_components(role.name)
            steps = {n: f"role:{part}" for n, part in self.build_component_parts(role.name).items()}
            for step in (*steps.values(), last):
                graph.setdefault(step, set()).update(f"role:{name}" for name in role.after)
            graph[last] |= set(steps.values()) - {last}
            for component in components:
                step = steps[component.name]
                graph[step] |= {steps[name] for name in component.after if name in steps} - {step}
        return graph

    def requires_reboot(self, node: str) -> bool:
        if self.reboot is None:
            return False
        names, globs = _split_patterns(self.reboot.nodes)
        return node in names or any(fnmatch.fnmatchcase(node, pattern) for pattern in globs)

    def _list_steps(self) -> list[str]:
        return [
            *(f"{step.phase}:{step.name}" for step in self.schema_steps),
            *(f"role:{part}" for role in self.roles for part in self.list_parts(role.name)),
        ]

    def _check_component_groups(self) -> None:
        component_names = {component.name for component in self.components}
        grouped_names: set[str] = set()
        for group, names in self.component_groups.items():
            prefix = f"component_groups.{group}"
            if group in component_names:
                raise ValueError(f"{prefix} has the name of a component")
            if unknown := sorted(set(names) - component_names):
                raise ValueError(f"{prefix} names the unknown components {unknown}")
            if repeated := sorted(grouped_names.intersection(names)):
                raise ValueError(f"{prefix} names {repeated}, which are in another group")
            grouped_names.update(names)

    def _check_services(self) -> None:
        if self.rollback_ends_at != "contract":
            raise ValueError("with services, first_irreversible_step replaces rollback_ends_at")
        _check_graph("service", [(service.name, service.after) for service in self.services])
        for service in self.services:
            _check_service(service, self._list_steps())
        listed = {step for service in self.services for step in service.steps}
        for step in self.schema_steps:
            if f"{step.phase}:{step.name}" not in listed:
                raise ValueError(f"no service lists the step {step.phase}:{step.name}")
        for role in self.roles:
            if role.runs_guests and (parts := self.list_parts(role.name)[:-1]):
                raise ValueError(f"role:{parts[0]} cannot be combined with runs_guests")
        graph = self.build_service_graph()
        _check_graph("step", [(step, tuple(sorted(after))) for step, after in graph.items()])


def _check_service(service: Service, known_steps: list[str]) -> None:
    if unknown := sorted(set(service.steps).difference(known_steps)):
        raise ValueError(f"service {service.name} names the unknown steps {unknown}")
    if list(service.steps) != sorted(service.steps, key=lambda step: step.startswith("contract:")):
        raise ValueError(f"service {service.name} must list its contract steps last")
    parts = (step.removeprefix("role:") for step in service.steps if step.startswith("role:"))
    boundaries = [*service.steps, *(f"last_node:{part}" for part in parts), *_CLOUD_STEPS]
    if service.first_irreversible_step not in boundaries:
        raise ValueError(
            f"first_irreversible_step={service.first_irreversible_step!r} of service"
            f" {service.name} is not in {boundaries}"
        )


def _check_component(component: Component, role_names: set[str]) -> None:
    prefix = f"component {component.name} with switch={component.switch}"
    if unknown_roles := set(component.roles) - role_names:
        raise ValueError(f"{prefix} names unknown roles {sorted(unknown_roles)}")
    if component.switch == "systemd":
        if not (component.unit and component.readiness_command):
            raise ValueError(f"{prefix} needs unit and readiness_command")
    elif not component.command:
        raise ValueError(f"{prefix} needs command")
    elif component.switch == "command":
        if not component.readiness_command or component.pre_stop_command:
            raise ValueError(f"{prefix} needs readiness_command, and has no pre_stop_command")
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


@functools.lru_cache(maxsize=16)
def _split_patterns(patterns: tuple[str, ...]) -> tuple[frozenset[str], list[str]]:
    """Return the plain names and the globs, since a manifest may list thousands of names."""
    globs = [pattern for pattern in patterns if not set("*?[").isdisjoint(pattern)]
    return frozenset(patterns).difference(globs), globs
