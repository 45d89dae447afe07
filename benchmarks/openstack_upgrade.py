"""Usage: tests/openstack/isolate.sh python -m benchmarks.openstack_upgrade METHOD

Upgrades a new OpenStack lab under its clients, and prints what they saw. `kolla-order` is not
Kolla-Ansible: it follows that project's order and defaults, with none of Ansible's overhead.
"""

import argparse
import json
import shlex
import tempfile
import tomllib
from pathlib import Path

from tests.openstack.cloud import Cloud
from tests.openstack.deployment import APPLY, Deployment
from tests.openstack.guests import create_guests
from tests.openstack.nodes import DRAINED_NODES, MANAGED_NODES, NEW_RELEASE, OVN_NODE
from tests.openstack.observer import observe_cloud
from tests.openstack.settings import API_PORTS
from tests.openstack.units import build_units
from tests.openstack.waiting import map_concurrently


class KollaOrder:
    """Restarts the replicas of a service together, and drains no proxy and no host."""

    def __init__(self, cloud, manifest):
        self._cloud = cloud
        self._manifest = manifest  # Supplies the same environments and schema commands.
        self._nodes = [cloud.nodes[name] for name in MANAGED_NODES]

    def upgrade_cloud(self):
        for project in ("keystone", "glance", "cinder", "placement"):
            self._upgrade_project(project)
        script = (
            "select-platform 13; cp /etc/platform /run;"
            " rm -rf /var/cache/libvirt/qemu/capabilities;"
            " systemctl restart ovsdb-server ovs-vswitchd"
        )
        map_concurrently(lambda name: self._cloud.nodes[name].run_script(script), DRAINED_NODES)
        self._restart_components("ovn-controller")
        self._restart_components(("ovn-nb", "ovn-sb"))
        self._cloud.nodes[OVN_NODE].wait_until_succeeds("ovn-nbctl show && ovn-sbctl show")
        self._run_schema_steps("ovn", "expand")
        self._restart_components(("ovn-northd", "libvirtd"))
        for project in ("nova", "neutron"):
            self._upgrade_project(project)

    def _upgrade_project(self, project):
        self._run_schema_steps(project, "expand")
        self._restart_components(project)
        if project == "nova":
            for node in self._nodes:
                text = f"HITLESS_UNPINNED={NEW_RELEASE}\n"
                node.write_file("/var/lib/hitless/units/unpinned.env", text)
        if project in ("cinder", "nova"):
            self._restart_components(project)
        self._run_schema_steps(project, "contract")

    def _run_schema_steps(self, project, phase):
        node = self._cloud.nodes[OVN_NODE] if project == "ovn" else self._cloud.controls[0]
        for step in self._manifest["schema_steps"]:
            if step["name"].startswith(project) and step["phase"] == phase:
                node.run_script(shlex.join(step["command"]))

    def _restart_components(self, name_prefix):
        for component in self._manifest["components"]:
            if component["name"].startswith(name_prefix):
                self._restart_component(component)

    def _restart_component(self, component):
        name, environment = component["name"], component["environment"]
        text = "".join(f"{key}={json.dumps(value)}\n" for key, value in environment.items())

        def restart_unit(node):
            node.write_file(f"/var/lib/hitless/units/{name}.env", text)
            node.run_script(f"systemctl restart {name}")
            # Nova hangs in a stop that arrives during its start.
            if name.startswith(("cinder", "nova")) and name not in API_PORTS:
                command = shlex.join(component["readiness_command"])
                node.wait_until_succeeds(command.replace("{node}", node.name))

        map_concurrently(restart_unit, [node for node in self._nodes if name in build_units(node)])
        if name in API_PORTS:
            self._cloud.wait_for_api(name)


def measure_hitless(cloud, arguments):
    deployment = Deployment(cloud, reboots_hosts=arguments.reboot)
    deployment.install()
    with observe_cloud(cloud):
        deployment.run_command(*APPLY, f"--soak={arguments.soak}", "--finalize", "--detach")
        deployment.run_command("wait", "--state=finalized", "--timeout=55m")
    print(deployment.run_command("report"))


def measure_kolla_order(cloud, arguments):
    deployment = Deployment(cloud)
    deployment.generate_releases()
    manifest = tomllib.loads((deployment.directory / NEW_RELEASE / "manifest.toml").read_text())
    with observe_cloud(cloud):
        KollaOrder(cloud, manifest).upgrade_cloud()


def main():
    methods = {"hitless": measure_hitless, "kolla-order": measure_kolla_order}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=methods)
    parser.add_argument("--reboot", action="store_true", help="hitless reboots each drained host")
    parser.add_argument("--soak", default="0s", help="as for `hitless apply`")
    arguments = parser.parse_args()
    cloud = Cloud(Path(tempfile.mkdtemp(prefix="hitless-openstack-")))
    print(f"The logs are in {cloud.directory}/logs.")
    with cloud.boot_nodes():
        cloud.install_openstack()
        create_guests(cloud)
        methods[arguments.method](cloud, arguments)


if __name__ == "__main__":
    main()
