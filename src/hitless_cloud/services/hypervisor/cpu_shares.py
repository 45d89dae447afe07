"""Divides a host's CPU time: each guest has a control group below the hypervisor's own.

However many threads or sessions a guest has, it then competes like one thread. A group is named
after the guest's PID, so a successor finds it without any state.
"""

import contextlib
import os

from hitless.linux.cgroups import ControlGroup, compute_weight, find_own_group

_NAME_PREFIX = "guest-"


def find_parent_group() -> ControlGroup | None:
    """Return None in the root group, which belongs to the init system."""
    group = find_own_group()
    return None if group is None or group.is_root() else group


def create_guest_group(parent: ControlGroup, pid: int, nice: int) -> ControlGroup:
    return parent.create_child(f"{_NAME_PREFIX}{pid}", compute_weight(nice))


def get_guest_group(parent: ControlGroup, pid: int) -> ControlGroup:
    return parent.get_child(f"{_NAME_PREFIX}{pid}")


def remove_stale_groups(parent: ControlGroup) -> None:
    """Remove the groups of exited guests, replaced QEMU processes and failed launches. Blocks."""
    names = {name for name in parent.list_children() if name.startswith(_NAME_PREFIX)}
    for name in names:
        if not os.path.exists(f"/proc/{name.removeprefix(_NAME_PREFIX)}"):
            parent.get_child(name).remove_tree()


def ensure_guest_group(parent: ControlGroup, pid: int, nice: int) -> None:
    """Give a group to a guest that started without one, as under hitless 0.1.0. Blocks."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
        with open(f"/proc/{pid}/cgroup") as file:
            is_grouped = f"/{_NAME_PREFIX}{pid}\n" in file.read()
        if not is_grouped:
            _add_process_tree(create_guest_group(parent, pid, nice), pid)


def _add_process_tree(group: ControlGroup, pid: int) -> None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        group.add_process(pid)  # First, so that its later children start in the group.
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with open(f"/proc/{pid}/task/{thread_id}/children") as file:
                for child_pid in file.read().split():
                    _add_process_tree(group, int(child_pid))
