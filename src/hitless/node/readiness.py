"""Finds what would keep this node from staging, switching to or rebooting into a release."""

import contextlib
import errno
import functools
import os
import shutil
import tempfile
from collections.abc import Collection, Iterator
from pathlib import Path

from hitless.node.certificates.certificate_checks import find_certificate_problems
from hitless.node.releases import ReleaseStore
from hitless.protocol.bundle import MANIFEST_PATH, BundleError
from hitless.protocol.configuration import ConfigurationError, NodeConfig, decode_toml
from hitless.protocol.manifest import Manifest
from hitless.protocol.readiness import BundleSummary, ReadinessReport, ReadinessRequest
from hitless.rpc.tls import TlsConfig

_RESERVE_BYTES = 1 << 20  # For the node state and the services' state files.


def check_readiness(
    config: NodeConfig,
    releases: ReleaseStore,
    service_tls_configs: Collection[TlsConfig],
    request: ReadinessRequest,
) -> ReadinessReport:
    """Blocks on the disk."""
    problems = []
    for tls in {config.tls, *service_tls_configs}:
        name = config.name if tls == config.tls else None
        problems += find_certificate_problems(tls, request.valid_for_s, name)
    for bundle in request.bundles:
        problems += _find_release_problems(releases, bundle, reboots=bundle is request.bundles[-1])
    digests = {release.digest for release in releases.staged.values()}
    problems += _find_disk_problems(config, [b for b in request.bundles if b.digest not in digests])
    try:
        return ReadinessReport(tuple(problems), Path(config.release_key).read_bytes())
    except OSError as error:
        return ReadinessReport((*problems, f"cannot read release_key: {error}"))


@functools.lru_cache(maxsize=4)
def _decode_manifest(content: bytes) -> Manifest:
    return decode_toml(content, Manifest, MANIFEST_PATH)


def _find_release_problems(
    releases: ReleaseStore, bundle: BundleSummary, *, reboots: bool
) -> Iterator[str]:
    try:
        manifest = _decode_manifest(bundle.manifest)
        releases.check_manifest(manifest)
    except ConfigurationError as error:
        yield f"the node agent cannot read release {bundle.release}: {error}"
    except BundleError as error:
        yield str(error)
    else:
        programs = releases.list_reboot_programs(manifest) if reboots else {}
        for key, program in programs.items():
            if not shutil.which(program):
                yield f"reboot.{key} of release {bundle.release} needs the program {program}"


def _find_disk_problems(config: NodeConfig, bundles: Collection[BundleSummary]) -> Iterator[str]:
    """Allocates the space, which also detects a quota, a read-only mount and a lack of inodes."""
    packed_bytes = sum(bundle.packed_bytes for bundle in bundles)
    extracted_bytes = sum(bundle.extracted_bytes for bundle in bundles)
    upload_bytes = max((bundle.packed_bytes for bundle in bundles), default=0)
    required_bytes = {
        config.state_directory: _RESERVE_BYTES + packed_bytes + upload_bytes,
        config.runtime_directory: _RESERVE_BYTES + packed_bytes + extracted_bytes,
    }
    with contextlib.ExitStack() as stack:  # Both directories may be on one file system.
        for directory, byte_count in required_bytes.items():
            try:
                file = stack.enter_context(tempfile.TemporaryFile(dir=directory))
                # A failing allocation would take all free space from the services for a moment.
                usage = shutil.disk_usage(directory)
                if 0 < usage.total < usage.used + byte_count:
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                os.posix_fallocate(file.fileno(), 0, byte_count)
            except OSError as error:
                yield f"cannot allocate {byte_count} bytes in {directory}: {error.strerror}"
