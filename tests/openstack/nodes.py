"""The lab's machines: each boots systemd in its own namespaces. No network has an uplink."""

import contextlib
import os
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

from tests.deployment.machines import REPOSITORY, create_control_group
from tests.openstack.waiting import wait_until

INSTALL_DIRECTORY = (REPOSITORY / ".openstack").resolve()
OLD_RELEASE, NEW_RELEASE = "2025.2", "2026.1"
# It runs what no upgrade replaces, and shares its network namespace with the clients.
INFRA_NODE = "infra"
OVN_NODE = "ovn-0"
CONTROL_NODES = ["control-0", "control-1"]
DRAINED_NODES = ["compute-0", "compute-1", "compute-2"]
# They have the new Open vSwitch and QEMU from the start, so they are upgraded under their guests.
IN_PLACE_NODES = ["compute-3", "compute-4"]
COMPUTE_NODES = [*DRAINED_NODES, *IN_PLACE_NODES]
MANAGED_NODES = [OVN_NODE, *CONTROL_NODES, *COMPUTE_NODES]
ADDRESSES = {name: f"10.1.0.{index}" for index, name in enumerate([INFRA_NODE, *MANAGED_NODES], 1)}
UNIT_DIRECTORY = "/usr/local/lib/systemd/system"
SYSTEM_PATH = "/usr/local/bin:/usr/sbin:/usr/bin"

# A reboot ends the node's PID namespace, and with it every process of the node. It then stays off
# while the file $0 exists.
_BOOT_LOOP = 'while true; do [ -e "$0" ] || "$@"; sleep 0.5; done'


def create_networks():
    """Connect eth0 of each node to the management bridge, and eth1 to the tunnel bridge."""
    assert os.getppid() == 1, "the lab needs the namespaces of `make test-openstack`"
    script = f"""
        mount -t tmpfs tmpfs /run
        ip link add management address 02:00:00:00:01:01 up type bridge
        ip link add tunnels up type bridge
        ip address add {ADDRESSES[INFRA_NODE]}/24 dev management
        ip netns attach {INFRA_NODE} $$
    """
    for name in MANAGED_NODES:
        script += f"""
            ip netns add {name}
            ip link add m-{name} up master management type veth peer eth0 netns {name}
            ip -n {name} address add {ADDRESSES[name]}/24 dev eth0
            ip -n {name} link set eth0 up
        """
    for name in ADDRESSES:
        script += f"""
            ip link add t-{name} up master tunnels type veth peer eth1 netns {name}
            ip -n {name} link set eth1 up
            ip -n {name} link set lo up
            ip netns exec {name} sysctl -q net.ipv4.conf.all.arp_ignore=1
        """
    subprocess.run(["sh", "-ec", script], check=True)


class Node:
    def __init__(self, lab_directory, name):
        self.name = name
        self.address = ADDRESSES[name]
        self.log_directory = lab_directory / "logs" / name
        self._lab_directory = lab_directory
        self._disk_directory = lab_directory / "disks" / name
        self.boot_inhibitor = self._disk_directory / "stay-off"

    @property
    def is_powered(self):
        return self._find_systemd_pid() is not None

    @contextlib.contextmanager
    def boot(self):
        upper_directory = self._disk_directory / "upper"
        shutil.copytree(Path(__file__).with_name("programs"), upper_directory / "usr/local/bin")
        (upper_directory / "etc").mkdir()
        (upper_directory / "etc/hostname").write_text(self.name)
        (upper_directory / "etc/machine-id").write_text(secrets.token_hex(16))
        debian_version = "13" if self.name in (INFRA_NODE, *IN_PLACE_NODES) else "12"
        (upper_directory / "etc/platform").write_text(debian_version)
        hosts = "".join(f"{address} {name}\n" for name, address in ADDRESSES.items())
        (upper_directory / "etc/hosts").write_text(f"127.0.0.1 localhost\n{hosts}")
        self.log_directory.mkdir(parents=True)
        mounts = [
            *(f"{path}:{path}:ro" for path in (REPOSITORY, INSTALL_DIRECTORY)),
            *(f"{INSTALL_DIRECTORY}/{name}:/opt/{name}:ro" for name in ("debian-12", "debian-13")),
            f"{sys.prefix}:/opt/hitless/current:ro",
            f"{self._lab_directory}:{self._lab_directory}:rw",
            f"{self.log_directory}:/var/log:rw",
        ]
        with create_control_group() as group:
            command = [
                *("sh", "-c", _BOOT_LOOP, self.boot_inhibitor),
                *("sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs"),
                *("nsenter", f"--net=/run/netns/{self.name}"),
                *("unshare", "--pid", "--mount", "--uts", "--ipc", "--cgroup", "--kill-child"),
                *("sh", Path(__file__).with_name("boot.sh"), self._disk_directory),
                *(INSTALL_DIRECTORY / "debian-12", self.name, *mounts),
            ]
            with subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0) as process:
                try:
                    wait_until(self._find_systemd_pid, 30)
                    self.wait_until_succeeds("systemctl is-active multi-user.target")
                    yield
                finally:
                    process.kill()

    def try_script(self, script, input_text=""):
        # Until systemd runs, a script would see the files of the real machine.
        command = ["nsenter", "--all", f"--target={wait_until(self._find_systemd_pid, 30)}"]
        command += ["env", "-i", "HOME=/root", f"PATH={SYSTEM_PATH}", "setsid", "--wait"]
        command += ["bash", "-euo", "pipefail", "-c", script]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=600, input=input_text
        )

    def run_script(self, script, input_text=""):
        result = self.try_script(script, input_text)
        assert result.returncode == 0, f"{self.name}: {script}\n{result.stdout}{result.stderr}"
        return result.stdout.strip()

    def wait_until_succeeds(self, script, timeout_s=180):
        wait_until(lambda: self.try_script(script).returncode == 0, timeout_s, script)

    def write_file(self, path, text):
        self.run_script(f"mkdir -p {Path(path).parent}; cat >{path}", text)

    def _find_systemd_pid(self):
        with contextlib.suppress(OSError, ValueError):
            pid = int((self._disk_directory / "pid").read_text())
            if Path(f"/proc/{pid}/comm").read_text() == "systemd\n":
                return pid
        return None
