"""The process that forks guests, so that the hypervisor's relay never waits for a namespace.

It enters a minimal root file system, then forks once for each socket that arrives on its standard
input, and exits at EOF. The child talks to the hypervisor over that socket:

    hypervisor  Sandbox
    child       "ready" with (pidfd, network namespace) and the requested devices, or an error
    hypervisor  (command, environment, descriptor numbers) with those descriptors
    child       EOF as it executes the command, or an error

It runs without site-packages, and imports everything before its root changes.
"""

import contextlib
import fcntl
import marshal
import os
import resource
import signal
import socket
import stat
import sys
from collections.abc import Sequence
from typing import NamedTuple, NoReturn

from hitless.linux.scheduling import set_session_nice
from hitless.protocol.guest import VOLUME_DESCRIPTOR
from hitless_cloud.linux import fuse, libc, seccomp, tun
from hitless_cloud.linux.cgroups import ControlGroup
from hitless_cloud.services.hypervisor.cpu_shares import (
    create_guest_group,
    find_parent_group,
    rejoin_parent_group,
)

READY = b"ready"
GUEST_INTERFACE = "eth0"
VOLUME_PATH = "/volume"
MAX_REQUEST_BYTES = 128 << 10
QEMU_NICE = -10  # A virtual CPU must not queue behind the host's other work, such as an upgrade.
NICE_BY_RUNTIME = {"process": 0, "qemu": QEMU_NICE}
_MAX_GUEST_TASKS = 256
_DESCRIPTOR_LIMIT = 16  # A program receives its descriptors under lower numbers.
_SIOCGSKNS = 0x894C
_STAGING_ROOT = "/sys"  # Exists everywhere, and holds nothing that the new root needs.
_SYSTEM_DIRECTORIES = ("/usr", "/bin", "/lib", "/lib64")
_DEVICES = {"null": (1, 3), "zero": (1, 5), "urandom": (1, 9)}
_KVM_DEVICE = (10, 232)
_READ_ONLY = libc.MS_REMOUNT | libc.MS_BIND | libc.MS_RDONLY | libc.MS_NOSUID


class Sandbox(NamedTuple):
    """The devices to create, in the order in which their descriptors are returned."""

    address: str
    queue_length: int
    host_interface: str  # Empty for none.
    host_mtu: int
    guest_mtu: int  # 0 for no TUN inside.
    has_volume: bool


def get_user_id(address: str) -> int:
    """Return the user and group ID of the guest with the private `address`."""
    return 0x4000_0000 | int.from_bytes(socket.inet_aton(address)) & 0x3FFF_FFFF


def main(runtime: str, paths: Sequence[str]) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    requests = socket.socket(fileno=0)
    device_directory = os.open("/dev", os.O_PATH)
    own_pidfd = os.pidfd_open(os.getpid())
    is_qemu = runtime == "qemu"
    proc_directory = os.open("/proc", os.O_PATH)
    # In cgroup v2, a thread can enter a guest's group only from within the parent group.
    with contextlib.suppress(OSError):  # `_enter_own_group` reports the consequence.
        rejoin_parent_group()
    parent_group = find_parent_group()
    parent_group = parent_group and parent_group.open_directory()
    _enter_minimal_root(paths, _DEVICES | {"kvm": _KVM_DEVICE} if is_qemu else _DEVICES)
    # Keyrings are shared across namespaces, and outlive a guest whose user ID is reused.
    seccomp.deny_keyring_calls()
    if not is_qemu:
        # A write to the volume is durable when it returns. FUSE would still lock the file for each
        # `fsync`, which serializes parallel writers (journal/design/volume-requests.md).
        with contextlib.suppress(OSError):
            seccomp.skip_sync_calls(range(VOLUME_DESCRIPTOR, VOLUME_DESCRIPTOR + 1))
    while descriptors := socket.recv_fds(requests, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as channel:
            # As init of its own PID namespace, a guest takes its descendants along when it dies.
            libc.unshare(libc.CLONE_NEWPID)
            if os.fork() == 0:
                if parent_group is not None:
                    _enter_own_group(parent_group, proc_directory, NICE_BY_RUNTIME[runtime])
                _run_child(channel, device_directory, is_qemu=is_qemu)
            libc.setns(own_pidfd, libc.CLONE_NEWPID)


def _enter_own_group(parent: ControlGroup, proc_directory: int, nice: int) -> None:
    try:
        pid = int(os.readlink("self", dir_fd=proc_directory))  # As the hypervisor sees it.
        create_guest_group(parent, pid, nice).add_calling_thread()
    except OSError as error:
        print(f"a guest starts without a control group: {error}", file=sys.stderr, flush=True)


def _enter_minimal_root(paths: Sequence[str], devices: dict[str, tuple[int, int]]) -> None:
    os.umask(0)
    libc.unshare(libc.CLONE_NEWNS)
    libc.mount("", "/", flags=libc.MS_REC | libc.MS_PRIVATE)
    libc.mount("root", _STAGING_ROOT, "tmpfs", libc.MS_NOSUID, "mode=755,size=64k")
    os.chdir(_STAGING_ROOT)
    for directory in _SYSTEM_DIRECTORIES:
        if os.path.islink(directory):
            os.symlink(os.readlink(directory), f".{directory}")
        elif os.path.isdir(directory):
            os.mkdir(f".{directory}")
            _bind_read_only(directory)
    for path in paths:
        if os.path.isfile(path) and not os.path.lexists(f".{path}"):
            os.makedirs(f".{os.path.dirname(path)}", exist_ok=True)
            os.mknod(f".{path}")
            _bind_read_only(path)
    for directory in ("dev", "proc"):
        os.makedirs(directory, exist_ok=True)
    for name, numbers in devices.items():
        os.mknod(f"dev/{name}", stat.S_IFCHR | 0o666, os.makedev(*numbers))
    os.mknod(f".{VOLUME_PATH}")
    libc.pivot_root(".", ".")
    libc.umount(".", libc.MNT_DETACH)
    os.chdir("/")
    libc.mount("", "/", flags=_READ_ONLY)


def _bind_read_only(path: str) -> None:
    libc.mount(path, f".{path}", flags=libc.MS_BIND)
    libc.mount("", f".{path}", flags=_READ_ONLY | libc.MS_NODEV)


def _run_child(channel: socket.socket, device_directory: int, *, is_qemu: bool) -> NoReturn:
    try:
        null = os.open("/dev/null", os.O_RDWR)
        for standard_descriptor in (0, 1, 2):
            os.dup2(null, standard_descriptor)
        os.setsid()
        moved = fcntl.fcntl(channel, fcntl.F_DUPFD_CLOEXEC, _DESCRIPTOR_LIMIT)
        channel.close()
        channel = socket.socket(fileno=moved)
        sandbox = Sandbox(*marshal.loads(channel.recv(MAX_REQUEST_BYTES)))
        _create_devices(channel, device_directory, sandbox)
        if is_qemu:
            _prepare_for_qemu()
        _execute_guest(channel, sandbox)
    except Exception as error:
        channel.send(f"{type(error).__name__}: {error}".encode())
    finally:
        os._exit(1)


def _prepare_for_qemu() -> None:
    # QEMU opens its descriptors by path. It sees only its own PID namespace.
    libc.mount("proc", "/proc", "proc", libc.MS_NOSUID | libc.MS_NODEV, "subset=pid")
    set_session_nice(os.getpid(), QEMU_NICE)


def _create_devices(channel: socket.socket, device_directory: int, sandbox: Sandbox) -> None:
    def create_tun(name: str, mtu: int) -> int:
        return tun.create_tun(name, mtu, sandbox.queue_length, device_directory)

    devices = []
    if sandbox.host_interface:
        devices.append(create_tun(sandbox.host_interface, sandbox.host_mtu))
    libc.unshare(libc.CLONE_NEWNET | libc.CLONE_NEWNS | libc.CLONE_NEWIPC)
    if sandbox.guest_mtu:
        devices.append(create_tun(GUEST_INTERFACE, sandbox.guest_mtu))
        tun.bind_to_namespace(devices[-1])
        tun.configure_default_interface(GUEST_INTERFACE, sandbox.address)
    if sandbox.has_volume:
        devices.append(fuse.mount_file(VOLUME_PATH, get_user_id(sandbox.address), device_directory))
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        descriptors = [os.pidfd_open(os.getpid()), fcntl.ioctl(probe, _SIOCGSKNS), *devices]
    socket.send_fds(channel, [READY], descriptors)
    # With its own copy of the FUSE descriptor, it would wait forever for a dead hypervisor.
    for descriptor in descriptors:
        os.close(descriptor)


def _execute_guest(channel: socket.socket, sandbox: Sandbox) -> NoReturn:
    request, descriptors, _, _ = socket.recv_fds(channel, MAX_REQUEST_BYTES, _DESCRIPTOR_LIMIT)
    command, environment, targets = marshal.loads(request)
    user_id = get_user_id(sandbox.address)
    resource.setrlimit(resource.RLIMIT_NPROC, (_MAX_GUEST_TASKS, _MAX_GUEST_TASKS))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.umask(0o077)
    os.setgroups([])
    os.setresgid(user_id, user_id, user_id)
    os.setresuid(user_id, user_id, user_id)
    libc.prctl(libc.PR_SET_NO_NEW_PRIVS, 1)
    sources = dict(zip(targets, descriptors, strict=True))
    if sandbox.has_volume:
        sources[VOLUME_DESCRIPTOR] = os.open(VOLUME_PATH, os.O_RDWR)
        os.fstat(sources[VOLUME_DESCRIPTOR])  # The kernel serializes writes beyond the known size.
    copies = [fcntl.fcntl(source, fcntl.F_DUPFD, _DESCRIPTOR_LIMIT) for source in sources.values()]
    os.closerange(3, _DESCRIPTOR_LIMIT)
    for target, copy in zip(sources, copies, strict=True):
        os.dup2(copy, target)
    os.closerange(_DESCRIPTOR_LIMIT, channel.fileno())
    os.closerange(channel.fileno() + 1, 1 << 30)
    for number in (signal.SIGCHLD, signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(number, signal.SIG_DFL)
    os.execve(command[0], command, environment)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
