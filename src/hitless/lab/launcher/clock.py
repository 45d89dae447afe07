"""Skews the wall clock of a node's dynamically linked programs."""

import os
import struct
from pathlib import Path

from hitless.lab.description import LabDescription, LabNode
from hitless.lab.launcher.commands import compile_library
from hitless.lab.launcher.node_init import NODE_MOUNT

_LIBRARY = "clock-skew.so"
_OFFSET_FILE = "clock-offset"


def configure_clock(description: LabDescription, node: LabNode) -> dict[str, str]:
    """Return the environment variables that the node's programs need."""
    if not description.scenario.uses_action("skew_clock"):
        return {}
    library_path = Path(description.directory, _LIBRARY)
    if not library_path.exists():
        definition = f'-DOFFSET_FILE="{NODE_MOUNT}/config/{_OFFSET_FILE}"'
        compile_library("clock_skew.c", library_path, definition)
    os.link(library_path, node.config_directory / _LIBRARY)
    (node.config_directory / _OFFSET_FILE).touch()
    set_clock_offset(node, 0)
    return {"LD_PRELOAD": f"{NODE_MOUNT}/config/{_LIBRARY}"}


def set_clock_offset(node: LabNode, offset_s: float) -> None:
    with open(node.config_directory / _OFFSET_FILE, "r+b") as file:
        file.write(struct.pack("q", round(offset_s)))
