"""Divides a host's CPU time: each guest has a control group below the node agent's.

However many threads or sessions a guest has, it then competes like one thread. A group is named
after the guest's PID, so a successor finds it without any state.
"""

import contextlib
import os

from hitless_cloud.linux.cgroups import ControlGroup, compute_weight, find_own_group
from hitless_cloud.linux.process_tree import list_children

_NAME_PREFIX = "guest-"
_PARENT_VARIABLE = "HITLESS_PARENT_GROUP"  # The path of the group that the hypervisor has left.


def find_parent_group() -> ControlGroup | None:
    """Return None in the root group, which belongs to the init system."""
    group = find_own_group()
    if group is not None and _PARENT_VARIABLE in os.environ:
        return group._replace(path=os.environ[_PARENT_VARIABLE])
    return None if group is None or group.is_root() else group


def leave_parent_group() -> None:
    """Move this process to the root group, if it has access. Blocks, and raises OSError."""
    if (parent := find_parent_group()) and (root := parent.find_root()):
        root.add_process(0)
        os.environ[_PARENT_VARIABLE] = parent.path


def rejoin_parent_group() -> None:
    """Undo `leave_parent_group` of this process or of its parent. Blocks, and raises OSError."""
    if _PARENT_VARIABLE in os.environ and (parent := find_parent_group()):
        parent.add_process(0)
        del os.environ[_PARENT_VARIABLE]


def get_group_environment() -> dict[str, str]:
    """Return the variables that a child needs for `rejoin_parent_group`."""
    return {name: os.environ[name] for name in (_PARENT_VARIABLE,) if name in os.environ}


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
    """Give a group to a guest that started without one. Blocks."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
        with open(f"/proc/{pid}/cgroup") as file:
            is_grouped = f"/{_NAME_PREFIX}{pid}\n" in file.read()
        if not is_grouped:
            _add_process_tree(create_guest_group(parent, pid, nice), pid)


def _add_process_tree(group: ControlGroup, pid: int) -> None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        group.add_process(pid)  # First, so that its later children start in the group.
        for child_pid in list_children(pid):
            _add_process_tree(group, child_pid)
