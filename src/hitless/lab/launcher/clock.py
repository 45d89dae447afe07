"""Skews the wall clock of a node's dynamically linked programs."""

import os
import struct
from pathlib import Path

from hitless.lab.description import LabDescription, LabNode
from hitless.lab.launcher.commands import run_program
from hitless.lab.launcher.node_init import NODE_MOUNT

_LIBRARY = "clock-skew.so"
_OFFSET_FILE = "clock-offset"


async def build_skew_library(description: LabDescription) -> None:
    if description.scenario.uses_action("skew_clock"):
        await run_program(
            *("gcc", "-O2", "-shared", "-fPIC", "-D_GNU_SOURCE", "-Wall", "-Wextra"),
            f'-DOFFSET_FILE="{NODE_MOUNT}/config/{_OFFSET_FILE}"',
            *(
                "-o",
                Path(description.directory, _LIBRARY),
                Path(__file__).with_name("clock_skew.c"),
            ),
        )


def configure_clock(description: LabDescription, node: LabNode) -> dict[str, str]:
    """Return the environment variables that the node's programs need."""
    if not description.scenario.uses_action("skew_clock"):
        return {}
    os.link(Path(description.directory, _LIBRARY), node.config_directory / _LIBRARY)
    (node.config_directory / _OFFSET_FILE).touch()
    set_clock_offset(node, 0)
    return {"LD_PRELOAD": f"{NODE_MOUNT}/config/{_LIBRARY}"}


def set_clock_offset(node: LabNode, offset_s: float) -> None:
    with open(node.config_directory / _OFFSET_FILE, "r+b") as file:
        file.write(struct.pack("q", round(offset_s)))
