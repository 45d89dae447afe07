"""The configuration files of OpenStack and of its backing services."""

from tests.openstack.nodes import ADDRESSES, CONTROL_NODES, INFRA_NODE, OVN_NODE

INFRA_ADDRESS = ADDRESSES[INFRA_NODE]
NORTHBOUND, SOUTHBOUND = (f"tcp:{ADDRESSES[OVN_NODE]}:{port}" for port in (6641, 6642))
PROJECTS = ["keystone", "placement", "glance", "cinder", "neutron", "nova"]
API_PORTS = {
    "keystone": 5000,
    "placement-api": 8778,
    "glance-api": 9292,
    "cinder-api": 8776,
    "neutron-api": 9696,
    "nova-api": 8774,
}
ENDPOINTS = {
    service_type: f"http://{INFRA_ADDRESS}:{API_PORTS[component]}{path}"
    for service_type, component, path in [
        ("identity", "keystone", "/v3"),
        ("placement", "placement-api", ""),
        ("image", "glance-api", ""),
        ("block-storage", "cinder-api", "/v3"),
        ("network", "neutron-api", ""),
        ("compute", "nova-api", "/v2.1"),
    ]
}
CREDENTIALS = {
    "auth_url": ENDPOINTS["identity"],
    "username": "admin",
    "password": "lab",
    "project_name": "admin",
    "user_domain_name": "Default",
    "project_domain_name": "Default",
}
CEPH_ID = "5d0c1c0e-6a53-4f0b-9d57-0c3f6b1e7a11"
CEPH = {
    "global": {
        "fsid": CEPH_ID,
        "mon_host": INFRA_ADDRESS,
        "keyring": "/etc/ceph/keyring",
        "osd_pool_default_size": 1,
        "osd_pool_default_pg_autoscale_mode": "off",
        "bluestore_block_size": 100 << 30,
        "mgr_initial_modules": "",
        "paxos_propose_interval": 0.1,
        "log_to_file": False,
        "mon_cluster_log_to_file": False,
    }
}
UWSGI = {
    "uwsgi": {
        **dict.fromkeys(("master", "lazy-apps", "need-app", "die-on-term"), "true"),
        "threads": 8,
        "buffer-size": 65535,
        "worker-reload-mercy": 2,
        "add-header": "Connection: close",
        "start-time": "%t",  # Neutron's workers derive their OVN hash ring IDs from it.
    }
}
QEMU = """
security_driver = "none"
cgroup_controllers = []
namespaces = []
remember_owner = 0
dynamic_ownership = 0
user = "root"
group = "root"
"""

_AUTHENTICATION = {"auth_type": "password", "region_name": "RegionOne", **CREDENTIALS}


def format_ini(sections):
    """A list repeats its key."""
    lines = []
    for name, options in sections.items():
        lines.append(f"[{name}]")
        for key, value in options.items():
            lines += [f"{key}={item}" for item in (value if isinstance(value, list) else [value])]
    return "\n".join([*lines, ""])


def format_haproxy():
    lines = ["global", "nbthread 1", "maxconn 1000", "user haproxy"]
    lines += ["lua-load /etc/haproxy/hold-requests.lua"]
    lines += [f"stats socket {INFRA_ADDRESS}:9999 level admin"]
    lines += ["defaults", "mode http", "retries 0", "option http-server-close"]
    lines += ["timeout connect 5s", "timeout client 1h", "timeout server 120s"]
    for component, port in API_PORTS.items():
        lines += [f"listen {component}", f"bind {INFRA_ADDRESS}:{port}"]
        if component in ("cinder-api", "nova-api", "placement-api"):
            lines += ["http-request lua.hitless_hold if !METH_GET"]
        lines += [f"server {name} {ADDRESSES[name]}:{port} check" for name in CONTROL_NODES]
    return "\n".join([*lines, ""])


def build_project_files(project, node_name):
    """Return the sections of each configuration file, by its path under /etc/PROJECT."""
    sections = {
        "DEFAULT": {"host": node_name, "state_path": f"/var/lib/{project}"},
        "oslo_concurrency": {"lock_path": f"/var/lib/{project}"},
        "keystone_authtoken": {
            **_AUTHENTICATION,
            "memcached_servers": f"{INFRA_ADDRESS}:11211",
            "service_token_roles_required": True,
        },
    }
    if node_name in CONTROL_NODES:
        sections["database"] = _build_database(project)
    if project in ("cinder", "neutron", "nova"):
        sections["DEFAULT"]["transport_url"] = f"rabbit://guest:guest@{INFRA_ADDRESS}/"
    if project in ("cinder", "nova"):
        sections["DEFAULT"] |= {"rpc_ping_enabled": True, "my_ip": ADDRESSES[node_name]}
        sections["oslo_messaging_rabbit"] = {"use_queue_manager": True}
        sections["service_user"] = {"send_service_user_token": True, **_AUTHENTICATION}
    for name, options in _BUILDERS[project](node_name).items():
        sections[name] = sections.get(name, {}) | options
    files = {"glance-api.conf" if project == "glance" else f"{project}.conf": sections}
    if project == "neutron":
        files["plugins/ml2/ml2_conf.ini"] = _ML2
    return files


def _build_database(name):
    return {"connection": f"mysql+pymysql://root@{INFRA_ADDRESS}/{name}"}


def _build_keystone(node_name):
    repository = {"key_repository": "/etc/keystone/keys"}
    return {
        **dict.fromkeys(("fernet_tokens", "fernet_receipts", "credential"), repository),
        "identity": {"password_hash_rounds": 4},
        "token": {"expiration": 86400},
    }


def _build_placement(node_name):
    return {"placement_database": _build_database("placement")}


def _build_glance(node_name):
    return {
        "DEFAULT": {"enabled_backends": "ceph:rbd", "show_image_direct_url": True},
        "glance_store": {"default_backend": "ceph"},
        "ceph": {
            "rbd_store_pool": "images",
            "rbd_store_user": "admin",
            "rbd_store_ceph_conf": "/etc/ceph/ceph.conf",
        },
        "paste_deploy": {"flavor": "keystone"},
    }


def _build_cinder(node_name):
    return {
        "DEFAULT": {
            "enabled_backends": "ceph",
            "cluster": "lab",
            "quota_volumes": -1,
            "backup_driver": "cinder.backup.drivers.ceph.CephBackupDriver",
            "backup_ceph_user": "admin",
        },
        "coordination": {"backend_url": f"mysql://root@{INFRA_ADDRESS}/cinder"},
        "nova": _AUTHENTICATION,
        "ceph": {
            "volume_driver": "cinder.volume.drivers.rbd.RBDDriver",
            "rbd_pool": "volumes",
            "rbd_user": "admin",
            "rbd_ceph_conf": "/etc/ceph/ceph.conf",
            "rbd_secret_uuid": CEPH_ID,
        },
    }


def _build_neutron(node_name):
    return {
        "DEFAULT": {
            "core_plugin": "ml2",
            "service_plugins": "ovn-router",
            # Above the real count, so that no replica caches the OVN hash ring.
            "api_workers": 8,
            "rpc_workers": 0,
        },
        "nova": _AUTHENTICATION,
        "placement": _AUTHENTICATION,
    }


def _build_nova(node_name):
    sections = {
        "DEFAULT": {
            "compute_driver": "libvirt.LibvirtDriver",
            "periodic_fuzzy_delay": 1,  # The default delays host discovery by up to 60 s.
            "report_interval": 3,
            "service_down_time": 40,
        },
        **dict.fromkeys(("placement", "neutron"), _AUTHENTICATION),
        "cinder": {"catalog_info": "block-storage::publicURL", **_AUTHENTICATION},
        "conductor": {"workers": 1},
        "scheduler": {"workers": 1, "discover_hosts_in_cells_interval": 2},
        "quota": {"driver": "nova.quota.NoopQuotaDriver"},
        "vnc": {"enabled": False},
        "libvirt": {
            "virt_type": "qemu",
            "cpu_mode": "none",
            "hw_machine_type": "x86_64=pc-i440fx-7.2",
            "live_migration_scheme": "tcp",
            "images_type": "rbd",
            "images_rbd_pool": "vms",
            "rbd_user": "admin",
            "rbd_secret_uuid": CEPH_ID,
            "images_rbd_ceph_conf": "/etc/ceph/ceph.conf",
        },
    }
    if node_name in CONTROL_NODES:
        sections["api_database"] = _build_database("nova_api")
    return sections


_ML2 = {
    "ml2": {
        "mechanism_drivers": "ovn",
        "type_drivers": "geneve",
        "tenant_network_types": "geneve",
        "extension_drivers": "port_security",
    },
    "ml2_type_geneve": {"vni_ranges": "1:1000", "max_header_size": 38},
    "ovn": {
        "ovn_nb_connection": NORTHBOUND,
        "ovn_sb_connection": SOUTHBOUND,
        "live_migration_activation_strategy": "",
    },
}
_BUILDERS = {
    "keystone": _build_keystone,
    "placement": _build_placement,
    "glance": _build_glance,
    "cinder": _build_cinder,
    "neutron": _build_neutron,
    "nova": _build_nova,
}
