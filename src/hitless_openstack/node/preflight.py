"""Names each setting of this node that would turn an upgrade into an outage."""

import functools
import math
import re
import urllib.parse
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypedDict

from hitless_openstack.node import holds, proxy
from hitless_openstack.node.options import Options, is_enabled, load_options
from hitless_openstack.node.ovn import get_external_id, get_switch_column, list_userspace_bridges
from hitless_openstack.node.platform import Prefixes
from hitless_openstack.node.programs import CommandError, run_program

RELEASE_PORTS_HOOK = "/etc/libvirt/hooks/qemu.d/release-ports"  # From deploy/openstack.
TAP_REPAIR_UNIT = "keep-taps-up.service"  # From deploy/openstack.
NO_REPLICA_PROBLEM = "has no other server that is UP"
_MIN_STATISTICS_INTERVAL_MS = 86400000
_MAX_DOWNTIME_MS = 500  # G7, and the default of Nova.
# A project's script, an API under mod_wsgi, or one under uWSGI or gunicorn.
_PROGRAM_PATTERN = re.compile(
    r"(?:\S*python[\d.]* +(?:-\S+ +)*)?(?:\S*/)?([a-z]+)-(?!manage|db-manage|status|rootwrap|ssh)"
    r"(?![\w-]*exporter)[\w-]+(?![\w./-])|\(wsgi:([a-z]+)|.*[ =]([a-z]+)\.wsgi\b"
)
_CELL0_ID = "00000000-0000-0000-0000-000000000000"
_TIME_UNITS_S = {"us": 1e-6, "ms": 1e-3, "s": 1, "min": 60, "h": 3600, "d": 86400}
_TIME_UNITS_S |= {"w": 604800, "month": 2629800, "y": 31557600}


class ComponentFacts(TypedDict):
    project: str
    unit: str
    backend: str  # Empty without a proxy.
    holds_backups: bool
    is_rpc_server: bool
    has_warm_up: bool
    stop_timeout_s: float
    config_files: Sequence[str]


class NodeFacts(TypedDict):
    """What the manifest assumes about a node."""

    node: str
    unit_directory: str  # Of the environment files.
    components: Mapping[str, ComponentFacts]
    prefixes: Prefixes
    proxy_sockets: Sequence[str]
    cell_config_files: Sequence[Sequence[str]]
    is_ovn_central_first: bool


def check_node(facts: NodeFacts) -> None:
    checks: list[Callable[[], Iterator[str]]] = [
        functools.partial(check, facts, name, component)
        for name, component in facts["components"].items()
        for check in (_check_unit, _check_proxies, _check_options)
    ]
    for node_check in (
        _check_other_units,
        _check_cells,
        _check_ssh,
        _check_ovn_pin,
        _check_datapath,
    ):
        checks.append(functools.partial(node_check, facts))
    problems: list[str] = []
    for run_check in checks:
        try:
            problems += run_check()
        except CommandError as error:
            problems.append(str(error))
    if problems:
        raise CommandError("\n".join(dict.fromkeys(problems)))


def _check_unit(facts: NodeFacts, name: str, component: ComponentFacts) -> Iterator[str]:
    unit = component["unit"]
    names = "LoadState,EnvironmentFiles,ExecStart,ExecStartPre,Restart,KillMode,TimeoutStopUSec"
    properties = run_program("systemctl", "show", f"--property={names}", "--", unit)
    if "LoadState=loaded" not in properties:
        yield f"{unit} does not exist: set components.{name}.unit, or the node's components"
        return
    for stem in (name, "unpinned") if component["project"] == "nova" else (name,):
        if f"{facts['unit_directory']}/{stem}.env" not in properties:
            yield f"{unit} lacks EnvironmentFile=-{facts['unit_directory']}/{stem}.env"
    is_container = "$HITLESS_CREATE_CONTAINER" in properties
    if "$HITLESS_RUN" not in properties and not is_container:
        yield f"{unit} uses neither $HITLESS_RUN nor $HITLESS_CREATE_CONTAINER, so it stays old"
    if name == "libvirtd" and "KillMode=process" not in properties and not is_container:
        yield f"{unit} needs KillMode=process, or its restart can kill the guests"
    if name == "ovn-controller" and re.search("Restart=(always|on-success)", properties):
        yield f"{unit} needs Restart=on-failure, or a second stop deletes its flows"
    timeout_s = component["stop_timeout_s"]
    if component["is_rpc_server"] and _parse_stop_timeout_s(properties) < timeout_s:
        yield f"{unit} needs TimeoutStopSec={timeout_s:g}, or a stop kills the requests in progress"


def _parse_stop_timeout_s(properties: str) -> float:
    """systemctl prints a time span such as "3min 20s", or "infinity"."""
    span = properties.partition("TimeoutStopUSec=")[2].partition("\n")[0]
    if span == "infinity":
        return math.inf
    parts = re.findall(r"([\d.]+)([a-z]+)", span)
    return sum(float(count) * _TIME_UNITS_S[unit] for count, unit in parts)


def _check_proxies(facts: NodeFacts, name: str, component: ComponentFacts) -> Iterator[str]:
    backend, node = component["backend"], facts["node"]
    if component["holds_backups"]:
        for address in facts["proxy_sockets"]:
            holds.run_script_command(address, "show")
    for address in facts["proxy_sockets"] if backend else ():
        if proxy.send_command(address, "show cli level") != "admin":
            yield f"the HAProxy socket {address} needs `level admin`, or no replica can be drained"
            continue
        servers = proxy.list_servers(address, backend, node)
        # The preflight is repeated, also while the first switch drains a healthy replica.
        drained = [server for server, row in servers.items() if row["status"] == "DRAIN"]
        if not {*proxy.list_serving(servers), *drained} - {node}:
            yield f"the backend {backend} in {address} {NO_REPLICA_PROBLEM}"


def _check_options(facts: NodeFacts, name: str, component: ComponentFacts) -> Iterator[str]:
    options = load_options(component["config_files"], name)
    for problem in _list_option_problems(name, component, options):
        yield f"{component['project']} needs {problem}"


def _list_option_problems(name: str, component: ComponentFacts, options: Options) -> Iterator[str]:
    if component["is_rpc_server"]:
        if not is_enabled(options, "DEFAULT", "rpc_ping_enabled"):
            yield "[DEFAULT] rpc_ping_enabled = true, or no restart is seen to end"
        if not is_enabled(options, "oslo_messaging_rabbit", "use_queue_manager"):
            yield "[oslo_messaging_rabbit] use_queue_manager = true, or a stop drops requests"
    if component["has_warm_up"] and not options.get(("keystone_authtoken", "password")):
        yield "[keystone_authtoken] password, for the warm-up of a replica"
    if component["project"] == "nova" and options.get(("upgrade_levels", "compute")):
        yield "[upgrade_levels] compute unset, since the manifest sets and lifts the pin"
    if name == "nova-compute":
        if int(options.get(("libvirt", "live_migration_downtime")) or 0) > _MAX_DOWNTIME_MS:
            yield f"[libvirt] live_migration_downtime <= {_MAX_DOWNTIME_MS}, or pauses are longer"
        is_forced = options.get(("libvirt", "live_migration_timeout_action")) == "force_complete"
        if is_forced and not is_enabled(options, "libvirt", "live_migration_permit_post_copy"):
            yield "[libvirt] live_migration_timeout_action = abort, or a guest is paused for a copy"
    if name == "neutron-api" and ("ovn", "ovn_nb_connection") in options:
        if options.get(("ovn", "live_migration_activation_strategy"), "rarp"):
            yield "an empty [ovn] live_migration_activation_strategy, or migrations lose packets"
        worker_count = _count_workers(component["unit"])
        if int(options.get(("DEFAULT", "api_workers")) or 0) <= worker_count:
            yield (
                f"[DEFAULT] api_workers above its {worker_count} processes, or replicas cache the"
                " OVN hash ring and drop the port events of a stopped one"
            )


def _count_workers(unit: str) -> int:
    pid = run_program("systemctl", "show", "--property=MainPID", "--value", "--", unit)
    try:
        return max(len(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()), 1)
    except OSError:
        return 1


def _check_other_units(facts: NodeFacts) -> Iterator[str]:
    options = ("--type=service", "--state=running", "--plain", "--no-legend")
    managed = {component["unit"] for component in facts["components"].values()}
    projects = facts["prefixes"].keys() - {"libvirt"}
    units = set()
    # A container's processes are outside its unit, so only the unit's name shows its project.
    for line in run_program("systemctl", "list-units", *options).splitlines():
        unit = line.split()[0]
        project, name, *_ = re.split("[-_.@]", re.sub("^(kolla|openstack)-", "", unit))
        if project in projects and name != "ssh":
            units.add(unit)
    for line in run_program("ps", "-ww", "-e", "-o", "unit:256=", "-o", "args=").splitlines():
        unit, _, command = line.partition(" ")
        match = _PROGRAM_PATTERN.match(command.strip())
        # OVN's clients, such as ovn-nbctl, run in any unit.
        if match and unit.endswith(".service") and set(match.groups()) & (projects - {"ovn"}):
            units.add(unit)
    for unit in sorted(units - managed):
        yield f"{unit} is no component of this node, so it would stay on the old release"


def _check_cells(facts: NodeFacts) -> Iterator[str]:
    """`db sync` exits with 0 after upgrading only cell0 and the configuration's own database."""
    if (conductor := facts["components"].get("nova-conductor")) is None:
        return
    covered = {
        _get_database_name(load_options(paths, "nova-manage").get(("database", "connection"), ""))
        for paths in (conductor["config_files"], *facts["cell_config_files"])
    }
    files = (f"--config-file={path}" for path in conductor["config_files"])
    table = run_program(*facts["prefixes"]["nova"], "nova-manage", *files, "cell_v2", "list_cells")
    rows = [line.split("|") for line in table.splitlines() if line.startswith("|")]
    for _, name, cell_id, _, url, *_ in ([field.strip() for field in row] for row in rows[1:]):
        if cell_id != _CELL0_ID and _get_database_name(url) not in covered:
            yield (
                f"the database {_get_database_name(url)} of the cell {name} would keep its old"
                " schema: add its configuration to cell_config_files"
            )


def _get_database_name(url: str) -> str:
    parts = urllib.parse.urlsplit(f"//{url.rpartition('@')[2].rpartition('://')[2]}")
    return parts.netloc + parts.path


def _check_ssh(facts: NodeFacts) -> Iterator[str]:
    """Nova restores a server after an `ssh` that fails, but not after one that does not exist."""
    if "nova-compute" in facts["components"]:
        try:
            run_program(*facts["prefixes"]["nova"], "ssh", "-V")
        except CommandError:
            yield "nova-compute needs the program ssh, or a drain sets a stopped server to ERROR"


def _check_ovn_pin(facts: NodeFacts) -> Iterator[str]:
    if "ovn-controller" not in facts["components"]:
        return
    key = "ovn-match-northd-version"
    is_pinned = get_external_id(facts["prefixes"]["ovn"], key) == "true"
    if facts["is_ovn_central_first"] and not is_pinned:
        yield f"ovn_central_first needs external_ids:{key}=true, or new connections fail"
    elif is_pinned and not facts["is_ovn_central_first"]:
        yield f"external_ids:{key}=true would keep a new ovn-controller from binding ports"


def _check_datapath(facts: NodeFacts) -> Iterator[str]:
    """The userspace datapath has races with taps (journal/bugs/openstack-packet-loss.md)."""
    if "ovn-controller" not in facts["components"]:
        return
    prefix = facts["prefixes"]["ovn"]
    bridges = list_userspace_bridges(prefix)
    if not bridges or get_switch_column(prefix, "dpdk_initialized") == "true":
        return  # With DPDK, a guest's port is no tap.
    subject = f"the userspace datapath of {bridges[0]}"
    if get_switch_column(prefix, "other_config:flow-limit") != "0":
        yield f"{subject} needs other_config:flow-limit=0, or each new tap drops tunnel packets"
    interval = get_switch_column(prefix, "other_config:stats-update-interval")
    if not interval.isdecimal() or int(interval) < _MIN_STATISTICS_INTERVAL_MS:
        yield (
            f"{subject} needs other_config:stats-update-interval={_MIN_STATISTICS_INTERVAL_MS},"
            " or reading the statistics can stall forwarding"
        )
    if "libvirtd" in facts["components"]:
        try:
            run_program("systemctl", "is-active", TAP_REPAIR_UNIT)
        except CommandError:
            yield f"{subject} needs {TAP_REPAIR_UNIT}, or a migrated server can have no network"
        try:
            run_program(*facts["prefixes"]["libvirt"], "test", "-x", RELEASE_PORTS_HOOK)
        except CommandError:
            yield f"{subject} needs the executable {RELEASE_PORTS_HOOK}, or migrations lose packets"
