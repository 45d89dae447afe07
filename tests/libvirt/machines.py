"""The lab's machines. They boot Debian's own units, and get packages from a local repository."""

import contextlib
import os
import secrets
import shutil
import subprocess
from pathlib import Path

from tests.deployment.machines import REPOSITORY, create_control_group
from tests.openstack import nodes
from tests.openstack.waiting import wait_until

INSTALL_DIRECTORY = (REPOSITORY / ".libvirt").resolve()
ROOT_DIRECTORY = INSTALL_DIRECTORY / "debian-12"
OPERATOR = "operator"  # It shares its network namespace with the clients.
HOSTS = [f"compute-{index}" for index in range(5)]
MONITORS = ["mon-0", "mon-1", "mon-2"]
# As in deploy/ceph/hosts.ini.
RACKS = dict(zip([*MONITORS, "osd-0", "osd-1", "osd-2", "osd-3"], "abcaaab", strict=True))
SERVERS = {"libvirt": ["admin-0", "admin-1"], "ceph": ["ceph-admin-0", "ceph-admin-1"]}
NAMES = [OPERATOR, *HOSTS, *RACKS, *SERVERS["libvirt"], *SERVERS["ceph"]]
ADDRESSES = {name: f"10.1.0.{index}" for index, name in enumerate(NAMES, 1)}
GUEST_GATEWAY = "192.168.0.1"
_OPENSTACK_DIRECTORY = Path(nodes.__file__).parent
_BOOT_LOOP = """
until [ -e "$0/is-broken" ]; do "$@"; sleep 0.5; done
ip link set "m-${0##*/}" down
"""
# Only these start at a boot. Debian's others manage devices, which a machine here does not have.
_DISK_SCRIPT = """
mkdir -p upper/etc/apt upper/etc/initramfs-tools upper/usr/local/bin enabled
cp -a $root/usr/lib/systemd/system units
cp -a $root/var/log/. $logs
rm -r units/*.target.wants
mkdir -p units/service.d enabled/multi-user.target.wants enabled/sysinit.target.wants
printf '[Service]\\nStandardOutput=append:/var/log/%%N.log\\n' >units/service.d/log.conf
ln -s /lib/systemd/system/ssh.service enabled/multi-user.target.wants/
ln -s /lib/systemd/system/systemd-tmpfiles-setup.service enabled/sysinit.target.wants/
for unit in systemd-machined systemd-logind systemd-udevd systemd-udev-trigger; do
    ln -s /dev/null enabled/$unit.service
done
mkdir units/libvirtd.service.d  # Without udev, libvirt 11 takes 30 s to stop.
printf '[Service]\\nTimeoutStopSec=2\\n' >units/libvirtd.service.d/stop.conf
printf 'deb [trusted=yes] file:/opt/repository %s main\\n' bookworm bookworm-backports trixie \\
    >upper/etc/apt/sources.list
echo update_initramfs=no >upper/etc/initramfs-tools/update-initramfs.conf
echo 12 >upper/etc/platform
cp $programs/build-guest-image $programs/guest-init $programs/qemu-system-x86_64 upper/usr/local/bin
ln -s /usr/bin/env upper/usr/local/bin/run-on-platform
"""


def create_networks():
    """Connect each eth0 to the management bridge, and each host's br0 to the guests' bridge."""
    assert os.getppid() == 1, "the lab needs the namespaces of `make test-libvirt`"
    script = f"""
        mount -t tmpfs tmpfs /run
        ip link set lo up
        ip link add management address 02:00:00:00:01:01 up type bridge
        ip link add guests address 02:00:00:00:01:02 up type bridge
        ip address add {ADDRESSES[OPERATOR]}/24 dev management
        ip address add {GUEST_GATEWAY}/24 dev guests
        ip netns attach {OPERATOR} $$
    """
    for name in NAMES[1:]:
        script += f"""
            ip netns add {name}
            ip link add m-{name} up master management type veth peer eth0 netns {name}
            ip -n {name} address add {ADDRESSES[name]}/24 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up
        """
    for name in HOSTS:
        script += f"""
            ip link add g-{name} up master guests type veth peer eth1 netns {name}
            ip -n {name} link add br0 address 02:00:00:00:02:0{name[-1]} up type bridge
            ip -n {name} link set eth1 master br0 up
        """
    subprocess.run(["sh", "-ec", script], check=True)


class Machine(nodes.Node):
    def __init__(self, lab_directory, name):
        self.name = name
        self.address = ADDRESSES[name]
        self.log_directory = lab_directory / "logs" / name
        self._lab_directory = lab_directory
        self._disk_directory = lab_directory / "disks" / name

    def break_next_boot(self):
        """The machine stays off once it reboots, and its management link goes down."""
        (self._disk_directory / "is-broken").touch()

    @contextlib.contextmanager
    def boot(self):
        disk = self._disk_directory
        self._create_disk()
        mounts = [
            f"{REPOSITORY}:{REPOSITORY}:ro",
            f"{INSTALL_DIRECTORY}/repository:/opt/repository:ro",
            f"{self._lab_directory}/operator:/srv:{'rw' if self.name == OPERATOR else 'ro'}",
            f"{self.log_directory}:/var/log:rw",
            f"{disk}/units:/usr/lib/systemd/system:rw",
            f"{disk}/enabled:/etc/systemd/system:rw",
        ]
        with create_control_group() as group:
            command = [
                *("sh", "-c", _BOOT_LOOP, disk),
                *("sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs"),
                *("nsenter", f"--net=/run/netns/{self.name}"),
                *("unshare", "--pid", "--mount", "--uts", "--ipc", "--cgroup", "--kill-child"),
                *("sh", _OPENSTACK_DIRECTORY / "boot.sh", disk, ROOT_DIRECTORY, self.name, *mounts),
            ]
            with subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0) as process:
                try:
                    wait_until(self._find_systemd_pid, 60)
                    self.wait_until_succeeds("systemctl is-active multi-user.target")
                    yield
                finally:
                    process.kill()

    def _create_disk(self):
        for directory in (self._disk_directory, self.log_directory):
            directory.mkdir(parents=True)
        paths = {
            "root": ROOT_DIRECTORY,
            "logs": self.log_directory,
            "programs": _OPENSTACK_DIRECTORY / "programs",
        }
        command = ["sh", "-ec", _DISK_SCRIPT]
        subprocess.run(command, cwd=self._disk_directory, env=os.environ | paths, check=True)
        upper = self._disk_directory / "upper"
        hosts = "".join(f"{address} {name}\n" for name, address in ADDRESSES.items())
        (upper / "etc/hosts").write_text(f"127.0.0.1 localhost\n{hosts}")
        (upper / "etc/hostname").write_text(self.name)
        (upper / "etc/machine-id").write_text(secrets.token_hex(16))
        (upper / "root/.ssh").mkdir(parents=True)
        key_path = self._lab_directory / "ssh-key"
        shutil.copy(key_path.with_suffix(".pub"), upper / "root/.ssh/authorized_keys")
        if self.name == OPERATOR:
            shutil.copy(key_path, upper / "root/.ssh/id_ed25519")
            host_key = (ROOT_DIRECTORY / "etc/ssh/ssh_host_ed25519_key.pub").read_text()
            (upper / "root/.ssh/known_hosts").write_text(f"* {host_key}")
