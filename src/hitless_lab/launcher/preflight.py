"""Names what the machine lacks, before anything starts."""

import ipaddress
import os
import pwd
import re
import shutil
import subprocess
from pathlib import Path

from hitless_lab.description import FLOATING_NETWORK, LabDescription, LabError
from hitless_lab.launcher.database import POSTGRES_BIN_DIRECTORY, POSTGRES_USER
from hitless_lab.layout import Layout

_MIN_KERNEL_VERSION = (6, 9)  # For FUSE_NOTIFY_RESEND.
_PACKAGES = {
    "ip": "iproute2",
    "tc": "iproute2",
    "nft": "nftables",
    "nsenter": "util-linux",
    "setpriv": "util-linux",
    "unshare": "util-linux",
    "haproxy": "haproxy",
    "nbdkit": "nbdkit",
    "gcc": "gcc",
    str(POSTGRES_BIN_DIRECTORY / "postgres"): "postgresql-15",
}
_FEATURE_TESTS = {
    "veth (CONFIG_VETH)": "ip link add test type veth",
    "VXLAN (CONFIG_VXLAN)": "ip link add overlay type vxlan external dstport 4789",
    "TUN (CONFIG_TUN, /dev/net/tun)": "ip tuntap add mode tun",
    "tbf (CONFIG_NET_SCH_TBF)": "tc qdisc add dev lo root tbf rate 1mbit burst 9k limit 9k",
    "nftables (CONFIG_NF_TABLES)": "nft add table inet test",
    "policy routing (CONFIG_IP_MULTIPLE_TABLES)": "ip rule add lookup 100",
    "ECMP (CONFIG_IP_ROUTE_MULTIPATH)": "test -e /proc/sys/net/ipv4/fib_multipath_hash_policy",
    "FUSE (CONFIG_FUSE_FS, /dev/fuse)": "true </dev/fuse",
    "userfaultfd (CONFIG_USERFAULTFD)": "test -e /proc/sys/vm/unprivileged_userfaultfd",
}
_HOST_OVERHEAD_MIB = 100  # A lower bound for its six Python processes.


def check_machine(description: LabDescription, layout: Layout) -> None:
    """Raise a LabError that lists every missing requirement."""
    if os.geteuid() != 0:
        raise LabError("the lab needs root, because it creates namespaces; run it with sudo")
    problems = [
        f"the program {program} is missing (Debian package {package})"
        for program, package in _PACKAGES.items()
        if not shutil.which(program)
    ]
    if POSTGRES_USER not in (user.pw_name for user in pwd.getpwall()):
        problems.append(f"the user {POSTGRES_USER} is missing (Debian package postgresql-15)")
    problems = problems or _check_kernel()
    problems += _check_size(description, layout)
    if problems:
        raise LabError("this machine cannot run the lab:\n  " + "\n  ".join(problems))


def _check_kernel() -> list[str]:
    release = os.uname().release
    if tuple(map(int, re.findall(r"\d+", release)[:2])) < _MIN_KERNEL_VERSION:
        return [f"the kernel is {release}, expected {'.'.join(map(str, _MIN_KERNEL_VERSION))}+"]
    script = "\n".join(f"({test}) || echo '{name}'" for name, test in _FEATURE_TESTS.items())
    command = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "sh", "-c", script]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        return [f"namespaces cannot be created (CAP_SYS_ADMIN): {result.stderr.strip()}"]
    return [f"the kernel lacks {name}" for name in result.stdout.splitlines()]


def _check_size(description: LabDescription, layout: Layout) -> list[str]:
    hosts = {node.name for node in description.get_local_nodes("host")}
    required_mib = _HOST_OVERHEAD_MIB * len(hosts)
    required_mib += sum(guest.memory_mib for guest in layout.guests if guest.host in hosts)
    meminfo = Path("/proc/meminfo").read_text()
    available_mib = int(meminfo.partition("MemAvailable:")[2].split()[0]) // 1024
    problems = []
    if required_mib > available_mib:
        problems.append(
            f"the hosts and guests need {required_mib} MiB, but {available_mib} MiB are "
            "available; `hitless lab simulate` takes real sizes"
        )
    if len(layout.guests) > ipaddress.ip_network(FLOATING_NETWORK).num_addresses - 3:
        problems.append(f"{len(layout.guests)} guests exceed the addresses of {FLOATING_NETWORK}")
    return problems
