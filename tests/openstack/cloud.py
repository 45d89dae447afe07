"""Installs and starts a real OpenStack 2025.2 on the lab's nodes, without hitless."""

import base64
import contextlib
import json
import secrets
import subprocess
import uuid

import openstack
import openstack.config

from hitless_openstack.node.preflight import RELEASE_PORTS_HOOK
from tests.deployment.machines import REPOSITORY
from tests.openstack import settings
from tests.openstack.nodes import (
    ADDRESSES,
    COMPUTE_NODES,
    CONTROL_NODES,
    INFRA_NODE,
    INSTALL_DIRECTORY,
    OLD_RELEASE,
    OVN_NODE,
    SYSTEM_PATH,
    UNIT_DIRECTORY,
    Node,
    create_networks,
)
from tests.openstack.settings import format_ini
from tests.openstack.units import NEUTRON_OPTIONS, OLD_ENVIRONMENT, build_units
from tests.openstack.waiting import map_concurrently, run_concurrently, wait_until

_SCHEMA_COMMANDS = {
    "keystone": [
        "keystone-manage db_sync",
        f"keystone-manage bootstrap --bootstrap-password={settings.CREDENTIALS['password']}"
        f" --bootstrap-region-id=RegionOne --bootstrap-public-url={settings.ENDPOINTS['identity']}"
        f" --bootstrap-internal-url={settings.ENDPOINTS['identity']}",
    ],
    "placement": ["placement-manage db sync"],
    "glance": ["glance-manage db sync"],
    "cinder": ["cinder-manage db sync"],
    "neutron": [f"neutron-db-manage {NEUTRON_OPTIONS} upgrade heads"],
    "nova": [
        "nova-manage api_db sync",
        "nova-manage cell_v2 map_cell0",
        "nova-manage cell_v2 create_cell --name=cell1",
        "nova-manage db sync",
    ],
}


def enable_units(node, *names):
    directory = f"{UNIT_DIRECTORY}/multi-user.target.wants"
    links = "".join(f"ln -s ../{name}.service {directory}\n" for name in names)
    node.run_script(f"mkdir -p {directory}\n{links}systemctl start {' '.join(names)}")


class Cloud:
    """It holds no state but its directory, so a second process can use a running lab."""

    def __init__(self, directory):
        self.directory = directory
        self.clouds_file = directory / "clouds.yaml"
        self.image_file = directory / "guest.raw"
        self.nodes = {name: Node(directory, name) for name in ADDRESSES}
        self.infra = self.nodes[INFRA_NODE]
        self.controls = [self.nodes[name] for name in CONTROL_NODES]
        self.computes = [self.nodes[name] for name in COMPUTE_NODES]

    @contextlib.contextmanager
    def boot_nodes(self):
        create_networks()
        self.directory.chmod(0o755)
        (self.directory / "disks").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.directory / "disks"], check=True)
        with contextlib.ExitStack() as stack:
            for node in self.nodes.values():
                stack.enter_context(node.boot())
            yield

    def install_openstack(self):
        cloud = {"auth": settings.CREDENTIALS, "region_name": "RegionOne"}
        self.clouds_file.write_text(json.dumps({"clouds": {"lab": cloud}}))
        fernet_key = base64.urlsafe_b64encode(secrets.token_bytes(32)).decode()
        entity = {f"caps {name}": '"allow *"' for name in ("mon", "mgr", "osd")}
        entity["key"] = self.infra.run_script("ceph-authtool --gen-print-key")
        keyring = dict.fromkeys(("mon.", "mgr.a", "osd.0", "client.admin"), entity)
        for node in self.nodes.values():
            for name in ("keyring", "ceph.client.admin.keyring"):  # os-brick reads the second.
                node.write_file(f"/etc/ceph/{name}", format_ini(keyring))
        map_concurrently(lambda node: self._configure_node(node, fernet_key), self.nodes.values())
        self._start_backing_services()
        run_concurrently(
            lambda: self.infra.run_script("create-ceph"),
            lambda: self.infra.run_script(f"build-guest-image {self.image_file}"),
            self._start_data_plane,
            lambda: map_concurrently(self._start_project, settings.PROJECTS),
        )
        # A compute reports its traits last, and the scheduler also needs its host mapping.
        sql = """SELECT DISTINCT host FROM nova_api.host_mappings
            JOIN placement.resource_providers AS providers ON name = host
            JOIN placement.resource_provider_traits ON resource_provider_id = providers.id"""
        wait_until(lambda: len(self.query_database(sql)) == len(COMPUTE_NODES))

    def connect(self):
        loader = openstack.config.OpenStackConfig([str(self.clouds_file)])
        return openstack.connection.Connection(config=loader.get_one("lab", api_timeout=120))

    def query_database(self, sql):
        return [line.split("\t") for line in self.infra.run_script("mariadb -N", sql).splitlines()]

    def run_manage_command(self, release, command):
        user = command.split("-")[0]
        self.controls[0].run_script(
            f"runuser -u {user} -- {INSTALL_DIRECTORY}/{release}/bin/{command}"
        )

    def wait_for_api(self, component):
        for node in (*self.controls, self.infra):
            url = f"http://{node.address}:{settings.API_PORTS[component]}/"
            self.infra.wait_until_succeeds(f"curl --silent --fail --max-time 30 {url}")

    def _configure_node(self, node, fernet_key):
        for name, sections in build_units(node).items():
            node.write_file(f"{UNIT_DIRECTORY}/{name}.service", format_ini(sections))
        node.write_file("/etc/ceph/ceph.conf", format_ini(settings.CEPH))
        node.run_script("systemctl daemon-reload")
        if node in self.controls:
            node.write_file("/etc/uwsgi.ini", format_ini(settings.UWSGI))
            for project in settings.PROJECTS:
                self._configure_project(node, project)
            for index in range(2):
                node.write_file(f"/etc/keystone/keys/{index}", fernet_key)
        elif node in self.computes:
            self._configure_project(node, "nova")
            self._configure_libvirt(node)
            self._configure_ssh(node)

    def _configure_project(self, node, project):
        node.run_script(f"""
            useradd --system --create-home --home-dir /var/lib/{project} {project}
            [ ! -e {OLD_ENVIRONMENT}/etc/{project} ] || cp -r {OLD_ENVIRONMENT}/etc/{project} /etc
        """)
        for path, sections in settings.build_project_files(project, node.name).items():
            node.write_file(f"/etc/{project}/{path}", format_ini(sections))
        if project in ("cinder", "nova"):
            programs = f"{INSTALL_DIRECTORY}/*/bin"
            node.write_file(
                f"/etc/sudoers.d/{project}",
                f'Defaults:{project} secure_path="{OLD_ENVIRONMENT}/bin:{SYSTEM_PATH}"\n'
                f"{project} ALL=NOPASSWD: {programs}/privsep-helper, {programs}/*-rootwrap\n",
            )
            node.run_script(
                f"sed -i 's|^exec_dirs=|&{OLD_ENVIRONMENT}/bin,|' /etc/{project}/rootwrap.conf"
            )

    def _configure_libvirt(self, node):
        node.write_file("/etc/libvirt/qemu.conf", settings.QEMU)
        node.write_file(
            "/etc/libvirt/libvirtd.conf",
            'listen_tls = 0\nlisten_tcp = 1\nauth_tcp = "none"\nauth_unix_rw = "none"\n'
            'auth_unix_ro = "none"\nunix_sock_group = "nova"\nunix_sock_rw_perms = "0770"\n'
            f'host_uuid = "{uuid.uuid4()}"\n',
        )
        prefix = f"/etc/libvirt/secrets/{settings.CEPH_ID}"
        node.write_file(
            f"{prefix}.xml",
            f"<secret><uuid>{settings.CEPH_ID}</uuid>"
            "<usage type='ceph'><name>lab</name></usage></secret>",
        )
        node.run_script(f"""
            printf %s "$(ceph-authtool --print-key /etc/ceph/keyring)" >{prefix}.base64
            rm -rf /etc/libvirt/qemu/networks
            install -d -o nova /var/lib/nova/instances
            install -D {REPOSITORY}/deploy/openstack/release-ports {RELEASE_PORTS_HOOK}
        """)

    def _configure_ssh(self, node):
        """A cold move copies the server's directory with it. All nodes have one host key."""
        command = "/usr/sbin/sshd -D -e -o UsePAM=no"
        unit = {"Service": {"ExecStart": command, "RuntimeDirectory": "sshd"}}
        node.write_file(f"{UNIT_DIRECTORY}/sshd.service", format_ini(unit))
        node.run_script("""
            usermod --password '*' nova
            install -d -o nova -m 700 ~nova/.ssh
            install -o nova -m 600 /etc/ssh/ssh_host_ed25519_key ~nova/.ssh/id_ed25519
            cp /etc/ssh/ssh_host_ed25519_key.pub ~nova/.ssh/authorized_keys
            echo "* $(cat /etc/ssh/ssh_host_ed25519_key.pub)" >/etc/ssh/ssh_known_hosts
            systemctl daemon-reload
        """)
        enable_units(node, "sshd")

    def _start_backing_services(self):
        self.infra.write_file("/etc/haproxy/haproxy.cfg", settings.format_haproxy())
        self.infra.run_script(f"cp {REPOSITORY}/deploy/openstack/hold-requests.lua /etc/haproxy")
        self.infra.write_file("/etc/rabbitmq/rabbitmq.conf", "loopback_users = none\n")
        enable_units(self.infra, "mariadb", "rabbitmq", "memcached", "haproxy")
        self.infra.wait_until_succeeds("mariadb-admin status")
        for name in (*settings.PROJECTS, "nova_api", "nova_cell0"):
            self.query_database(f"CREATE DATABASE {name} CHARACTER SET utf8")

    def _start_data_plane(self):
        self.nodes[OVN_NODE].run_script("""
            mkdir -p /var/lib/ovn
            for name in nb sb; do
                ovsdb-tool create /var/lib/ovn/ovn${name}_db.db /usr/share/ovn/ovn-$name.ovsschema
            done
            systemctl start ovn-nb ovn-sb ovn-northd
        """)
        enable_units(self.infra, "ovsdb-server", "ovs-vswitchd", "ovn-controller")
        for node in self.computes:
            enable_units(node, "ovsdb-server", "ovs-vswitchd", "virtlogd", "keep-taps-up")
            node.run_script("systemctl start ovn-controller libvirtd")

    def _start_project(self, project):
        for command in _SCHEMA_COMMANDS[project]:
            self.run_manage_command(OLD_RELEASE, command)
        if project in ("glance", "cinder"):
            self.infra.wait_until_succeeds("test -e /run/ceph/pools-created")
        if project == "nova":  # Its services exit if Placement is not in the catalog.
            wait_until(lambda: len(self.query_database("SELECT id FROM keystone.endpoint")) == 12)
            self.wait_for_api("placement-api")
        for node in (*self.controls, *self.computes):
            if names := [name for name in build_units(node) if name.startswith(project)]:
                node.run_script(f"systemctl start {' '.join(names)}")
        self.wait_for_api(next(name for name in settings.API_PORTS if name.startswith(project)))
        if project == "keystone":
            self._register_endpoints()

    def _register_endpoints(self):
        connection = self.connect()
        identity = connection.identity
        # Nova needs this role to bind ports in a live migration.
        identity.assign_project_role_to_user(
            connection.current_project_id, connection.current_user_id, identity.find_role("service")
        )
        for service_type, url in settings.ENDPOINTS.items():
            if service_type != "identity":
                service = identity.create_service(type=service_type, name=service_type)
                for interface in ("public", "internal"):
                    identity.create_endpoint(
                        service_id=service.id, interface=interface, region_id="RegionOne", url=url
                    )
