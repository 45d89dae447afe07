"""Packs a release of the built-in cloud into a signed bundle."""

import fnmatch
import functools
import importlib.util
import marshal
import tomllib
import zipfile
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

import msgspec

from hitless.protocol.bundle import MANIFEST_PATH, pack_archive, pack_bundle
from hitless.protocol.manifest import Reboot, SchemaStep
from hitless_cloud.compat.release_names import format_initial_names
from hitless_cloud.compat.schema import BATCH_SEPARATOR, VERIFICATION_PATH

CODE_ARCHIVE = "python.zip"
_RELEASES_DIRECTORY = Path(__file__).parent
_PACKAGE_DIRECTORY = _RELEASES_DIRECTORY.parent
_SOURCE_DIRECTORY = _PACKAGE_DIRECTORY.parent
_SHARED_PACKAGES = (
    *(f"hitless/{name}" for name in ("placement", "protocol", "database", "rpc", "linux")),
    *(f"hitless_cloud/{name}" for name in ("services", "compat", "linux")),
)
_CONTROL_TABLES_PATH = "v5/schema/expand_control_tables.sql"  # Every release uses these.
_UNCHECKED_HASH_FLAGS = (0b01).to_bytes(4, "little")  # PEP 552.
_WHOLE_BACKFILL_SQL = f"""PREPARE backfill(bigint, bigint) AS {{}};
EXECUTE backfill(0, {2**63 - 1}); DEALLOCATE backfill"""


def list_release_numbers() -> list[int]:
    return sorted(
        int(path.parent.name[1:]) for path in _RELEASES_DIRECTORY.glob("v*/manifest.toml")
    )


def build_release(number: int, private_key_pem: bytes, **options: Any) -> bytes:
    """`options` are those of `collect_bundle_files`."""
    return pack_bundle(collect_bundle_files(number, **options), private_key_pem)


def collect_bundle_files(
    number: int,
    reboot: Reboot | None = None,
    *,
    name: str | None = None,
    upgrades_from: Sequence[str] = (),
) -> dict[str, bytes]:
    """Return the unsigned content of the bundle, which holds nothing of a later release.

    Under another `name`, it upgrades by default from release `number` and from its predecessor.
    """
    if number not in list_release_numbers():
        raise ValueError(f"release {number} is not among {list_release_numbers()}")
    files = _read_schema_files(number)
    manifest = _build_manifest(number) | {"schema_steps": list_schema_steps(files)}
    if name not in (None, manifest["release"]):
        sources = [*manifest.get("upgrades_from", ()), manifest["release"]]
        manifest |= {"release": name, "upgrades_from": [item for item in sources if item != name]}
    if upgrades_from:
        manifest["upgrades_from"] = upgrades_from
    if reboot is not None:
        manifest["reboot"] = reboot
    if sql := format_verification(number):
        files[VERIFICATION_PATH] = sql.encode()
    files[MANIFEST_PATH] = msgspec.toml.encode(manifest)
    files[CODE_ARCHIVE] = pack_archive(_collect_code(number), zipfile.ZIP_STORED)
    return files


def get_initial_schema(number: int, name: str | None = None) -> str:
    """Return the SQL that creates a new cloud's database: release 1's, then every later step."""
    statements = [
        (_PACKAGE_DIRECTORY / "compat/schema.sql").read_text(),
        f"INSERT INTO version_state (cap, floor, contracted) VALUES ({number}, {number}, {number})",
        (_RELEASES_DIRECTORY / _CONTROL_TABLES_PATH).read_text(),
        *(format_initial_names(name) if name is not None else ()),
        (_RELEASES_DIRECTORY / "v1/schema/initial.sql").read_text(),
    ]
    for release in range(2, number + 1):
        files = _read_schema_files(release)
        for step in list_schema_steps(files):
            sql = files[step.file].decode()
            if step.phase == "migrate":
                sql = _WHOLE_BACKFILL_SQL.format(sql.split(BATCH_SEPARATOR)[1])
            # A new table needs no long scan.
            statements.append(sql.replace(" NOT VALID;", ";").replace(" CONCURRENTLY ", " "))
    return "\n;\n".join(dict.fromkeys(statements))  # The control tables come only once.


def format_verification(number: int) -> str:
    """Return the content of `VERIFICATION_PATH`, or "" if release `number` converts no column."""
    if number not in list_release_numbers():
        return ""
    row_formats = importlib.import_module(f"hitless_cloud.releases.v{number}.rows").ROW_FORMATS
    values = {f"({item.label.read_sql}, {item.priority.read_sql})" for item in row_formats.values()}
    if len(values) == 1:
        return ""
    return (
        f"SELECT max(key) FROM servers{BATCH_SEPARATOR}SELECT key FROM servers"
        f" WHERE key >= $1 AND key < $2 AND {' IS DISTINCT FROM '.join(sorted(values))}"
    )


def list_schema_steps(paths: Collection[str]) -> list[SchemaStep]:
    """Return the steps that the files `schema/PHASE*.sql` among `paths` stand for, in order."""
    steps = []
    for phase in ("expand", "migrate", "contract"):
        for path in sorted(fnmatch.filter(paths, f"schema/{phase}*.sql")):
            if not (name := Path(path).stem).endswith("_undo"):
                undo_path = f"schema/{name}_undo.sql"
                steps.append(SchemaStep(name, phase, path, undo_path if undo_path in paths else ""))
    return steps


def _read_schema_files(number: int) -> dict[str, bytes]:
    paths = (_RELEASES_DIRECTORY / f"v{number}/schema").glob("*.sql")
    return {f"schema/{path.name}": path.read_bytes() for path in paths}


def _build_manifest(number: int) -> dict[str, Any]:
    manifest = tomllib.loads((_RELEASES_DIRECTORY / "components.toml").read_text())
    manifest |= tomllib.loads((_RELEASES_DIRECTORY / f"v{number}/manifest.toml").read_text())
    shared_modules = [
        "ctypes",
        "tomllib",
        "hitless_cloud.services.service",
        f"hitless_cloud.releases.v{number}.messages",
    ]
    for component in manifest["components"]:
        module = f"hitless_cloud.releases.v{number}.{component['name']}"
        component["command"] = ["{python}", "-P", "-m", module]
        component["launcher"] = [
            "{python}",
            "-P",
            "-m",
            "hitless.protocol.launcher",
            *shared_modules,
        ]
        component["environment"] = {"PYTHONPATH": f"{{bundle}}/{CODE_ARCHIVE}"}
    return manifest


def _collect_code(number: int) -> dict[str, bytes]:
    releases = (f"hitless_cloud/releases/v{index}" for index in range(1, number + 1))
    paths = [_SOURCE_DIRECTORY / name / "__init__.py" for name in ("hitless", "hitless_cloud")]
    paths += _RELEASES_DIRECTORY.glob("*.py")
    paths.remove(Path(__file__))
    for directory in (*_SHARED_PACKAGES, *releases):
        paths += (_SOURCE_DIRECTORY / directory).rglob("*")
    files = {}
    for path in paths:
        if path.is_file() and "__pycache__" not in path.parts:
            name = path.relative_to(_SOURCE_DIRECTORY).as_posix()
            files[name] = path.read_bytes()
            if path.suffix == ".py":
                files[f"{name}c"] = _compile_module(name, files[name])
    return files


@functools.cache
def _compile_module(name: str, source: bytes) -> bytes:
    """zipimport caches nothing, so without this each process start would compile every module."""
    header = (
        importlib.util.MAGIC_NUMBER + _UNCHECKED_HASH_FLAGS + importlib.util.source_hash(source)
    )
    return header + marshal.dumps(compile(source, name, "exec", dont_inherit=True))
