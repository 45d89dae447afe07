"""Compares what a manifest declares with the built-in cloud's code in its bundle."""

import io
import re
import zipfile
from collections.abc import Iterator

from hitless.protocol.bundle import Bundle
from hitless_cloud.compat.schema import get_format_version
from hitless_cloud.releases.build import CODE_ARCHIVE, list_schema_steps

_ENTRY_POINT = re.compile(r"hitless(?:_cloud)?\.releases\.v(\d+)\.\w+")
# Code without this module, which is that of hitless 0.1.0, takes its name for its format version.
_NAMES_MODULE = "hitless_cloud/compat/release_names.py"
# The first version of hitless whose bundles have each of these modules.
_MODULE_OF_0_2_1 = "hitless/protocol/stored_processes.py"
_MODULE_OF_0_3_0 = "hitless/rpc/progress.py"


def find_predecessor_problems(bundle: Bundle, running: Bundle) -> Iterator[str]:
    """Yield a reason if the code in `bundle` cannot run beside that of the `running` bundle."""
    paths = _list_code_paths(running)
    if paths and _MODULE_OF_0_2_1 not in paths and _MODULE_OF_0_3_0 in _list_code_paths(bundle):
        yield (
            f"it cannot run beside release {running.manifest.release}, whose code is older than"
            " hitless 0.2.1; first finalize a release that 0.2.1 has built, such as a patch"
        )


def find_bundle_problems(bundle: Bundle, current_version: int) -> Iterator[str]:
    """Yield each reason why `bundle` cannot replace a release of `current_version`."""
    manifest, version = bundle.manifest, get_format_version(bundle.manifest)
    arguments = " ".join(argument for item in manifest.components for argument in item.command)
    code_versions = sorted({int(number) for number in _ENTRY_POINT.findall(arguments)})
    rebuild = (
        f"build it with `hitless release build {max(code_versions, default='NUMBER')}"
        f" --name {manifest.release}`, and `--reboot FILE` for a new kernel"
    )
    if version is None or any(number != version for number in code_versions):
        source = "cloud_format_version" if manifest.cloud_format_version else "its name"
        yield (
            f"its components have format version {', '.join(map(str, code_versions)) or 'unknown'},"
            f" but {source} declares {manifest.get_cloud_format()}; {rebuild}"
        )
        return
    if not current_version <= version <= current_version + 1:
        yield f"its format version {version} cannot follow the cloud's {current_version}"
    paths = _list_code_paths(bundle)
    if paths and manifest.release != str(version) and _NAMES_MODULE not in paths:
        yield f"its code, from hitless 0.1.0, runs only under the name {version}; {rebuild}"
    if names := [step.name for step in manifest.schema_steps if not step.file]:
        yield f"the schema steps {names} have a command, and the built-in cloud runs only files"
    own_paths = [path.partition(f"/releases/v{version}/")[2] for path in paths]
    expected = {step.name for step in list_schema_steps(own_paths)}
    declared = {step.name for step in manifest.schema_steps}
    if version > current_version and (names := sorted(expected - declared)):
        yield f"format version {version} needs the undeclared schema steps {names}; {rebuild}"
    if version == current_version and (names := sorted(declared - expected)):
        yield (
            f"it keeps format version {version}, so its new schema steps {names} would not run;"
            " move them to a release with the next format version"
        )


def _list_code_paths(bundle: Bundle) -> list[str]:
    try:
        return zipfile.ZipFile(io.BytesIO(bundle.files[CODE_ARCHIVE])).namelist()
    except (KeyError, zipfile.BadZipFile):
        return []  # Its commands import the code from elsewhere, or fail at the canary.
