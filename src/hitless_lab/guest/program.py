"""The files and the hypervisor configuration for each guest runtime."""

import os
import subprocess
from pathlib import Path

from hitless_cloud.services.config import HypervisorConfig
from hitless_lab.guest import image
from hitless_lab.guest.build import build_guest

_PROGRAM_FILE = "hitless-guest"
_EXT4_SUPERBLOCK_MAGIC = slice(1080, 1082)


def build_guest_files(runtime: str, output_directory: Path) -> None:
    program = build_guest(output_directory)
    if runtime == "qemu":
        image.build_image(output_directory, program)


def install_guest_files(runtime: str, build_directory: Path, directory: Path) -> None:
    for name in image.IMAGE_FILES if runtime == "qemu" else (_PROGRAM_FILE,):
        os.link(build_directory / name, directory / name)


def describe_hypervisor(runtime: str, directory: Path) -> HypervisorConfig:
    if runtime == "qemu":
        command = image.build_qemu_command(directory, image.choose_accelerator())
        return HypervisorConfig(command, runtime)
    return HypervisorConfig((str(directory / _PROGRAM_FILE),), runtime)


def read_guest_blocks(volume_path: Path, size: int) -> bytes:
    """Return the start of the guest's data: the volume itself, or a virtual machine's ext4 file."""
    with volume_path.open("rb") as file:
        content = file.read(size)
    if content[_EXT4_SUPERBLOCK_MAGIC] != b"\x53\xef" or any(content[:1024]):
        return content
    command = ["debugfs", "-c", "-R", "cat data", str(volume_path)]
    return subprocess.run(command, capture_output=True, check=False).stdout[:size]
