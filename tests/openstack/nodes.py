"""Nova nodes that boot a real systemd with the shipped units, and share the test's network."""

import shutil
import socket
import sys
from pathlib import Path

from tests.deployment.machines import REPOSITORY, build_boot_command

# A reboot ends the node's PID namespace, and with it every process of the node.
BOOT_LOOP = 'while true; do cat /proc/sys/kernel/random/uuid >boot_id; "$@"; sleep 0.1; done'


def prepare_boot_loop(directory, group, shared_directories):
    """Return the node's command. Its node.toml, state and logs are in `directory`."""
    wants = directory / "units/multi-user.target.wants"
    for path in (wants, directory / "root", directory / "state", directory / "log"):
        path.mkdir(parents=True)
    for unit in ("hitless-node.service", "openstack/nova@.service"):
        shutil.copy(REPOSITORY / "deploy" / unit, wants.parent)
    (wants / "hitless-node.service").symlink_to("../hitless-node.service")
    mounts = [
        *((path, path) for path in (REPOSITORY, *shared_directories)),
        (sys.prefix, "/opt/hitless/current"),
        (directory, "/etc/hitless"),
        (directory / "units", "/etc/systemd/system"),
        (directory / "state", "/var/lib/hitless"),
        (directory / "log", "/var/log"),
    ]
    command = build_boot_command(group, directory / "root", socket.gethostname(), mounts=mounts)
    return ["sh", "-c", BOOT_LOOP, "-", *command]


def find_units(pids):
    return {Path(Path(f"/proc/{pid}/cgroup").read_text().split()[-1]).stem for pid in pids}
