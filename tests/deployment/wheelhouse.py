"""What `pip wheel .` leaves, without a package index."""

import importlib.metadata
import subprocess
import sys
import zipfile

from packaging.requirements import Requirement

from hitless.protocol.bundle import pack_archive
from tests.deployment.machines import REPOSITORY


def build_hitless_wheel(directory):
    command = [sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", directory]
    subprocess.run(command, cwd=REPOSITORY, check=True, capture_output=True)
    return next(directory.glob("hitless-*.whl"))


def list_dependencies(name):
    distributions = {}
    for requirement in map(Requirement, importlib.metadata.requires(name) or ()):
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""}):
            distribution = importlib.metadata.distribution(requirement.name)
            distributions |= {
                distribution.name: distribution,
                **list_dependencies(requirement.name),
            }
    return distributions


def build_wheelhouse(directory):
    """The dependencies' wheels are packed again from the tests' own environment."""
    build_hitless_wheel(directory)
    for name, distribution in list_dependencies("hitless").items():
        files = {
            str(path): path.read_binary()
            for path in distribution.files
            if path.suffix != ".pyc" and path.parts[0] != ".."
        }
        tag = distribution.read_text("WHEEL").rpartition("Tag: ")[2].split()[0]
        path = directory / f"{name.replace('-', '_')}-{distribution.version}-{tag}.whl"
        path.write_bytes(pack_archive(files, zipfile.ZIP_STORED))
