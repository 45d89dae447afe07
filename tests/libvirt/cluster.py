"""Ceph, the libvirt hosts and their guests, as they are before hitless is installed."""

import contextlib
import json
import subprocess

from tests.libvirt.machines import (
    ADDRESSES,
    GUEST_GATEWAY,
    HOSTS,
    MONITORS,
    NAMES,
    OPERATOR,
    RACKS,
    ROOT_DIRECTORY,
    Machine,
    create_networks,
)
from tests.openstack.guests import Guest, is_listening
from tests.openstack.waiting import map_concurrently, run_concurrently, wait_until

CLUSTER_ID = "0c1d2e3f-0000-4000-8000-00000000cef0"
OSD_NODES = [*RACKS, "osd-0"]  # By the OSD's ID.
GUESTS = [
    Guest(f"guest-{index}", f"192.168.0.{10 + index}", str(index))
    for index in range(2 * len(HOSTS))
]
_CEPH_CONFIGURATION = f"""[global]
fsid = {CLUSTER_ID}
mon_host = {",".join(ADDRESSES[name] for name in MONITORS)}
public_network = 10.1.0.0/24
auth_allow_insecure_global_id_reclaim = false
osd_pool_default_pg_autoscale_mode = off
osd_crush_update_on_start = false
bluestore_block_size = {10 << 30}
mgr_initial_modules =
"""
# A machine here has neither control groups for guests nor AppArmor.
_QEMU_CONFIGURATION = """
security_driver = "none"
cgroup_controllers = []
namespaces = []
remember_owner = 0
"""
_DISK = """<disk type='network'><driver name='qemu' type='raw' cache='none'/>
    <auth username='guests'><secret type='ceph' uuid='{cluster_id}'/></auth>
    <source protocol='rbd' name='volumes/{image}'/><target dev='{device}' bus='virtio'/></disk>"""
_DOMAIN = """<domain type='qemu'><name>{name}</name><memory unit='MiB'>128</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
  <on_reboot>destroy</on_reboot>
  <devices><emulator>/usr/local/bin/qemu-system-x86_64</emulator>{disks}
    <interface type='bridge'><mac address='{mac}'/><source bridge='br0'/>
      <model type='virtio'/><driver name='qemu'/></interface>
    <serial type='null'/><controller type='usb' model='none'/><memballoon model='none'/>
  </devices></domain>"""


def _format_mac(guest):
    return f"52:54:00:00:00:{int(guest.volume_id):02x}"


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.machines = {name: Machine(directory, name) for name in NAMES}
        self.infra = self.machines[OPERATOR]  # The name that `GuestProbe` expects.

    @contextlib.contextmanager
    def boot_machines(self):
        create_networks()
        for name in ("disks", "operator"):
            (self.directory / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.directory / "disks"], check=True)
        keygen = [ROOT_DIRECTORY / "usr/bin/ssh-keygen", "-qN", "", "-t", "ed25519", "-f"]
        subprocess.run([*keygen, self.directory / "ssh-key"], check=True)
        with contextlib.ExitStack() as stack:
            stack.callback(subprocess.run, ["umount", "--lazy", self.directory / "disks"])
            map_concurrently(lambda item: stack.enter_context(item.boot()), self.machines.values())
            yield

    def install(self):
        run_concurrently(
            self._create_ceph, lambda: self.infra.run_script("build-guest-image /tmp/image")
        )
        self._create_guests()

    def query_ceph(self, command):
        return json.loads(self.infra.run_script(f"ceph --format=json {command}"))

    def list_guests(self, host):
        return self.machines[host].run_script("virsh list --name").split()

    def list_hypervisor_versions(self, hosts):
        """Return each host's version of libvirt, and that of each running QEMU process."""
        script = """
            virsh version --daemon | grep -o 'daemon: [0-9]*'
            for name in $(virsh list --name); do
                virsh qemu-monitor-command $name query-version | grep -o '"major":[0-9]*'
            done
        """
        output = "\n".join(self.machines[host].run_script(script) for host in hosts)
        return output.replace("daemon:", "libvirt").replace('"major":', "QEMU ").splitlines()

    def _copy_file(self, path, names):
        text = self.infra.run_script(f"cat {path}") + "\n"
        map_concurrently(lambda name: self.machines[name].write_file(path, text), names)

    def _create_ceph(self):
        self.infra.write_file("/etc/ceph/ceph.conf", _CEPH_CONFIGURATION)
        members = " ".join(
            f"--addv {name} [v2:{ADDRESSES[name]}:3300,v1:{ADDRESSES[name]}:6789]"
            for name in MONITORS
        )
        self.infra.run_script(f"""
            keyring=/etc/ceph/ceph.client.admin.keyring
            ceph-authtool -C $keyring -g -n client.admin \\
                --cap mon 'allow *' --cap osd 'allow *' --cap mgr 'allow *'
            ceph-authtool -C /srv/mon.keyring -g -n mon. --cap mon 'allow *' \\
                --import-keyring $keyring
            monmaptool --create --fsid {CLUSTER_ID} {members} /srv/monmap
        """)
        self._copy_file("/etc/ceph/ceph.conf", [*RACKS, *HOSTS])
        self._copy_file("/etc/ceph/ceph.client.admin.keyring", MONITORS)
        map_concurrently(self._create_monitor, MONITORS)
        self.infra.run_script(f"""
            for rack in {" ".join(sorted(set(RACKS.values())))}; do
                ceph osd crush add-bucket $rack rack root=default
            done
            ceph osd crush rule create-replicated racks default rack
        """)
        map_concurrently(self._create_osd, enumerate(OSD_NODES))
        self.infra.run_script("""
            ceph osd pool create volumes 32 32 replicated racks
            rbd pool init volumes
        """)

    def _create_monitor(self, name):
        self.machines[name].run_script(f"""
            mkdir /var/lib/ceph/{{mon,mgr}}/ceph-{name}
            ceph-mon --mkfs -i {name} --monmap /srv/monmap --keyring /srv/mon.keyring
            chown -R ceph: /var/lib/ceph /var/log/ceph
            systemctl enable --now ceph.target ceph-mon.target ceph-mon@{name}
            ceph auth get-or-create mgr.{name} mon 'allow profile mgr' osd 'allow *' \\
                mds 'allow *' >/var/lib/ceph/mgr/ceph-{name}/keyring
            systemctl enable --now ceph-mgr.target ceph-mgr@{name}
        """)

    def _create_osd(self, item):
        index, name = item
        osd_id = f"{CLUSTER_ID[:-4]}{index:04}"
        keyring = self.infra.run_script(f"""
            ceph osd new {osd_id} {index} >&2
            ceph osd crush add osd.{index} 1 root=default rack={RACKS[name]} host={name} >&2
            ceph auth get-or-create osd.{index} mon 'allow profile osd' mgr 'allow profile osd' \\
                osd 'allow *'
        """)
        directory = f"/var/lib/ceph/osd/ceph-{index}"
        self.machines[name].write_file(f"{directory}/keyring", keyring + "\n")
        self.machines[name].run_script(f"""
            chown -R ceph: {directory}
            ceph-osd -i {index} --mkfs --osd-uuid {osd_id} --setuser ceph --setgroup ceph
            systemctl enable --now ceph.target ceph-osd.target ceph-osd@{index}
        """)

    def _create_guests(self):
        key = self.infra.run_script(
            "ceph auth get-or-create-key client.guests mon 'profile rbd' osd 'profile rbd'"
        )
        leases = "".join(f"static_lease {_format_mac(item)} {item.address}\n" for item in GUESTS)
        self.infra.write_file(
            "/etc/udhcpd.conf",
            f"interface guests\nstart {GUEST_GATEWAY}00\nend {GUEST_GATEWAY}01\n"
            f"option subnet 255.255.255.0\nlease_file /tmp/leases\n{leases}",
        )
        self.infra.run_script("systemd-run busybox udhcpd -f")
        map_concurrently(lambda name: self._configure_host(self.machines[name], key), HOSTS)
        map_concurrently(self._create_guest, GUESTS)

    def _configure_host(self, host, key):
        host.write_file("/etc/libvirt/qemu.conf", _QEMU_CONFIGURATION)
        host.write_file(
            "/tmp/secret.xml",
            f"<secret><uuid>{CLUSTER_ID}</uuid>"
            "<usage type='ceph'><name>guests</name></usage></secret>",
        )
        host.run_script(f"""
            echo 'host_uuid_source = "machine-id"' >>/etc/libvirt/libvirtd.conf
            systemctl enable --now libvirtd
            virsh secret-define /tmp/secret.xml
            virsh secret-set-value {CLUSTER_ID} {key}
        """)

    def _create_guest(self, guest):
        images = {"vda": f"root-{guest.volume_id}", "vdb": f"volume-{guest.volume_id}"}
        self.infra.run_script(f"""
            rbd import --no-progress /tmp/image volumes/{images["vda"]}
            rbd create --size 16 volumes/{images["vdb"]}
        """)
        disks = "".join(
            _DISK.format(cluster_id=CLUSTER_ID, image=image, device=device)
            for device, image in images.items()
        )
        host = self.machines[HOSTS[GUESTS.index(guest) % len(HOSTS)]]
        host.run_script(
            f"virsh 'define /dev/stdin; autostart {guest.server_id}; start {guest.server_id}'",
            _DOMAIN.format(name=guest.server_id, disks=disks, mac=_format_mac(guest)),
        )
        wait_until(lambda: is_listening(guest.address), 300, f"the boot of {guest.server_id}")
