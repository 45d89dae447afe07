"""Gives a node an installation of hitless of its own, as a deployment has."""

import compileall
import os
import shutil
import sys
import sysconfig
from pathlib import Path

import hitless
from hitless.node.self_upgrade.installations import CURRENT_LINK, PACKAGES_PATH, write_program
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.launcher.node_init import NODE_MOUNT, PYTHON_MOUNT, VENV_MOUNT

SOURCE_DIRECTORY = Path(hitless.__file__).parents[1]
_ROOT_NAME = "installations"
MOUNTED_ROOT = Path(NODE_MOUNT, "config", _ROOT_NAME)
PROGRAM = str(MOUNTED_ROOT / CURRENT_LINK / "bin/hitless")


def get_command(description: LabDescription) -> tuple[str, ...]:
    """Return what runs `hitless` on a node."""
    if description.scenario.fleet.own_installations:
        return (PROGRAM,)
    return (sys.executable, "-P", "-m", "hitless")


def install_version(node: LabNode, version: str, source: Path = SOURCE_DIRECTORY) -> None:
    """Install the packages in `source`. The node's first installation becomes its current one."""
    root = node.config_directory / _ROOT_NAME
    directory = root / version
    shared_packages = Path(node.directory).parent / f"packages-{version}"
    if not shared_packages.exists():  # Compiled once, because the postgres user cannot write.
        for name in ("hitless", "hitless_cloud"):
            if (source / name).exists():
                shutil.copytree(source / name, shared_packages / name)
        compileall.compile_dir(shared_packages, quiet=2)
    shutil.copytree(shared_packages, directory / PACKAGES_PATH, copy_function=os.link)
    dependencies = os.path.relpath(sysconfig.get_path("purelib"), sys.prefix)
    (directory / PACKAGES_PATH / "dependencies.pth").write_text(f"{VENV_MOUNT}/{dependencies}\n")
    (directory / "pyvenv.cfg").write_text(f"home = {PYTHON_MOUNT}/bin\n")
    (directory / "bin").mkdir()
    interpreter = f"{PYTHON_MOUNT}/bin/python{sysconfig.get_python_version()}"
    (directory / "bin/python3").symlink_to(interpreter)
    write_program(directory, MOUNTED_ROOT / version)
    if not (root / CURRENT_LINK).is_symlink():
        (root / CURRENT_LINK).symlink_to(version)
