"""PID 1 of a node. It reaps orphans and supervises units as systemd does with KillMode=process.

SIGINT asks for a reboot. While the file /run/hold-UNIT exists, that unit is not restarted. There is
one of these processes for each node, so it imports little.
"""

import contextlib
import json
import os
import select
import signal
import socket
import sys
import time
from typing import Any

from hitless_cloud.linux import libc
from hitless_cloud.linux.cgroups import ControlGroup
from hitless_lab.time_slice import shorten_time_slice

_CGROUP_MOUNT = "/sys/fs/cgroup"
NODE_MOUNT = "/run/node"  # The node's directory, for programs that cannot traverse its parents.
VENV_MOUNT = "/run/venv"  # sys.prefix, likewise.
PYTHON_MOUNT = "/run/python"  # sys.base_prefix, likewise.
BOOT_FILE = "config/boot.json"
BOOT_ID_FILE = "/run/boot_id"
HOLD_FILE_PREFIX = "/run/hold-"
REBOOT_EXIT_CODE = 75
_RESTART_DELAY_S = 0.1
_MIN_START_INTERVAL_S = 1.0
_STOP_TIMEOUT_S = 3.0
_MIN_PRIORITY_INTERVAL_S, _MAX_PRIORITY_INTERVAL_S = 0.25, 4.0


def _write_log(message: str) -> None:
    print(f"{time.time():.3f} {message}", flush=True)


def _spawn_process(command: list[str], environment: dict[str, str], log_path: str) -> int:
    actions = [
        (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
        (os.POSIX_SPAWN_OPEN, 1, log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
        (os.POSIX_SPAWN_DUP2, 1, 2),
    ]
    return os.posix_spawnp(
        command[0],
        command,
        {**os.environ, **environment},
        file_actions=actions,
        setsid=True,
        setsigdef=(signal.SIGPIPE, signal.SIGXFSZ),
    )


class _Unit:
    def __init__(self, definition: dict[str, Any]) -> None:
        self.name: str = definition["name"]
        self.drain_signal: int = definition["drain_signal"]
        self.watchdog_s: float = definition["watchdog_s"]
        self.pid = 0
        self.deadline = 0.0  # Of the next start, or of the watchdog while the unit runs.
        self._definition = definition
        self._started_at = 0.0

    def handle_deadline(self) -> None:
        now = time.monotonic()
        if self.pid:
            _write_log(f"{self.name} was unresponsive for watchdog_s={self.watchdog_s}")
            os.kill(self.pid, signal.SIGKILL)
            self.deadline = float("inf")
        elif os.path.exists(HOLD_FILE_PREFIX + self.name):
            self.deadline = now + _RESTART_DELAY_S
        else:
            environment = self._definition["environment"]
            if self.watchdog_s:
                environment["NOTIFY_SOCKET"] = f"@notify-{self.name}"
                environment["WATCHDOG_USEC"] = str(int(self.watchdog_s * 1e6))
            log_path = f"{NODE_MOUNT}/logs/{self.name}.log"
            self.pid = _spawn_process(self._definition["command"], environment, log_path)
            self._started_at, self.deadline = now, float("inf")

    def handle_exit(self, status: int) -> None:
        _write_log(f"{self.name} exited with {os.waitstatus_to_exitcode(status)}")
        self.pid = 0
        earliest_start = self._started_at + _MIN_START_INTERVAL_S
        self.deadline = max(earliest_start, time.monotonic() + _RESTART_DELAY_S)


def _mount_filesystems(directory: str, lab_directory: str) -> None:
    """Give the node its own /run and /proc, and hide the files of the other nodes."""
    libc.unshare(libc.CLONE_NEWNS | libc.CLONE_NEWUTS | libc.CLONE_NEWIPC)
    libc.mount("none", "/", flags=libc.MS_REC | libc.MS_PRIVATE)
    libc.mount("proc", "/proc", "proc")
    sources = {
        NODE_MOUNT: directory,
        directory: directory,
        VENV_MOUNT: sys.prefix,
        PYTHON_MOUNT: sys.base_prefix,
    }
    descriptors = {target: os.open(path, os.O_PATH) for target, path in sources.items()}
    for target in ("/dev/shm", lab_directory, "/run"):
        libc.mount("tmpfs", target, "tmpfs")
    for target, descriptor in descriptors.items():
        os.makedirs(target)
        libc.mount(f"/proc/self/fd/{descriptor}", target, flags=libc.MS_BIND | libc.MS_REC)
        os.close(descriptor)


def _boot_node(boot: dict[str, Any], boot_id: str) -> None:
    socket.sethostname(boot["name"])
    os.setpriority(os.PRIO_PROCESS, 0, boot["nice"])  # The node agent passes it to its services.
    if boot["nice"]:  # The machine is crowded, and each step of a switch wakes a process.
        shorten_time_slice()
    os.sched_setaffinity(0, boot["cpus"])
    os.environ.update(boot["environment"])
    files = {f"/proc/sys/{name}": value for name, value in boot["sysctls"].items()}
    for path, value in {**files, BOOT_ID_FILE: boot_id}.items():
        with open(path, "w") as file:
            file.write(f"{value}\n")
    sys.stdin.read()  # Ends once the node's links exist.
    for command in boot["boot_commands"]:
        pid = _spawn_process(command, {}, f"{NODE_MOUNT}/logs/init.log")
        if code := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]):
            sys.exit(f"error: the boot command {command} exited with {code}")


def _reap_children(units: list[_Unit]) -> bool:
    """Return whether any child remains."""
    with contextlib.suppress(ChildProcessError):
        while True:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if not pid:
                return True
            for unit in units:
                if unit.pid == pid:
                    unit.handle_exit(status)
    return False


def _prioritize_sessions(nice: int, known_names: set[str]) -> set[str]:
    """Set the weight of each session, which CONFIG_SCHED_AUTOGROUP schedules as a unit.

    A process gets it once it sleeps, so that its start does not compete with those that serve.
    Returns the PIDs that have it.
    """
    names = {name for name in os.listdir("/proc") if name.isdigit() and name != "1"}
    for name in names - known_names:
        with contextlib.suppress(OSError):
            with open(f"/proc/{name}/stat") as file:
                if file.read().rpartition(") ")[2][0] != "S":
                    names.remove(name)
                    continue
            with open(f"/proc/{name}/autogroup", "w") as file:
                file.write(str(nice))
    return names


def _supervise_units(units: list[_Unit], nice: int, *, starts_sessions: bool) -> None:
    """Return when a reboot is requested."""
    signals, signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(signal_writer, warn_on_full_buffer=False)
    for number in (signal.SIGCHLD, signal.SIGINT):
        signal.signal(number, lambda *_: None)
    watched = {}
    for unit in units:
        if unit.watchdog_s:
            listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            listener.bind(f"\0notify-{unit.name}")
            watched[listener.detach()] = unit
    known_names: set[str] = set()
    idle_s = _MIN_PRIORITY_INTERVAL_S if nice else 3600
    while True:
        _reap_children(units)
        for unit in units:
            if unit.deadline <= time.monotonic():
                unit.handle_deadline()
        if nice:
            # Backs off, since hundreds of nodes that poll use much of a core.
            previous_names, known_names = known_names, _prioritize_sessions(nice, known_names)
            idle_s = min(idle_s * 2, _MAX_PRIORITY_INTERVAL_S)
            if starts_sessions or known_names - previous_names:
                idle_s = _MIN_PRIORITY_INTERVAL_S
        timeout_s = min(idle_s, *(unit.deadline - time.monotonic() for unit in units))
        for descriptor in select.select([signals, *watched], [], [], max(0, timeout_s))[0]:
            content = os.read(descriptor, 4096)
            if descriptor == signals:
                if signal.SIGINT in content:
                    return
            elif (unit := watched[descriptor]).pid:
                unit.deadline = time.monotonic() + unit.watchdog_s


def _stop_processes(units: list[_Unit]) -> None:
    draining = [unit for unit in units if unit.drain_signal and unit.pid]
    for unit in draining:
        os.kill(unit.pid, unit.drain_signal)
    deadline = time.monotonic() + _STOP_TIMEOUT_S
    while any(unit.pid for unit in draining) and time.monotonic() < deadline:
        time.sleep(0.01)
        _reap_children(units)
    with contextlib.suppress(ProcessLookupError):
        os.kill(-1, signal.SIGTERM)  # Reaches only this node's PID namespace.
    deadline = time.monotonic() + _STOP_TIMEOUT_S
    while _reap_children(units) and time.monotonic() < deadline:
        time.sleep(0.01)


def main() -> None:
    if os.getpid() != 1:
        sys.exit("error: a node's init must be PID 1 of its own PID namespace")
    directory, lab_directory, boot_id, encoded_group = sys.argv[1:]
    if group_fields := json.loads(encoded_group):
        ControlGroup(*group_fields).add_calling_thread()
    _mount_filesystems(directory, lab_directory)
    if not group_fields and os.path.isdir(_CGROUP_MOUNT):
        # The hosts would share the caller's group, in which their guests' PIDs are not unique.
        libc.mount("tmpfs", _CGROUP_MOUNT, "tmpfs", libc.MS_RDONLY)
    with open(f"{directory}/{BOOT_FILE}") as file:
        boot = json.load(file)
    _boot_node(boot, boot_id)
    _write_log(f"booted with boot_id={boot_id}")
    units = [_Unit(definition) for definition in boot["units"]]
    _supervise_units(units, boot["nice"], starts_sessions=boot["starts_sessions"])
    _write_log("rebooting")
    _stop_processes(units)
    os._exit(REBOOT_EXIT_CODE)


if __name__ == "__main__":
    main()
