"""The running versions of what cannot change under guests: Open vSwitch, QEMU and the kernel."""

import os
import re
import time
from collections.abc import Iterator, Mapping, Sequence

from hitless_openstack.node.ovn import get_switch_column
from hitless_openstack.node.programs import CommandError, run_program

Prefixes = Mapping[str, Sequence[str]]  # By project.
_POLL_INTERVAL_S = 1.0


def verify_platform(versions: Mapping[str, str], prefixes: Prefixes, timeout_s: float) -> None:
    """After a boot, the daemons that report the versions get `timeout_s` to start."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            problems = list(find_version_problems(versions, prefixes))
            break
        except CommandError:
            if time.monotonic() > deadline:
                raise
        time.sleep(_POLL_INTERVAL_S)
    if problems:
        raise CommandError("; ".join(problems))


def find_version_problems(versions: Mapping[str, str], prefixes: Prefixes) -> Iterator[str]:
    for name, expected in versions.items():
        version = _get_version(name, prefixes)
        if not re.match(rf"{re.escape(expected)}(?!\d)", version):
            yield f"{name} runs version {version}, expected {expected}"


def _get_version(name: str, prefixes: Prefixes) -> str:
    if name == "kernel":
        return os.uname().release
    if name == "openvswitch":
        return get_switch_column(prefixes.get("ovn", ()), "ovs_version")
    output = run_program(*prefixes.get("libvirt", ()), "virsh", "-c", "qemu:///system", "version")
    return output.split()[-1]  # Of "Running hypervisor: QEMU VERSION".
