"""The same upgrades by a plain script, on a lab of their own, as the baseline of the figures."""

from pathlib import Path

import pytest

from tests.libvirt.checks import check_ceph, check_hypervisors
from tests.libvirt.machines import HOSTS, MONITORS, RACKS
from tests.libvirt.measurement import probe_guests
from tests.openstack.waiting import wait_until

pytestmark = pytest.mark.timeout(3600)


def run_serial_script(cluster, *arguments):
    """In a unit, since it outlasts the timeout of `run_script`."""
    unit, script = f"serial-{arguments[0]}", Path(__file__).with_name("serial-upgrade.sh")
    machine = cluster.infra
    machine.run_script(
        f"systemd-run -r -u {unit} -E HOME=/root bash {script} {' '.join(arguments)}"
    )
    query = f"systemctl show --value -p SubState {unit}"
    wait_until(lambda: machine.run_script(query) != "running", 1800)
    assert machine.run_script(query) == "exited", machine.run_script(f"tail /var/log/{unit}.log")


def test_hypervisors(cluster, libvirt_fleet):
    """`libvirt_fleet` only provides the certificates."""
    for machine in cluster.machines.values():
        machine.try_script("systemctl disable --now hitless-node")
        machine.try_script("systemctl stop hitless-server")
    with probe_guests(cluster, "script, libvirt and QEMU"):
        run_serial_script(cluster, "libvirt", *HOSTS)
    check_hypervisors(cluster, HOSTS, 11, 10)


def test_ceph(cluster):
    osd_nodes = [name for name in RACKS if name not in MONITORS]
    with probe_guests(cluster, "script, Ceph"):
        run_serial_script(cluster, "ceph", *MONITORS, "--", *osd_nodes)
    check_ceph(cluster)
