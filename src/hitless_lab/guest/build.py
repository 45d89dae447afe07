"""Compiles the guest program."""

import subprocess
from pathlib import Path


def build_guest(output_directory: Path) -> Path:
    """Compile the statically linked guest into `output_directory`, and return its path."""
    output_directory.mkdir(parents=True, exist_ok=True)
    output_path = output_directory / "hitless-guest"
    sources = sorted(Path(__file__).parent.glob("*.c"))
    options = ["-std=gnu17", "-D_GNU_SOURCE", "-O2", "-static", "-Wall", "-Wextra"]
    subprocess.run(["gcc", *options, "-o", output_path, *sources], check=True)
    output_path.chmod(0o755)  # Guests run as an unprivileged user.
    return output_path
