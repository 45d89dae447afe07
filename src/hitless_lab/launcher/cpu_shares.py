"""Gives each node a control group, so that its CPU share does not depend on its process count."""

import contextlib
import fcntl
import os
import uuid
from collections.abc import Callable

from hitless_cloud.linux.cgroups import DEFAULT_WEIGHT, ControlGroup, find_own_group
from hitless_lab.description import LabNode
from hitless_lab.launcher.units import count_cpus

_NAME_PREFIX = "hitless-lab-"


class NodeGroups:
    """Does nothing where the caller's own group cannot have children."""

    def __init__(self, *, is_enabled: bool) -> None:
        self._group: ControlGroup | None = None
        if not is_enabled:
            return
        try:
            if (parent := find_own_group()) is None:
                raise OSError("this process has no writable group with the CPU controller")
            weight = DEFAULT_WEIGHT * count_cpus()
            self._group = create_lab_group(parent, lambda name: parent.create_child(name, weight))
        except OSError as error:
            print(f"warning: the nodes have no control groups: {error}", flush=True)

    def create_group(self, node: LabNode) -> ControlGroup | None:
        return self._group.create_child(node.name, DEFAULT_WEIGHT) if self._group else None

    def remove_group(self, node: LabNode) -> None:
        if self._group:
            self._group.get_child(node.name).remove_tree()

    def close(self) -> None:
        if self._group:
            self._group.remove_tree()


def create_lab_group(
    parent: ControlGroup, create_child: Callable[[str], ControlGroup]
) -> ControlGroup:
    """Also removes the groups of killed labs. A lab locks its group's directory until it exits."""
    parent_lock = _lock_group(parent, fcntl.LOCK_EX)
    try:
        for name in parent.list_children():
            if name.startswith(_NAME_PREFIX):
                with contextlib.suppress(OSError):
                    os.close(_lock_group(parent.get_child(name), fcntl.LOCK_EX | fcntl.LOCK_NB))
                    parent.get_child(name).remove_tree()
        group = create_child(_NAME_PREFIX + uuid.uuid4().hex[:12])
        _lock_group(group, fcntl.LOCK_EX)
        return group
    finally:
        os.close(parent_lock)


def _lock_group(group: ControlGroup, operation: int) -> int:
    descriptor = os.open(group.path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, operation)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor
