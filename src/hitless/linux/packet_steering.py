"""Receive packet steering (RPS): which CPU processes the packets that an interface receives."""

import contextlib
import ctypes
import os

from hitless.linux import libc

_SYS_FSOPEN, _SYS_FSCONFIG, _SYS_FSMOUNT = 430, 431, 432  # The same on every architecture.
_CLOEXEC, _FSCONFIG_CMD_CREATE = 1, 6


def _mount_sysfs() -> int:
    """Return a detached sysfs of the caller's network namespace; /sys may show another one."""
    call = libc.library.syscall
    context = libc.check_result(call(_SYS_FSOPEN, b"sysfs", _CLOEXEC), "fsopen(sysfs)")
    try:
        arguments = (context, _FSCONFIG_CMD_CREATE, None, None, ctypes.c_long(0))
        libc.check_result(call(_SYS_FSCONFIG, *arguments), "fsconfig(sysfs)")
        return libc.check_result(call(_SYS_FSMOUNT, context, _CLOEXEC, 0), "fsmount(sysfs)")
    finally:
        os.close(context)


def set_receive_cpu(interface_name: str, cpu: int) -> None:
    """Process all packets of a single-queue interface on `cpu`. Blocks, and raises OSError."""
    mask = f"{1 << cpu % 32:x}" + ",00000000" * (cpu // 32)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, root := _mount_sysfs())
        path = f"class/net/{interface_name}/queues/rx-0/rps_cpus"
        stack.callback(os.close, descriptor := os.open(path, os.O_WRONLY, dir_fd=root))
        os.write(descriptor, mask.encode())
