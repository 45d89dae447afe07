"""The process that forks guests, so that the hypervisor's relay never waits for a namespace.

It enters a minimal root file system, then forks once for each socket that arrives on its standard
input, and exits at EOF. The child talks to the hypervisor over that socket:

    hypervisor  (address, host interface, host MTU, guest MTU, queue length)
    child       "ready" with (pidfd, network namespace, host TUN, guest TUN, FUSE), or an error
    hypervisor  (command, environment) with (memory, control socket)
    child       EOF as it executes the command, or an error

It runs without site-packages, and imports everything before its root changes.
"""

import fcntl
import marshal
import os
import resource
import signal
import socket
import stat
import sys
from typing import NoReturn

from hitless.linux import fuse, libc, tun
from hitless.protocol.guest import CONTROL_DESCRIPTOR, MEMORY_DESCRIPTOR, VOLUME_DESCRIPTOR

READY = b"ready"
GUEST_INTERFACE = "eth0"
VOLUME_PATH = "/volume"
MAX_REQUEST_BYTES = 128 << 10
_MAX_GUEST_TASKS = 64
_SIOCGSKNS = 0x894C
_STAGING_ROOT = "/sys"  # Exists everywhere, and holds nothing that the new root needs.
_SYSTEM_DIRECTORIES = ("/usr", "/bin", "/lib", "/lib64")
_DEVICE_MINORS = {"null": 3, "zero": 5, "urandom": 9}
_READ_ONLY = libc.MS_REMOUNT | libc.MS_BIND | libc.MS_RDONLY | libc.MS_NOSUID


def get_user_id(address: str) -> int:
    """Return the user and group ID of the guest with the private `address`."""
    return 0x4000_0000 | int.from_bytes(socket.inet_aton(address)) & 0x3FFF_FFFF


def main(program: str) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    requests = socket.socket(fileno=0)
    device_directory = os.open("/dev", os.O_PATH)
    own_pidfd = os.pidfd_open(os.getpid())
    _enter_minimal_root(program)
    while descriptors := socket.recv_fds(requests, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as channel:
            # As init of its own PID namespace, a guest takes its descendants along when it dies.
            libc.unshare(libc.CLONE_NEWPID)
            if os.fork() == 0:
                _run_child(channel, device_directory)
            libc.setns(own_pidfd, libc.CLONE_NEWPID)


def _enter_minimal_root(program: str) -> None:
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
    if not os.path.lexists(f".{program}"):
        os.makedirs(f".{os.path.dirname(program)}", exist_ok=True)
        os.mknod(f".{program}")
        _bind_read_only(program)
    os.makedirs("dev", exist_ok=True)
    for name, minor in _DEVICE_MINORS.items():
        os.mknod(f"dev/{name}", stat.S_IFCHR | 0o666, os.makedev(1, minor))
    os.mknod(f".{VOLUME_PATH}")
    libc.pivot_root(".", ".")
    libc.umount(".", libc.MNT_DETACH)
    os.chdir("/")
    libc.mount("", "/", flags=_READ_ONLY)


def _bind_read_only(path: str) -> None:
    libc.mount(path, f".{path}", flags=libc.MS_BIND)
    libc.mount("", f".{path}", flags=_READ_ONLY | libc.MS_NODEV)


def _run_child(channel: socket.socket, device_directory: int) -> NoReturn:
    try:
        null = os.open("/dev/null", os.O_RDWR)
        for standard_descriptor in (0, 1, 2):
            os.dup2(null, standard_descriptor)
        os.setsid()
        # Clear of the numbers that the guest receives its descriptors under.
        moved = fcntl.fcntl(channel, fcntl.F_DUPFD_CLOEXEC, VOLUME_DESCRIPTOR + 1)
        channel.close()
        channel = socket.socket(fileno=moved)
        address, *interface = marshal.loads(channel.recv(MAX_REQUEST_BYTES))
        _create_devices(channel, device_directory, address, *interface)
        _execute_guest(channel, get_user_id(address))
    except Exception as error:
        channel.send(f"{type(error).__name__}: {error}".encode())
    finally:
        os._exit(1)


def _create_devices(
    channel: socket.socket,
    device_directory: int,
    address: str,
    host_interface: str,
    host_mtu: int,
    guest_mtu: int,
    queue_length: int,
) -> None:
    host_tun = tun.create_tun(host_interface, host_mtu, queue_length, device_directory)
    libc.unshare(libc.CLONE_NEWNET | libc.CLONE_NEWNS | libc.CLONE_NEWIPC)
    guest_tun = tun.create_tun(GUEST_INTERFACE, guest_mtu, queue_length, device_directory)
    tun.configure_default_interface(GUEST_INTERFACE, address)
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        namespace = fcntl.ioctl(probe, _SIOCGSKNS)
    volume = fuse.mount_file(VOLUME_PATH, get_user_id(address), device_directory)
    descriptors = [os.pidfd_open(os.getpid()), namespace, host_tun, guest_tun, volume]
    socket.send_fds(channel, [READY], descriptors)
    # With its own copy of the FUSE descriptor, it would wait forever for a dead hypervisor.
    for descriptor in descriptors:
        os.close(descriptor)


def _execute_guest(channel: socket.socket, user_id: int) -> NoReturn:
    request, (memory, control), _, _ = socket.recv_fds(channel, MAX_REQUEST_BYTES, 2)
    command, environment = marshal.loads(request)
    resource.setrlimit(resource.RLIMIT_NPROC, (_MAX_GUEST_TASKS, _MAX_GUEST_TASKS))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.umask(0o077)
    os.setgroups([])
    os.setresgid(user_id, user_id, user_id)
    os.setresuid(user_id, user_id, user_id)
    libc.prctl(libc.PR_SET_NO_NEW_PRIVS, 1)
    sources = {
        MEMORY_DESCRIPTOR: memory,
        CONTROL_DESCRIPTOR: control,
        VOLUME_DESCRIPTOR: os.open(VOLUME_PATH, os.O_RDWR),
    }
    end = VOLUME_DESCRIPTOR + 1
    copies = {target: fcntl.fcntl(source, fcntl.F_DUPFD, end) for target, source in sources.items()}
    for target, copy in copies.items():
        os.dup2(copy, target)
    os.closerange(end, channel.fileno())
    os.closerange(channel.fileno() + 1, 1 << 30)
    for number in (signal.SIGCHLD, signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(number, signal.SIG_DFL)
    os.execve(command[0], command, environment)


if __name__ == "__main__":
    main(sys.argv[1])
