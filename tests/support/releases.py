"""Bundles of the built-in cloud, with an operator's edits."""

import msgspec

from hitless.node.certificates.issuance import create_release_keys
from hitless.protocol.bundle import MANIFEST_PATH, open_bundle, pack_bundle
from hitless_cloud.releases.build import collect_bundle_files

KEYS = create_release_keys()


def remove_unset(mapping):
    return {key: value for key, value in mapping.items() if value is not None}


def edit_bundle(original_files, files=None, **manifest_keys):
    """Replace `files` and `manifest_keys`; the value None removes one."""
    manifest = remove_unset(msgspec.toml.decode(original_files[MANIFEST_PATH]) | manifest_keys)
    files = {**original_files, **(files or {}), MANIFEST_PATH: msgspec.toml.encode(manifest)}
    return open_bundle(pack_bundle(remove_unset(files), KEYS.private), KEYS.public)


def create_bundle(number, files=None, **manifest_keys):
    return edit_bundle(collect_bundle_files(number), files, **manifest_keys)
