"""Puts an operator's own bundles in place of the releases that a scenario would build."""

import itertools
from collections.abc import Sequence
from pathlib import Path

import msgspec

from hitless.protocol.bundle import MANIFEST_PATH, Bundle, BundleError, load_bundle
from hitless.protocol.configuration import decode_toml
from hitless.protocol.manifest import Manifest, Reboot
from hitless_cloud.compat.schema import get_format_version
from hitless_cloud.releases.build import CODE_ARCHIVE
from hitless_lab.description import LabError
from hitless_lab.scenario import Scenario, convert_scenario
from hitless_lab.scenario_releases import OwnBundle
from hitless_lab.scenario_values import RELEASE_NUMBERS, Release

_NUMBERS_BY_NAME = {str(number): number for number in RELEASE_NUMBERS}


def use_own_bundles(scenario: Scenario, paths: Sequence[Path], release_key: Path) -> Scenario:
    """Return `scenario` with the releases of `paths`, in order. The first one is the start.

    A single bundle is the target instead, and the lab builds the release that it upgrades from.
    """
    manifests = [_load_bundle(path, release_key).manifest for path in paths]
    names = [manifest.release for manifest in manifests]
    for (old, _), (_, new) in itertools.pairwise(zip(names, manifests, strict=True)):
        if old not in new.upgrades_from:
            raise LabError(
                f"release {new.release} upgrades from {list(new.upgrades_from)}, not from {old}"
            )
    if len(manifests) == 1:
        names.insert(0, _select_source(manifests[0]))
    document = msgspec.to_builtins(scenario)
    document["upgrade"] |= {
        "releases": [_spell_release(name) for name in names],
        "format_versions": {item.release: get_format_version(item) for item in manifests},
        "reboot_releases": [_spell_release(item.release) for item in manifests if item.reboot],
        "replaced_releases": [],
        "own_bundles": {
            item.release: {
                "path": str(path.absolute()),
                "release_key": str(release_key.absolute()),
            }
            for path, item in zip(paths, manifests, strict=True)
        },
    }
    return convert_scenario(document, f"{scenario.name} with --bundle")


def collect_own_files(own: OwnBundle, reboot: Reboot | None) -> dict[str, bytes]:
    """The site's reboot commands would change this machine, so `reboot` replaces them."""
    bundle = _load_bundle(Path(own.path), Path(own.release_key))
    if not (reboot or bundle.manifest.reboot):
        return dict(bundle.files)
    manifest = decode_toml(bundle.files[MANIFEST_PATH], dict[str, object], MANIFEST_PATH)
    manifest.pop("reboot", None)
    manifest |= {"reboot": reboot} if reboot else {}
    return {**bundle.files, MANIFEST_PATH: msgspec.toml.encode(manifest)}


def _load_bundle(path: Path, release_key: Path) -> Bundle:
    try:
        bundle = load_bundle(path, release_key)
    except BundleError as error:
        raise LabError(str(error)) from None
    if CODE_ARCHIVE not in bundle.files or get_format_version(bundle.manifest) is None:
        raise LabError(f"{path} is not a release of the built-in cloud, which the lab runs")
    return bundle


def _select_source(manifest: Manifest) -> str:
    if sources := _NUMBERS_BY_NAME.keys() & set(manifest.upgrades_from):
        return max(sources)
    raise LabError(
        f"release {manifest.release} upgrades from {list(manifest.upgrades_from)}, which the lab"
        " cannot build; pass that release's bundle as the first --bundle"
    )


def _spell_release(name: str) -> Release:
    return _NUMBERS_BY_NAME.get(name, name)
