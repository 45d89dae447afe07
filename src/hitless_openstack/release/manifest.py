"""Builds the manifest of one OpenStack release."""

import collections
import fnmatch
import itertools
import math
from collections.abc import Collection, Iterator, Mapping

from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.manifest import Manifest, NamedCommand, Reboot, Role, SchemaStep, Service
from hitless_openstack.config import (
    COMPUTE_ROLE,
    RELOAD_COMMAND,
    RELOAD_GROUP_SIZE,
    UNPIN_COMMAND,
    OpenStackConfig,
    get_preflight_command,
)
from hitless_openstack.node import platform, preflight
from hitless_openstack.release.components import (
    UNPINNED_VARIABLE,
    ComponentBuilder,
    build_tool_command,
)
from hitless_openstack.release.projects import (
    COMPONENT_TYPES,
    CONDUCTOR_GROUP,
    PROJECTS,
    ComponentType,
    ProjectName,
    SchemaCommand,
)
from hitless_openstack.release.site import Site

_UNIT_DIRECTORY = "{state_directory}/units"
_UNPIN_SCRIPT = 'echo "$1" > "$0.new" && sync "$0.new" && mv "$0.new" "$0" && sync -f "$0"'
# `PROJECT-status upgrade check` exits with 1 after a warning, and so does Python after a crash.
_UPGRADE_CHECK_SCRIPT = (
    'output=$(LANGUAGE=en "$@"); code=$?; printf "%s\\n" "$output";'
    ' case $code$output in 1*"Result: Warning"*) [ $code = 1 ] ;; *) exit $code ;; esac'
)
# Of Nova's commands that reach only the cell database of their configuration.
_CELL_OPTIONS = {"sync": ["--local_cell"], "migrate": []}
_PLATFORM_START_TIMEOUT_S = 180
_REBOOT_S, _PLATFORM_RESTART_S = 300, 60  # Each includes `install`.
# The cordon and the checks of a host with 22 servers: alone, and its share of an unpin group's.
_HOST_CHECKS_S, _UNPIN_CHECKS_S = 5.5, 3.2
_RELOAD_S = 10  # Of one group of hosts.


class ManifestBuilder:
    """`roles` has the components of each role."""

    def __init__(self, site: Site, roles: Mapping[str, Collection[str]], release_name: str) -> None:
        self._site = site
        self._name = release_name
        self._release = site.releases[release_name]
        names = list(site.releases)
        self._previous_names = tuple(names[: names.index(release_name)][-1:])
        has_backups = any("cinder-backup" in components for components in roles.values())
        self._builder = ComponentBuilder(site, release_name, has_backups=has_backups)
        self._role_names = sorted(roles, key=lambda role: (role == COMPUTE_ROLE, role))
        self._component_roles = {
            name: found
            for name, (project, _) in COMPONENT_TYPES.items()
            if project in self._release.projects
            and (found := tuple(role for role in self._role_names if name in roles[role]))
        }
        self._groups = self._find_groups()
        self._schema_steps: list[SchemaStep] = []
        self._durations_s: dict[str, float] = {}

    def build_manifest(self, config: OpenStackConfig) -> Manifest:
        self._check_release()
        self._check_platform_nodes(config)
        projects = dict.fromkeys(COMPONENT_TYPES[name][0] for name in self._component_roles)
        services = tuple(self._build_service(project, projects) for project in projects)
        components = tuple(
            self._builder.build_component(
                name,
                roles,
                tuple(filter(self._component_roles.__contains__, COMPONENT_TYPES[name][1].after)),
            )
            for name, roles in self._component_roles.items()
        )
        return Manifest(
            2,
            self._name,
            tuple(Role(name, runs_guests=name == COMPUTE_ROLE) for name in self._role_names),
            components,
            self._previous_names,
            tuple(self._schema_steps),
            (*self._build_unpin_commands(), *map(self._build_preflight_command, self._role_names)),
            reboot=self._build_reboot(),
            services=services,
            component_groups={
                group: tuple(name for name in self._groups if self._groups[name] == group)
                for group in self._groups.values()
            },
            expected_durations_s=self._durations_s | {"activate": self._estimate_unpin_s(config)},
        )

    def _find_groups(self) -> dict[str, str]:
        """Return the group of each component that shares its step with another."""
        # The hosts follow the conductors, so no step can be both after and beside them.
        has_cinder_on_hosts = any(
            COMPONENT_TYPES[name][0] == "cinder"
            for name in self._list_pinned_components(COMPUTE_ROLE)
        )
        groups = {
            name: component.group
            for name, (project, component) in COMPONENT_TYPES.items()
            if component.group
            and name in self._component_roles
            # The hold would precede the last node of the whole group.
            and not (project == "cinder" and self._release.cinder_versions_change)
            and not (component.group == CONDUCTOR_GROUP and has_cinder_on_hosts)
        }
        sizes = collections.Counter(groups.values())
        return {name: group for name, group in groups.items() if sizes[group] > 1}

    def _list_pinned_components(self, role: str | None = None) -> list[str]:
        return [
            name
            for name, roles in self._component_roles.items()
            if PROJECTS[COMPONENT_TYPES[name][0]].is_pinned and role in (None, *roles)
        ]

    def _can_reload_hosts(self) -> bool:
        """A container's unit has no process of Nova to signal, and Cinder needs a restart."""
        is_alone = self._list_pinned_components(COMPUTE_ROLE) == ["nova-compute"]
        return is_alone and not self._release.projects["nova"].image

    def _estimate_unpin_s(self, config: OpenStackConfig) -> float:
        def get_restart_s(role: str) -> float:  # A node's components restart concurrently.
            return max(map(self._get_duration_s, self._list_pinned_components(role)), default=0)

        roles = [node.role for node in config.nodes]
        host_count = roles.count(COMPUTE_ROLE)
        others_s = sum(get_restart_s(role) for role in roles if role != COMPUTE_ROLE)
        if self._can_reload_hosts():
            group_count = 1 + math.ceil((host_count - 1) / RELOAD_GROUP_SIZE)
            return others_s + _HOST_CHECKS_S + group_count * _RELOAD_S
        group_count = math.ceil(host_count / config.get_unpin_limit())
        return others_s + group_count * get_restart_s(COMPUTE_ROLE) + host_count * _UNPIN_CHECKS_S

    def _check_release(self) -> None:
        release, prefix = self._release, f'releases."{self._name}"'
        for name in self._previous_names:
            previous = self._site.releases[name]
            if difference := sorted(release.projects.keys() ^ previous.projects.keys()):
                raise ConfigurationError(f"only one of {prefix} and {name} has {difference}")
            if "nova" in release.projects and not release.compute_rpc_pin:
                raise ConfigurationError(f"{prefix} needs compute_rpc_pin, the version of {name}")
            is_changed = release.platform.versions != previous.platform.versions
            if is_changed and not release.platform.nodes:
                raise ConfigurationError(
                    f"{prefix}.platform changes the versions of {name}, so it needs nodes to drain"
                )
            kernels = {item.platform.versions.get("kernel") for item in (release, previous)}
            if len(kernels - {None}) > 1 and not release.platform.reboot:
                raise ConfigurationError(
                    f"{prefix}.platform changes the kernel, so it needs reboot"
                )

    def _check_platform_nodes(self, config: OpenStackConfig) -> None:
        others = [node.name for node in config.nodes if node.role != COMPUTE_ROLE]
        for pattern in self._release.platform.nodes:
            if names := fnmatch.filter(others, pattern):
                raise ConfigurationError(
                    f"platform.nodes matches {names[0]}, which is no compute: nothing would move"
                    " its gateway ports, virtual address or databases away before its reboot"
                )

    def _get_duration_s(self, name: str) -> float:
        default_s = COMPONENT_TYPES[name][1].expected_duration_s
        return self._builder.get_settings(name).expected_duration_s or default_s

    def _get_step_name(self, name: str) -> str:
        return self._groups.get(name, name)

    def _list_role_steps(self, name: str) -> list[str]:
        return [
            f"role:{role}" if role == COMPUTE_ROLE else f"role:{role}/{self._get_step_name(name)}"
            for role in self._component_roles.get(name, ())
        ]

    def _build_service(self, project: ProjectName, projects: Collection[str]) -> Service:
        items = list(PROJECTS[project].steps)
        if project == "ovn" and self._release.ovn_central_first:
            items.sort(key=lambda item: item.name == "ovn-controller")
        steps = []
        for _, [item, *others] in itertools.groupby(items, lambda i: self._get_step_name(i.name)):
            if isinstance(item, ComponentType):
                steps += self._build_role_steps([member.name for member in (item, *others)])
                continue
            for step in self._build_schema_steps(project, item):
                steps.append(f"{step.phase}:{step.name}")
                self._schema_steps.append(step)
                self._durations_s[steps[-1]] = item.expected_duration_s
        after = tuple(name for name in PROJECTS[project].after if name in projects)
        boundary = self._find_boundary(project, steps)
        return Service(project, tuple(dict.fromkeys(steps)), after, boundary)

    def _build_role_steps(self, names: list[str]) -> list[str]:
        """All services list a group's roles in one order, or the steps could form a cycle."""
        steps = set()
        for name in names:
            for step in self._list_role_steps(name):
                steps.add(step)
                own_s, is_host = self._get_duration_s(name), "/" not in step
                other_s = self._durations_s.get(step, _HOST_CHECKS_S * is_host)
                # A group's components restart concurrently, and nova-compute after libvirtd.
                self._durations_s[step] = other_s + own_s if is_host else max(other_s, own_s)
        return sorted(steps, key=lambda step: ("/" not in step, step))

    def _find_boundary(self, project: ProjectName, steps: list[str]) -> str:
        # Such a service refuses to start if it is older than all others of its kind.
        checked = {"nova": "nova-conductor"}
        if self._release.cinder_versions_change:
            checked["cinder"] = "cinder-scheduler"
        if role_steps := self._list_role_steps(checked.get(project, "")):
            return role_steps[-1].replace("role:", "last_node:", 1)
        if PROJECTS[project].is_pinned:
            return "activate"
        # An older ovn-controller recreates the tunnels, which loses packets. An older libvirtd may
        # not read a running domain's state, and the southbound schema cannot be converted back.
        irreversible = {"expand:ovn_convert_sb"}
        if project in ("ovn", "libvirt"):
            irreversible.update(*map(self._list_role_steps, ("ovn-controller", "libvirtd")))
        found = (step for step in steps if step in irreversible or step.startswith("contract:"))
        return next(found, "commit_contract")

    def _build_schema_steps(
        self, project: ProjectName, item: SchemaCommand
    ) -> Iterator[SchemaStep]:
        names = [name for name in self._component_roles if COMPONENT_TYPES[name][0] == project]
        if not (roles := self._component_roles.get(item.component or names[0])):
            return
        program, *arguments = item.command.split()
        variants = {item.name: (self._builder.get_config_files(project), arguments)}
        if project == "nova" and item.name in _CELL_OPTIONS:
            for index, paths in enumerate(self._site.cell_config_files, 1):
                variants[f"{item.name}_cell_{index}"] = (
                    paths,
                    arguments + _CELL_OPTIONS[item.name],
                )
        prefix = self._builder.build_user_prefix(project)
        if item.allows_warnings:
            prefix = (*prefix, "sh", "-c", _UPGRADE_CHECK_SCRIPT, "-")
        for name, (paths, arguments) in variants.items():
            command = (*prefix, program, *(f"--config-file={path}" for path in paths), *arguments)
            yield SchemaStep(f"{project}_{name}", item.phase, command=command, role=roles[0])

    def _build_unpin_commands(self) -> Iterator[NamedCommand]:
        arguments = (f"{_UNIT_DIRECTORY}/unpinned.env", f"{UNPINNED_VARIABLE}={self._name}")
        pinned = tuple(self._list_pinned_components())
        yield NamedCommand(UNPIN_COMMAND, ("sh", "-c", _UNPIN_SCRIPT, *arguments), pinned)
        if self._can_reload_hosts():
            yield NamedCommand(RELOAD_COMMAND, self._builder.build_reload_command())

    def _build_preflight_command(self, role: str) -> NamedCommand:
        builder, site = self._builder, self._site
        components = {
            name: preflight.ComponentFacts(
                project=project,
                unit=builder.get_unit(name),
                backend=builder.get_backend(name),
                holds_backups=builder.build_backup_hold(name) is not None,
                is_rpc_server=bool(component.topic),
                has_warm_up=bool(component.warm_up_path),
                stop_timeout_s=builder.get_settings(name).stop_timeout_s,
                config_files=builder.get_config_files(project),
            )
            for name, (project, component) in COMPONENT_TYPES.items()
            if role in self._component_roles.get(name, ())
        }
        facts = preflight.NodeFacts(
            node="{node}",
            unit_directory=_UNIT_DIRECTORY,
            components=components,
            prefixes={name: builder.build_user_prefix(name) for name in self._release.projects},
            proxy_sockets=site.proxy_sockets,
            cell_config_files=site.cell_config_files,
            is_ovn_central_first=self._release.ovn_central_first,
        )
        command = build_tool_command(preflight.check_node, facts=facts)
        return NamedCommand(get_preflight_command(role), command)

    def _build_reboot(self) -> Reboot | None:
        settings = self._release.platform
        if not (settings.nodes and self._previous_names):
            return None
        verify, verify_undo = map(self._build_verify_command, (self._name, *self._previous_names))
        return Reboot(
            settings.nodes,
            settings.install,
            settings.reboot,
            verify,
            settings.undo,
            verify_undo,
            settings.expected_duration_s or (_REBOOT_S if settings.reboot else _PLATFORM_RESTART_S),
            settings.timeout_s,
        )

    def _build_verify_command(self, release_name: str) -> tuple[str, ...]:
        release = self._site.releases[release_name]
        builder = ComponentBuilder(self._site, release_name)
        return build_tool_command(
            platform.verify_platform,
            versions=release.platform.versions,
            prefixes={name: builder.build_prefix(name) for name in release.projects},
            timeout_s=_PLATFORM_START_TIMEOUT_S,
        )
