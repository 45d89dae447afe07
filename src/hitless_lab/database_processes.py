"""PostgreSQL's programs on a control node, from the process table."""

import contextlib

from hitless_lab.description import LabNode

_CLONE_PROGRAMS = ("pg_basebackup", "pg_rewind")


def read_program_name(node: LabNode, pid: int | str) -> str:
    """Return "" for a process that has exited. `pid` is of the node's own namespace."""
    with contextlib.suppress(OSError):
        return (node.proc_directory / f"{pid}/comm").read_text().rstrip("\n")
    return ""


def is_cloning_database(node: LabNode) -> bool:
    """Whether `node` copies data from another server. False if it is off, or on another machine."""
    with contextlib.suppress(OSError):
        pids = (path.name for path in node.proc_directory.iterdir() if path.name.isdigit())
        return any(read_program_name(node, pid) in _CLONE_PROGRAMS for pid in pids)
    return False
