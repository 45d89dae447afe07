"""Builds bundles with the code of an earlier commit, as the operator of that version did."""

import os
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

import hitless
from hitless.protocol.manifest import Reboot
from hitless_lab.description import LabError

_REPOSITORY = Path(hitless.__file__).parents[2]


def build_released_bundles(
    commit: str, reboots: Mapping[int, Reboot | None], private_key_pem: bytes
) -> dict[int, bytes]:
    """Return the bundle of each release number in `reboots` that `commit` has."""
    bundles = {}
    with TemporaryDirectory() as name:
        directory = Path(name)
        archive = _run_command(commit, "git", "-C", str(_REPOSITORY), "archive", commit, "src")
        _run_command(commit, "tar", "-x", "-C", name, stdin=archive)
        (directory / "release.key").write_bytes(private_key_pem)
        for number, reboot in reboots.items():
            if not any(directory.glob(f"src/*/releases/v{number}")):
                continue
            options = [f"--key={name}/release.key", f"--output={name}/bundle"]
            if reboot is not None:
                (directory / "reboot.toml").write_bytes(msgspec.toml.encode(reboot))
                options.append(f"--reboot={name}/reboot.toml")
            program = (sys.executable, "-P", "-m", "hitless", "release", "build", str(number))
            _run_command(commit, *program, *options, python_path=f"{name}/src")
            bundles[number] = (directory / "bundle").read_bytes()
    return bundles


def _run_command(commit: str, *command: str, stdin: bytes = b"", python_path: str = "") -> bytes:
    environment = os.environ | {"PYTHONPATH": python_path}
    try:
        return subprocess.check_output(
            command, input=stdin, env=environment, stderr=subprocess.PIPE
        )
    except (OSError, subprocess.CalledProcessError) as error:
        cause = getattr(error, "stderr", b"").decode(errors="replace").strip() or error
        raise LabError(
            f"released_commit={commit!r} needs a Git clone that has this commit;"
            f" {command[0]} failed: {cause}"
        ) from None
