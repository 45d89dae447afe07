"""Builds the components of a manifest, and the commands that run a project's programs."""

import importlib.resources
import json
import math
import posixpath
import shlex
from collections.abc import Callable

from hitless.protocol.manifest import Component, Requirements
from hitless_openstack.node import containers, ovn, proxy, tasks
from hitless_openstack.node.compute_reload import AUTOMATIC_PIN, PIN_VARIABLE, reload_compute
from hitless_openstack.release.projects import COMPONENT_TYPES, PROJECTS, ProjectName
from hitless_openstack.release.site import ComponentSettings, ProjectSettings, Site

TOOLS_DIRECTORY = "tools"
UNPINNED_VARIABLE = "HITLESS_UNPINNED"
_SYSTEM_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
_RPC_PING = (importlib.resources.files("hitless_openstack.node") / "rpc_ping.py.txt").read_text()
# A service with no interface is ready once one invocation of its unit has lasted for 5 s.
_STABLE_UNIT_SCRIPT = (
    'show() { systemctl show -p InvocationID -- "$0"; }; first=$(show); sleep 5;'
    ' systemctl is-active -- "$0" && [ "$first" = "$(show)" ]'
)
# Of stop_timeout_s. A pre-stop command names what it has waited for before the node agent kills it.
_WAIT_RATIO = 0.9
_READINESS_COMMANDS = {
    "libvirtd": "virsh -c qemu:///system version",
    "ovn-nb": "ovsdb-client -t 30 wait unix:/var/run/ovn/ovnnb_db.sock OVN_Northbound connected",
    "ovn-sb": "ovsdb-client -t 30 wait unix:/var/run/ovn/ovnsb_db.sock OVN_Southbound connected",
    "ovn-northd": "sh -c 'ovn-appctl -t ovn-northd sb-connection-status | grep -x connected'",
}


def build_tool_command(function: Callable[..., None], **arguments: object) -> tuple[str, ...]:
    """Return a command that calls `function` of `hitless_openstack.node` from the bundle."""
    path = f"{{bundle}}/{TOOLS_DIRECTORY}"
    return ("{python}", "-ISB", path, function.__name__, json.dumps(arguments))


class ComponentBuilder:
    def __init__(self, site: Site, release_name: str, *, has_backups: bool = False) -> None:
        self._has_backups = has_backups
        self._site = site
        self._release_name = release_name
        self._release = site.releases[release_name]

    def get_config_files(self, project: ProjectName) -> tuple[str, ...]:
        settings = self._site.projects.get(project, ProjectSettings())
        return settings.config_files or PROJECTS[project].config_files

    def get_settings(self, name: str) -> ComponentSettings:
        return self._site.components.get(name, ComponentSettings())

    def get_max_restart_s(self, name: str) -> float:
        """The pre-stop command and the stop each have `stop_timeout_s`."""
        settings = self.get_settings(name)
        return 2 * settings.stop_timeout_s + settings.start_timeout_s

    def get_unit(self, name: str) -> str:
        default = f"{name}.service"
        if self._release.projects[COMPONENT_TYPES[name][0]].image:
            default = f"kolla-{self._get_container(name)}-container.service"
        return self.get_settings(name).unit or default

    def get_backend(self, name: str) -> str:
        is_proxied = COMPONENT_TYPES[name][1].is_proxied
        return (self.get_settings(name).backend or name) if is_proxied else ""

    def build_prefix(self, project: ProjectName) -> tuple[str, ...]:
        installation = self._release.projects[project]
        path = ("env", f"PATH={installation.path}:{_SYSTEM_PATH}") if installation.path else ()
        return (*installation.prefix, *path)

    def build_user_prefix(self, project: ProjectName) -> tuple[str, ...]:
        """As root, a management command would leave log files that the service cannot open."""
        user = self._get_user(project)
        return (*(("runuser", "-u", user, "--") * (user != "root")), *self.build_prefix(project))

    def build_component(
        self, name: str, roles: tuple[str, ...], after: tuple[str, ...]
    ) -> Component:
        settings = self.get_settings(name)
        path = self._release.projects[COMPONENT_TYPES[name][0]].path
        has_prefix = bool(self._release.projects[COMPONENT_TYPES[name][0]].prefix)
        return Component(
            name,
            roles,
            "systemd",
            unit=self.get_unit(name),
            environment=self._build_environment(name),
            after=after,
            readiness_command=self._build_readiness_command(name),
            pre_stop_command=self._build_pre_stop_command(name),
            requires=Requirements(root=True, paths=(path,) if path and not has_prefix else ()),
            start_timeout_s=settings.start_timeout_s,
            stop_timeout_s=settings.stop_timeout_s,
        )

    def _get_user(self, project: ProjectName) -> str:
        has_own_user = PROJECTS[project].config_files and not self._release.projects[project].image
        settings = self._site.projects.get(project, ProjectSettings())
        return settings.user or (project if has_own_user else "root")

    def _get_container(self, name: str) -> str:
        return self.get_settings(name).container or name.replace("-", "_")

    def _build_environment(self, name: str) -> dict[str, str]:
        project = COMPONENT_TYPES[name][0]
        installation, options = self._release.projects[project], self._build_options(project)
        if COMPONENT_TYPES[name][1].topic:  # By default, it exits in mid-request after 60 s.
            timeout_s = math.ceil(self.get_settings(name).stop_timeout_s)
            options["OS_DEFAULT__GRACEFUL_SHUTDOWN_TIMEOUT"] = str(timeout_s)
        pin_prefix: tuple[str, ...] = ()
        if name == "nova-compute":
            migration_count = self._site.max_concurrent_live_migrations
            options["OS_DEFAULT__MAX_CONCURRENT_LIVE_MIGRATIONS"] = str(migration_count)
            # `auto` ignores a forced-down compute, which Nova refuses to enable while it is older.
            options[PIN_VARIABLE] = AUTOMATIC_PIN
        elif project == "nova" and (pin := self._release.compute_rpc_pin):
            script = (
                f'[ "${UNPINNED_VARIABLE}" = {self._release_name} ]'
                f' || export {PIN_VARIABLE}={pin}; exec "$@"'
            )
            pin_prefix = ("sh", "-c", script, "-")
        environment = {"HITLESS_RUN": shlex.join((*pin_prefix, *self.build_prefix(project)))}
        if installation.path:
            environment["VIRTUAL_ENV"] = posixpath.dirname(installation.path.rstrip("/"))
        if installation.image:
            image_name = self.get_settings(name).image or name
            command = build_tool_command(
                containers.replace_container,
                engine_socket=self._site.container_engine_socket,
                name=self._get_container(name),
                image=installation.image.replace("{component}", image_name),
                variables=list({**options, PIN_VARIABLE: None}),
            )
            environment["HITLESS_CREATE_CONTAINER"] = shlex.join((*pin_prefix, *command))
        return environment | options

    def _build_options(self, project: ProjectName) -> dict[str, str]:
        """Return variables that override the project's configuration files."""
        options = {}
        if project == "nova":
            # Nova 33 sleeps for all of it, 160 s by default. The cordon waits for tasks instead.
            options["OS_DEFAULT__MANAGER_SHUTDOWN_TIMEOUT"] = "2"
        if path := self._release.projects[project].path:
            # sudo resets PATH, so it would start the helper of one fixed release.
            files = (f"--config-file={item}" for item in self.get_config_files(project))
            sudo = ("sudo",) * (self._get_user(project) != "root")
            command = shlex.join((*sudo, posixpath.join(path, "privsep-helper"), *files))
            for section in PROJECTS[project].privsep_sections:
                options[f"OS_{section.upper()}__HELPER_COMMAND"] = command
        return options

    def build_reload_command(self) -> tuple[str, ...]:
        return build_tool_command(
            reload_compute,
            unit=self.get_unit("nova-compute"),
            readiness_command=self._build_readiness_command("nova-compute"),
        )

    def build_backup_hold(self, name: str) -> tasks.BackupHold | None:
        if not (self._has_backups and name in ("cinder-scheduler", "cinder-backup")):
            return None
        return tasks.BackupHold(
            sockets=self._site.proxy_sockets,
            backend=self.get_backend("cinder-api"),
            owner=f"{{node}}/{name}",
            duration_s=self.get_max_restart_s(name),
        )

    def _build_pre_stop_command(self, name: str) -> tuple[str, ...]:
        site, timeout_s = self._site, self.get_settings(name).stop_timeout_s * _WAIT_RATIO
        files = self.get_config_files(COMPONENT_TYPES[name][0])
        if backend := self.get_backend(name):
            replica = {"sockets": site.proxy_sockets, "backend": backend, "server": "{node}"}
            if name == "glance-api":
                return build_tool_command(
                    tasks.drain_image_api, **replica, config_files=files, timeout_s=timeout_s
                )
            return build_tool_command(proxy.drain_replica, **replica, timeout_s=timeout_s)
        wait = {"node": "{node}", "config_files": files, "timeout_s": timeout_s}
        if name == "cinder-volume":
            return build_tool_command(tasks.wait_for_volume_tasks, **wait)
        if hold := self.build_backup_hold(name):
            return build_tool_command(tasks.hold_backups, hold=hold, program=name, **wait)
        if name == "ovn-controller":
            return build_tool_command(
                ovn.stop_controller, unit=self.get_unit(name), flow_wait_s=site.ovn_flow_wait_s
            )
        return ()

    def _build_readiness_command(self, name: str) -> tuple[str, ...]:
        project, component = COMPONENT_TYPES[name]
        prefix, config_files = self.build_prefix(project), self.get_config_files(project)
        if component.is_proxied:
            return build_tool_command(
                proxy.enable_replica,
                sockets=self._site.proxy_sockets,
                backend=self.get_backend(name),
                server="{node}",
                scheme=self._site.backend_scheme,
                warm_up_path=component.warm_up_path,
                config_files=config_files,
                program=name,
            )
        if component.topic:
            timeout_s = str(self.get_settings(name).start_timeout_s / 4)
            arguments = (project, component.topic, "{node}", timeout_s, *config_files)
            ping = (*prefix, "python3", "-c", _RPC_PING, *arguments)
            if hold := self.build_backup_hold(name):
                return build_tool_command(tasks.release_backups, hold=hold, readiness_command=ping)
            return ping
        if name == "ovn-controller":
            return build_tool_command(ovn.wait_for_controller)
        if name in _READINESS_COMMANDS:
            return (*prefix, *shlex.split(_READINESS_COMMANDS[name]))
        return ("sh", "-c", _STABLE_UNIT_SCRIPT, self.get_unit(name))
