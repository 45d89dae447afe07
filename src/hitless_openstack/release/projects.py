"""Each project's components and upgrade procedure, from its own guide."""

from typing import Literal, NamedTuple

ProjectName = Literal[
    "keystone", "placement", "glance", "cinder", "neutron", "nova", "libvirt", "ovn"
]


class ComponentType(NamedTuple):
    name: str
    expected_duration_s: float = 15
    is_proxied: bool = False
    warm_up_path: str = ""  # Of an authenticated request.
    topic: str = ""  # Of its RPC server.
    after: tuple[str, ...] = ()  # On the same node.
    group: str = ""  # No guide orders the members of a group, so they share a step and a soak.


class SchemaCommand(NamedTuple):
    name: str
    phase: Literal["expand", "contract"]
    command: str  # The configuration files follow its first word.
    allows_warnings: bool = False
    component: str = ""  # Beside which it runs; by default the project's first.
    expected_duration_s: float = 10


class Project(NamedTuple):
    steps: tuple[ComponentType | SchemaCommand, ...]
    after: tuple[ProjectName, ...] = ()
    config_files: tuple[str, ...] = ()  # Only OpenStack's own projects have any.
    is_pinned: bool = False  # Its components restart at activation, to use the new RPC version.
    privsep_sections: tuple[str, ...] = ()


_BASE, _WORKERS = "base-services", "workers"
_NOVA_APIS, _OVN_CENTRAL = "nova-apis", "ovn-central"
# The last of Cinder's services and the first of Nova's. Both canaries soak before the hold.
CONDUCTOR_GROUP = "conductor-and-cinder-api"
PROJECTS: dict[ProjectName, Project] = {
    "keystone": Project(
        (
            SchemaCommand("expand", "expand", "keystone-manage db_sync --expand"),
            ComponentType("keystone", is_proxied=True, group=_BASE),
            SchemaCommand("contract", "contract", "keystone-manage db_sync --contract"),
        ),
        config_files=("/etc/keystone/keystone.conf",),
    ),
    "placement": Project(
        (
            SchemaCommand("sync", "expand", "placement-manage db sync"),
            SchemaCommand(
                "check", "expand", "placement-status upgrade check", allows_warnings=True
            ),
            ComponentType("placement-api", is_proxied=True, group=_BASE),
            SchemaCommand("migrate", "contract", "placement-manage db online_data_migrations"),
        ),
        config_files=("/etc/placement/placement.conf",),
    ),
    "glance": Project(
        (
            SchemaCommand("expand", "expand", "glance-manage db expand"),
            SchemaCommand("migrate", "expand", "glance-manage db migrate"),
            ComponentType(
                "glance-api", is_proxied=True, warm_up_path="/v2/images?limit=1", group=_BASE
            ),
            SchemaCommand("contract", "contract", "glance-manage db contract"),
        ),
        config_files=("/etc/glance/glance-api.conf",),
    ),
    "cinder": Project(
        (
            SchemaCommand("sync", "expand", "cinder-manage db sync"),
            ComponentType("cinder-scheduler", topic="cinder-scheduler", group=_BASE),
            ComponentType("cinder-volume", topic="cinder-volume", group=_WORKERS),
            ComponentType("cinder-backup", topic="cinder-backup"),
            ComponentType(
                "cinder-api",
                is_proxied=True,
                warm_up_path="/v3/types?limit=1",
                group=CONDUCTOR_GROUP,
            ),
            SchemaCommand("migrate", "contract", "cinder-manage db online_data_migrations"),
        ),
        config_files=("/etc/cinder/cinder.conf",),
        is_pinned=True,
        privsep_sections=("cinder_sys_admin", "privsep_osbrick"),
    ),
    "neutron": Project(
        (
            SchemaCommand("expand", "expand", "neutron-db-manage upgrade --expand"),
            # Fails if a contract script is pending, which would need every server stopped.
            SchemaCommand("check", "expand", "neutron-db-manage has_offline_migrations"),
            ComponentType("neutron-rpc-server", group=_BASE),
            ComponentType(
                "neutron-api", is_proxied=True, warm_up_path="/v2.0/ports?limit=1", group=_BASE
            ),
            ComponentType("neutron-periodic-workers", group=_WORKERS),
            ComponentType("neutron-ovn-maintenance-worker", group=_WORKERS),
            ComponentType("neutron-ovn-metadata-agent", group=_WORKERS),
        ),
        config_files=("/etc/neutron/neutron.conf", "/etc/neutron/plugins/ml2/ml2_conf.ini"),
        privsep_sections=("privsep", "privsep_namespace", "privsep_link", "privsep_ovs_vsctl"),
    ),
    "nova": Project(
        (
            SchemaCommand("api_sync", "expand", "nova-manage api_db sync"),
            SchemaCommand("sync", "expand", "nova-manage db sync"),
            SchemaCommand("check", "expand", "nova-status upgrade check", allows_warnings=True),
            # No pin covers the RPCs to conductors and schedulers, and any may get a request.
            ComponentType("nova-conductor", topic="conductor", group=CONDUCTOR_GROUP),
            ComponentType("nova-scheduler", topic="scheduler"),
            ComponentType(
                "nova-api", is_proxied=True, warm_up_path="/v2.1/flavors?limit=1", group=_NOVA_APIS
            ),
            ComponentType("nova-metadata", is_proxied=True, group=_NOVA_APIS),
            ComponentType("nova-novncproxy", group=_NOVA_APIS),  # A console session never drains.
            ComponentType("nova-compute", 30, topic="compute", after=("libvirtd",)),
            SchemaCommand("migrate", "contract", "nova-manage db online_data_migrations"),
        ),
        ("keystone", "placement"),
        ("/etc/nova/nova.conf",),
        is_pinned=True,
        privsep_sections=("nova_sys_admin", "vif_plug_ovs_privileged", "privsep_osbrick"),
    ),
    "libvirt": Project((ComponentType("libvirtd", 2),)),
    "ovn": Project(
        (
            ComponentType("ovn-controller", 1),  # Its wait overlaps the restart of nova-compute.
            # Any ovsdb-server serves any schema, so all restarts can follow in one step.
            *(
                SchemaCommand(
                    f"convert_{name}",
                    "expand",
                    f"ovsdb-client --no-leader-only convert unix:/var/run/ovn/ovn{name}_db.sock"
                    f" /usr/share/ovn/ovn-{name}.ovsschema",
                    component=f"ovn-{name}",
                )
                for name in ("sb", "nb")
            ),
            ComponentType("ovn-nb", 2, group=_OVN_CENTRAL),
            ComponentType("ovn-sb", 2, group=_OVN_CENTRAL),
            # Its duration includes that of the databases.
            ComponentType("ovn-northd", 4, after=("ovn-nb", "ovn-sb"), group=_OVN_CENTRAL),
        )
    ),
}
COMPONENT_TYPES = {
    step.name: (name, step)
    for name, project in PROJECTS.items()
    for step in project.steps
    if isinstance(step, ComponentType)
}
