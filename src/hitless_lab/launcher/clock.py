"""Skews the wall clock of a node's dynamically linked programs."""

import struct
from pathlib import Path

from hitless_lab.description import LabDescription, LabNode
from hitless_lab.launcher.commands import install_library
from hitless_lab.launcher.node_init import NODE_MOUNT

CLOCK_SKEW_SOURCE = Path(__file__).with_name("clock_skew.c")
_OFFSET_FILE = "clock-offset"


def install_clock_skew(description: LabDescription, node: LabNode) -> list[str]:
    """Return the libraries that the node's programs must preload."""
    if not description.scenario.uses_action("skew_clock"):
        return []
    (node.config_directory / _OFFSET_FILE).touch()
    set_clock_offset(node, 0)
    definition = f'-DOFFSET_FILE="{NODE_MOUNT}/config/{_OFFSET_FILE}"'
    return [install_library(description, node, CLOCK_SKEW_SOURCE, definition)]


def set_clock_offset(node: LabNode, offset_s: float) -> None:
    with open(node.config_directory / _OFFSET_FILE, "r+b") as file:
        file.write(struct.pack("q", round(offset_s)))
