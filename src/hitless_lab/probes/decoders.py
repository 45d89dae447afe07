"""Runs a decoding script with the code that a receiver was running."""

import os
import re
import subprocess
import sys
from pathlib import Path

from hitless_lab.checker.history import Process
from hitless_lab.description import LabDescription

_PYTHON_PATH = re.compile(rb"(?:\A|\0)PYTHONPATH=([^\0]+)")


class ReleaseDecoders:
    def __init__(self, description: LabDescription) -> None:
        self._description = description
        self._archives: dict[int | str, bytes] = {}

    def save_code(self, process: Process) -> None:
        """Keep the archive that the process imports from, as its node may discard it."""
        if process.release not in self._archives:
            directory = Path(f"/proc/{process.pid}")
            if not (match := _PYTHON_PATH.search((directory / "environ").read_bytes())):
                raise ProcessLookupError(f"PID {process.pid} has no PYTHONPATH")
            path = Path(f"{directory}/root{match[1].decode()}")
            self._archives[process.release] = path.read_bytes()

    def run_script(self, name: str, release: int | str, content: bytes) -> bytes:
        return run_decoder(name, *self.write_code(release), content)

    def write_code(self, release: int | str) -> tuple[Path, int]:
        """Return the archive's path and the release's format version."""
        path = Path(self._description.directory, f"release-{release}.zip")
        path.write_bytes(self._archives[release])
        return path, self._description.scenario.upgrade.get_format_version(release)


def run_decoder(name: str, code_path: Path, version: int, content: bytes) -> bytes:
    return subprocess.run(
        [sys.executable, "-P", Path(__file__).with_name(name), str(version)],
        input=content,
        env=os.environ | {"PYTHONPATH": str(code_path)},
        stdout=subprocess.PIPE,
        check=True,
    ).stdout
