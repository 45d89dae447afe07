"""Wheels of this checkout under another version, optionally with a defect."""

import importlib.metadata
import zipfile

from hitless.protocol.bundle import pack_archive
from hitless_lab.launcher.installations import SOURCE_DIRECTORY


def build_wheel(directory, version, appended_sources=None):
    """`appended_sources` maps a module's path to code that is added at its end."""
    files = {
        path.relative_to(SOURCE_DIRECTORY).as_posix(): path.read_bytes()
        for path in SOURCE_DIRECTORY.glob("hitless*/**/*")
        if path.is_file() and "__pycache__" not in path.parts
    }
    for name, source in (appended_sources or {}).items():
        files[name] += source.encode()
    entry_points = importlib.metadata.distribution("hitless").read_text("entry_points.txt")
    files[f"hitless-{version}.dist-info/entry_points.txt"] = entry_points.encode()
    metadata = f"Metadata-Version: 2.1\nName: hitless\nVersion: {version}\n"
    files[f"hitless-{version}.dist-info/METADATA"] = metadata.encode()
    path = directory / f"hitless-{version}-py3-none-any.whl"
    path.write_bytes(pack_archive(files, zipfile.ZIP_STORED))
    return path
