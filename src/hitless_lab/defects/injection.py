"""Builds a defect into a bundle's own code or SQL. The manifest stays that of the good release."""

import io
import zipfile
from pathlib import Path

from hitless.protocol.bundle import pack_archive
from hitless_cloud.releases.build import CODE_ARCHIVE, list_schema_steps
from hitless_lab.defects.model import Defect
from hitless_lab.description import LabError

_MAIN_GUARD = b'if __name__ == "__main__":\n'


def inject_defect(
    files: dict[str, bytes], format_version: int, defect: Defect, hosts: frozenset[str]
) -> None:
    if defect.component == "schema":
        if not (steps := [step for step in list_schema_steps(files) if step.phase == "expand"]):
            raise LabError(f"release {format_version} has no expansion for a defect of the schema")
        files[steps[-1].file] += defect.source.encode()
        files[steps[-1].undo_file] = defect.undo_sql.encode() + files[steps[-1].undo_file]
        return
    with zipfile.ZipFile(io.BytesIO(files[CODE_ARCHIVE])) as archive:
        code = {name: archive.read(name) for name in archive.namelist()}
    package = f"hitless_cloud/releases/v{format_version}"
    conditions = (defect.role, defect.hardware_class, sorted(hosts), defect.delay_s)
    min_cap = format_version if defect.needs_activation else 0
    runtime = Path(__file__).with_name("runtime.py").read_text()
    source = f"{runtime}\nrun_service = wrap_service(*{conditions}, {min_cap})\n{defect.source}"
    code[f"{package}/patches.py"] = source.encode()
    entry_point = f"{package}/{defect.component}.py"
    patched_guard = _MAIN_GUARD + b"    from .patches import run_service\n"
    code[entry_point] = code[entry_point].replace(_MAIN_GUARD, patched_guard)
    del code[f"{entry_point}c"]
    files[CODE_ARCHIVE] = pack_archive(code, zipfile.ZIP_STORED)
