"""The messages of the node API's `check_readiness`.

These structs accept unknown fields, so that either side can be newer.
"""

import msgspec

from hitless.protocol.bundle import MANIFEST_PATH, Bundle

_BLOCK_BYTES = 4096


class BundleSummary(msgspec.Struct, frozen=True):
    """What a node needs to tell whether it can stage and run a bundle, without its content."""

    release: str
    digest: str
    manifest_version: int
    manifest: bytes  # TOML, which the node decodes as it would from the bundle.
    packed_bytes: int
    extracted_bytes: int


class ReadinessRequest(msgspec.Struct, frozen=True):
    valid_for_s: float  # How long the node's certificates must stay valid.
    bundles: tuple[BundleSummary, ...]  # Oldest first. Only the last one's `[reboot]` runs.


class ReadinessReport(msgspec.Struct, frozen=True):
    problems: tuple[str, ...] = ()
    release_key: bytes = b""  # PEM.


def summarize_bundle(bundle: Bundle) -> BundleSummary:
    return BundleSummary(
        bundle.manifest.release,
        bundle.digest,
        bundle.manifest.format_version,
        bundle.files.get(MANIFEST_PATH, b""),
        len(bundle.content),
        sum(size + _BLOCK_BYTES for size in bundle.file_sizes),
    )
