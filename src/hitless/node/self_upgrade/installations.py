"""The installations of hitless on this machine.

Each is a virtual environment ROOT/VERSION. The service manager starts every daemon as
ROOT/current/bin/hitless, and restarts one that exits.
"""

import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

from hitless.linux.files import sync_directory, write_file
from hitless.protocol.bundle import Bundle, BundleError
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.installation import (
    LOCAL_DIGEST,
    PACKAGES_DIRECTORY,
    RELEASE_PREFIX,
    is_hitless_release,
)

CURRENT_LINK = "current"
PACKAGES_PATH = Path("lib", f"python{sysconfig.get_python_version()}", "site-packages")
_DIGEST_FILE = "bundle.digest"
_TRIAL_PREFIX = ".trial-"


class InstallationError(ConfigurationError):
    pass


def find_installations() -> "Installations | None":
    """Return None unless this process runs from a directory beside the link `current`."""
    prefix = Path(sys.prefix).resolve()
    if not (prefix.parent / CURRENT_LINK).is_symlink():
        return None
    return Installations(prefix.parent, prefix.name)


def get_installations() -> "Installations":
    if (installations := find_installations()) is None:
        raise InstallationError(f"{sys.prefix} is not beside a link named {CURRENT_LINK!r}")
    return installations


def get_running_version() -> str:
    if installations := find_installations():
        return installations.running_version
    import importlib.metadata  # Slow, and `hitless node serve` runs on every node.

    return importlib.metadata.version("hitless")


def write_program(directory: Path, prefix: Path) -> None:
    """Write bin/hitless into the virtual environment `directory`, which will run as `prefix`."""
    source = f"#!{prefix}/bin/python3\nfrom hitless.cli.main import main\nmain()\n"
    write_file(directory / "bin/hitless", source.encode(), mode=0o755, sync=False)


class Installations:
    def __init__(self, root: Path, running_version: str) -> None:
        self.root = root
        self.running_version = running_version

    def get_selected_version(self) -> str:
        return (self.root / CURRENT_LINK).readlink().name.removeprefix(_TRIAL_PREFIX)

    def list_digests(self) -> dict[str, str]:
        """Return the versions that came from a signed bundle, or that this node has run."""
        digests = dict.fromkeys((self.running_version, self.get_selected_version()), LOCAL_DIGEST)
        for path in self.root.glob(f"[!.]*/{_DIGEST_FILE}"):
            if not path.parent.is_symlink():
                digests[path.parent.name] = path.read_text()
        return digests

    def select_version(self, version: str) -> None:
        self._replace_link(version)
        for path in self.root.glob(f"{_TRIAL_PREFIX}*"):
            shutil.rmtree(path)

    def start_trial(self, version: str, lock_path: Path) -> None:
        """Start daemons from `version` only for as long as `lock_path` is locked.

        So the node is back on its selected version after a power loss, or the death of the lock's
        holder, whether or not `version` works.
        """
        selected = self.get_selected_version()
        if not (digest_path := self.root / selected / _DIGEST_FILE).exists():
            write_file(digest_path, LOCAL_DIGEST.encode(), mode=0o644)
        old, new = (shlex.quote(f"{self.root}/{item}/bin/hitless") for item in (selected, version))
        script = (
            f"#!/bin/sh\nif flock --nonblock --shared 9 9<{shlex.quote(str(lock_path))}\n"
            f'then exec {old} "$@"\nelse exec {new} "$@"\nfi\n'
        )
        directory = self.root / f"{_TRIAL_PREFIX}{selected}"
        (directory / "bin").mkdir(parents=True, exist_ok=True)
        write_file(directory / "bin/hitless", script.encode(), mode=0o755)
        sync_directory(directory)
        self._replace_link(directory.name)

    def install_bundle(self, bundle: Bundle) -> None:
        """Clone the running installation with the packages of `bundle`. Blocks on the disk."""
        release = bundle.manifest.release
        version = release.removeprefix(RELEASE_PREFIX)
        files = {
            Path(name).relative_to(PACKAGES_DIRECTORY): content
            for name, content in bundle.files.items()
            if name.startswith(f"{PACKAGES_DIRECTORY}/")
        }
        is_valid_name = version[:1].isalnum() and version != CURRENT_LINK
        if not (
            is_hitless_release(release) and is_valid_name and Path("hitless/__init__.py") in files
        ):
            raise BundleError(f"release {release} is not a release of hitless itself")
        if (digest := self.list_digests().get(version)) == bundle.digest:
            return
        if version in (self.running_version, self.get_selected_version()):
            raise BundleError(f"{release} is in use with digest {digest}, not {bundle.digest}")
        directory, partial = self.root / version, self.root / ".partial"
        self._clone_environment(partial, {_get_package_name(path.parts[0]) for path in files})
        for path, content in files.items():
            (partial / PACKAGES_PATH / path).parent.mkdir(parents=True, exist_ok=True)
            write_file(partial / PACKAGES_PATH / path, content, mode=0o644, sync=False)
        write_program(partial, directory)
        write_file(partial / _DIGEST_FILE, bundle.digest.encode(), mode=0o644, sync=False)
        # A server cannot write bytecode. A file that does not compile fails the trial, if at all.
        compile_command = ("nice", sys.executable, "-Pm", "compileall", "-qq")
        subprocess.run([*compile_command, partial / PACKAGES_PATH], check=False)
        subprocess.run(["sync", "--file-system", partial], check=True)
        if directory.exists():  # A corrected bundle, after a rollback.
            (directory / _DIGEST_FILE).unlink(missing_ok=True)
            shutil.rmtree(directory)
        partial.rename(directory)
        sync_directory(self.root)

    def _clone_environment(self, directory: Path, excluded_packages: set[str]) -> None:
        source = self.root / self.running_version

        def list_ignored_names(parent: str, names: list[str]) -> list[str]:
            if Path(parent) == source / PACKAGES_PATH:
                return [name for name in names if _get_package_name(name) in excluded_packages]
            if Path(parent) == source / "bin":  # The scripts name the old interpreter.
                return [name for name in names if not name.startswith("python")]
            return []

        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(source, directory, True, list_ignored_names, copy_function=os.link)

    def _replace_link(self, target: str) -> None:
        (temporary_path := self.root / f".{CURRENT_LINK}").unlink(missing_ok=True)
        temporary_path.symlink_to(target)
        temporary_path.replace(self.root / CURRENT_LINK)
        sync_directory(self.root)


def _get_package_name(entry_name: str) -> str:
    """A distribution's NAME-VERSION.dist-info is replaced together with its package NAME."""
    return entry_name.partition("-")[0].lower()
