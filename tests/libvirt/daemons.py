"""This machine's libvirtd as several hosts, each in its own mount, UTS and PID namespaces."""

import json
import os
import signal
import subprocess
import uuid
from pathlib import Path

from tests.deployment.machines import REPOSITORY
from tests.support.waiting import block_until

PACKAGES = "libvirt-clients libvirt-daemon-driver-qemu python3-libvirt qemu-system-x86 qemu-utils"
TIMEOUT_S = 120
_HOST_SCRIPT = """
hostname "${1##*/}"
mount -t tmpfs tmpfs /run
for name in lib log cache; do mount --bind "$1/var/$name" "/var/$name"; done
mount --bind "$1/etc" /etc/libvirt
mount --bind "$1/passwd" /etc/passwd
mount --bind "$1/group" /etc/group
mount -t tmpfs tmpfs /sys/fs/cgroup
[ ! -e /dev/kvm ] || mount --bind /dev/null /dev/kvm
for _ in 1 2 3; do libvirtd --config "$1/libvirtd.conf"; done
"""
_QEMU_CONFIG = """user = "root"
group = "root"
security_driver = "none"
namespaces = []
cgroup_controllers = []
stdio_handler = "file"
dynamic_ownership = 0
remember_owner = 0
migration_address = "127.0.0.2"
"""
# Enters protected mode, and writes to 12,288 pages from 2 MiB on, so that a copy takes a while.
_BOOT_CODE = bytes.fromhex(
    "fa31c08ed80f3166a30005e4920c02e6920f0116687c0f20c00c010f22c0ea237c080066b810008e"
    "d88ec043bf000020008b0df07d0000891f81c700100000e2f6833df47d00000075e1f4ebfd8d7600"
    "0000000000000000ffff0000009acf00ffff00000092cf001700507c0000"
).ljust(0x1F0, b"\0") + (12288).to_bytes(8, "little")


class Daemons:
    """The hosts "source" and "destination", and the guest "web" on the first, with an NBD disk."""

    def __init__(self, directory):
        self.directory = directory
        self.uuid = str(uuid.uuid4())
        self.uri = f"qemu+unix:///system?socket={directory}/{{host}}/run/libvirt-sock"
        self._processes = {}

    def start_hosts(self):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for name in ("source", "destination"):
            root = self.directory / name
            for path in ("var/lib", "var/log", "var/cache", "run", "etc"):
                (root / path).mkdir(parents=True)
            for path, entry in (("passwd", "64055:64055::/:/bin/false"), ("group", "64055:")):
                (root / path).write_text(
                    f"{Path('/etc', path).read_text()}libvirt-qemu:x:{entry}\n"
                )
            (root / "etc/qemu.conf").write_text(_QEMU_CONFIG)
            (root / "libvirtd.conf").write_text(
                f'host_uuid = "{uuid.uuid4()}"\nunix_sock_dir = "{root}/run"\n'
                'auth_unix_ro = "none"\nauth_unix_rw = "none"\n'
            )
            namespaces = ("--mount", "--uts", "--pid", "--kill-child", "--mount-proc")
            self._start_process(name, "unshare", *namespaces, "sh", "-c", _HOST_SCRIPT, "-", root)
        for name in ("source", "destination"):
            self.wait_for_daemon(name)

    def wait_for_daemon(self, host):
        block_until(lambda: self.run_virsh(host, "version", check=False), TIMEOUT_S)

    def start_guest(self, *, is_persistent=True):
        raw, image = self.directory / "disk.raw", self.directory / "disk.qcow2"
        raw.write_bytes((_BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(1 << 20, b"\0"))
        subprocess.run(["qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, image], check=True)
        os.truncate(image, 64 << 20)  # An NBD export cannot grow.
        socket = self.directory / "disk.socket"
        self._start_process("disk", "qemu-nbd", "-f", "raw", "-t", "-e", "8", "-k", socket, image)
        block_until(socket.exists, TIMEOUT_S)
        (definition := self.directory / "web.xml").write_text(
            f"""<domain type='qemu'><name>web</name><uuid>{self.uuid}</uuid>
            <memory unit='MiB'>64</memory><os><type machine='pc'>hvm</type></os>
            <features><acpi/></features><devices>
            <disk type='network'><driver name='qemu' type='qcow2' cache='none'/>
            <source protocol='nbd'><host transport='unix' socket='{socket}'/></source>
            <target dev='vda' bus='virtio'/></disk>
            <controller type='usb' model='none'/><memballoon model='none'/></devices></domain>"""
        )
        self.run_virsh("source", "define" if is_persistent else "create", definition)
        if is_persistent:
            self.run_virsh("source", "start", "web")
        last_page = ("qemu-monitor-command", "web", "--hmp", "xp /1wx 0x31ff000")
        block_until(lambda: int(self.run_virsh("source", *last_page).split()[-1], 16), TIMEOUT_S)

    def run_virsh(self, host, *arguments, check=True):
        command = ["virsh", "-q", "-c", self.uri.format(host=host), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert not (check and result.returncode), result.stderr
        return "" if result.returncode else result.stdout.strip()

    def run_guests(self, command, **fields):
        """Return the reply, or the error of a command that has failed."""
        request = {"migration_id": "1", "guest_id": f"web/{self.uuid}", "link_mib_per_s": 1000}
        request |= {"source": "source", "destination": "destination"}
        options = (f"--uri={self.uri}", "--migration-uri=tcp://127.0.0.2", "--no-migration-tls")
        result = subprocess.run(
            [REPOSITORY / "deploy/libvirt/guests", command, *options],
            input=json.dumps(request | fields),
            env=os.environ | {"HITLESS_GUEST_API": "2"},
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        return result.stderr if result.returncode else json.loads(result.stdout or "null")

    def wait_for_end(self, **fields):
        block_until(lambda: not self.run_guests("observe", **fields)["running"], TIMEOUT_S)
        return self.run_guests("observe", **fields)

    def signal_process(self, host, name, number=signal.SIGKILL):
        """Signal the descendant of `host` whose command is `name`."""
        pids = [self._processes[host].pid]
        for pid in pids:
            if Path(f"/proc/{pid}/comm").read_text().startswith(name):
                return os.kill(pid, number)
            for path in Path(f"/proc/{pid}/task").glob("*/children"):
                pids += map(int, path.read_text().split())
        raise LookupError(f"{host} has no process with name={name!r}")

    def _start_process(self, name, *command):
        with open(self.directory / f"{name}.log", "w") as log:
            self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def close(self):
        for process in self._processes.values():
            process.kill()
            process.wait()
