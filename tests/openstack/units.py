"""The systemd units of each kind of node, as an operator would write them."""

from tests.deployment.machines import REPOSITORY
from tests.openstack.nodes import (
    COMPUTE_NODES,
    CONTROL_NODES,
    INSTALL_DIRECTORY,
    OLD_RELEASE,
    OVN_NODE,
    SYSTEM_PATH,
)
from tests.openstack.settings import API_PORTS, INFRA_ADDRESS, SOUTHBOUND

OLD_ENVIRONMENT = INSTALL_DIRECTORY / OLD_RELEASE
NEUTRON_FILES = ["/etc/neutron/neutron.conf", "/etc/neutron/plugins/ml2/ml2_conf.ini"]
NEUTRON_OPTIONS = " ".join(f"--config-file={path}" for path in NEUTRON_FILES)
POSTGRES_PROGRAMS = "/usr/lib/postgresql/15/bin"

_WSGI_MODULES = {
    "keystone": "keystone.wsgi.api",
    "placement-api": "placement.wsgi.api",
    "glance-api": "glance.wsgi.api",
    "cinder-api": "cinder.wsgi.api",
    "neutron-api": "neutron.wsgi.api",
    "nova-api": "nova.wsgi.osapi_compute",
}
_PROJECT_VARIABLES = {
    "neutron": [
        "OS_NEUTRON_CONFIG_DIR=/etc/neutron",
        f"OS_NEUTRON_CONFIG_FILES={';'.join(NEUTRON_FILES)}",
    ]
}


def build_units(node):
    """Return the sections of each of the node's units, by the unit's name."""
    if node.name in CONTROL_NODES:
        return _build_control_units(node)
    if node.name in COMPUTE_NODES:
        return _build_switch_units(node) | _build_compute_units()
    if node.name == OVN_NODE:
        return _build_ovn_units()
    return _build_switch_units(node) | _build_infra_units()


def _build_unit(command, after="", **options):
    return {
        "Unit": {"After": " ".join(f"{name}.service" for name in after.split())},
        "Service": {"ExecStart": f"/usr/bin/env {command}", "Restart": "on-failure", **options},
    }


def _build_component(name, command, user="root", variables=(), **options):
    """The environment files, once the node agent has written them, override `Environment`."""
    options["EnvironmentFile"] = [
        f"-/var/lib/hitless/units/{stem}.env" for stem in (name, "unpinned")
    ]
    options["Environment"] = [
        f'"HITLESS_RUN=env PATH={OLD_ENVIRONMENT}/bin:{SYSTEM_PATH}"',
        f"VIRTUAL_ENV={OLD_ENVIRONMENT}",
        *_PROJECT_VARIABLES.get(user, []),
        *variables,
    ]
    options = {"User": user, "KillMode": "mixed", "TimeoutStopSec": 600, "RestartSec": 1} | options
    return {name: _build_unit(f"$HITLESS_RUN {command}", **options)}


def _build_control_units(node):
    units = {}
    for name, module in _WSGI_MODULES.items():
        command = (
            "uwsgi --plugin python3 --ini /etc/uwsgi.ini --virtualenv ${VIRTUAL_ENV}"
            f" --module {module}:application --http-socket {node.address}:{API_PORTS[name]}"
        )
        variables = [f"OS_OSLO_MESSAGING_RABBIT__PROCESSNAME={name}"]
        if name == "nova-api":
            variables.append("OS_NOVA_DISABLE_EVENTLET_PATCHING=true")
        units |= _build_component(name, command, name.split("-")[0], variables)
    for name in ("cinder-scheduler", "cinder-volume", "cinder-backup"):
        units |= _build_component(name, name, "cinder")
    for name in ("nova-conductor", "nova-scheduler"):
        units |= _build_component(name, name, "nova")
    for name in ("neutron-periodic-workers", "neutron-ovn-maintenance-worker"):
        units |= _build_component(name, f"{name} {NEUTRON_OPTIONS}", "neutron")
    return units


def _build_compute_units():
    return {
        "keep-taps-up": _build_unit(f"run-on-platform {REPOSITORY}/deploy/openstack/keep-taps-up"),
        "virtlogd": _build_unit(
            "run-on-platform virtlogd",
            # libvirt cannot see that the QEMU behind the wrapper has changed.
            ExecStartPre="/bin/rm -rf /var/cache/libvirt/qemu/capabilities",
        ),
        **_build_component("libvirtd", "libvirtd --listen", after="virtlogd", KillMode="process"),
        **_build_component("ovn-controller", "ovn-controller --pidfile", after="ovs-vswitchd"),
        **_build_component("nova-compute", "nova-compute", "nova", after="libvirtd"),
    }


def _build_ovn_units():
    units = _build_component("ovn-northd", "ovn-northd --pidfile")
    for name, port in (("nb", 6641), ("sb", 6642)):
        prefix = f"/var/run/ovn/ovn{name}_db"
        units |= _build_component(
            f"ovn-{name}",
            f"ovsdb-server --remote=punix:{prefix}.sock --remote=ptcp:{port}"
            f" --unixctl={prefix}.ctl --pidfile={prefix}.pid /var/lib/ovn/ovn{name}_db.db",
        )
    return units


def _build_switch_units(node):
    database = "/var/lib/openvswitch/conf.db"
    files = f"{database} /usr/share/openvswitch/vswitch.ovsschema"
    tunnel_address = node.address.replace("10.1.", "10.2.")
    return {
        "ovsdb-server": _build_unit(
            f"run-on-platform ovsdb-server {database} --pidfile"
            " --remote=punix:/var/run/openvswitch/db.sock --remote=ptcp:6640:127.0.0.1",
            ExecStartPre="/usr/local/bin/run-on-platform sh -c"
            f' "ovsdb-tool create {files} || ovsdb-tool convert {files}"',
        ),
        "ovs-vswitchd": _build_unit(
            "run-on-platform ovs-vswitchd --pidfile --disable-system",
            after="ovsdb-server",
            ExecStartPost=f"/usr/local/bin/configure-chassis {tunnel_address} {SOUTHBOUND}",
            Nice=-10,  # As ovs-ctl sets it.
        ),
    }


def _build_infra_units():
    return {
        # The clients' chassis is not upgraded, so it runs the version that suits both databases.
        "ovn-controller": _build_unit("run-on-debian 13 ovn-controller", after="ovs-vswitchd"),
        "mariadb": _build_unit(
            f"mariadbd --bind-address={INFRA_ADDRESS} --skip-grant-tables --skip-networking=0"
            " --skip-name-resolve --max-connections=1000",
            User="mysql",
            RuntimeDirectory="mysqld",
        ),
        "rabbitmq": _build_unit(
            "/usr/lib/rabbitmq/bin/rabbitmq-server",
            User="rabbitmq",
            LogsDirectory="rabbitmq",
            Environment='"RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 2:2 +sbwt none"',
        ),
        "memcached": _build_unit(f"memcached -l {INFRA_ADDRESS}", User="memcache"),
        "haproxy": _build_unit("haproxy -db -f /etc/haproxy/haproxy.cfg"),
        "postgresql": _build_unit(
            f"{POSTGRES_PROGRAMS}/postgres -D /var/lib/postgresql/journal",
            User="postgres",
            RuntimeDirectory="postgresql",
        ),
        "ceph-mon": _build_unit("ceph-mon -f -i a", User="ceph"),
        "ceph-mgr": _build_unit("ceph-mgr -f -i a", User="ceph"),
        "ceph-osd": _build_unit("ceph-osd -f -i 0", User="ceph"),
    }
