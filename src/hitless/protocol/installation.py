"""Releases of hitless itself: their bundles, and what a node reports about its installation.

The bundle of version V is the release `hitless-V`. It holds unpacked wheels under `site-packages/`.
"""

import io
import zipfile
from collections.abc import Iterable, Mapping
from typing import Protocol

import msgspec

from hitless.protocol.bundle import MANIFEST_PATH, Bundle, BundleError
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.manifest import Component, Manifest, Role
from hitless.protocol.node_api import NodeApi

RELEASE_PREFIX = "hitless-"
PACKAGES_DIRECTORY = "site-packages"
COMPONENT = "hitless"  # Stands for all of a node's daemons, which are replaced in one step.
HOST_ROLE = "guest-host"  # Unlike a cloud's, so that no older node agent runs it as a service.
INFRASTRUCTURE_ROLE = "infrastructure"  # Every node that runs no guests.
LOCAL_DIGEST = "local"  # Of an installation that the operator made, and that has run on its node.
_UNSUPPORTED_PREDECESSORS = ("0.1.0", "0.2.0")


class Daemon(msgspec.Struct, frozen=True):
    name: str  # Its subcommand, such as "server", "node" or "database".
    version: str
    pid: int


class InstallationStatus(msgspec.Struct, frozen=True):
    """Accepts unknown fields, so that either side can be newer."""

    agent_version: str
    selected_version: str = ""  # That a restart would run. Empty without the link `current`.
    digests: dict[str, str] = {}  # By version that the node may run.
    daemons: tuple[Daemon, ...] = ()


class InstallationApi(NodeApi, Protocol):
    async def get_installation(self, node: str) -> InstallationStatus: ...

    async def stage_installation(self, node: str, bundle: Bundle) -> None:
        """Verify `bundle`, and install it beside the running version."""

    async def switch_installation(self, node: str, step_id: str, release: str) -> None:
        """Start to replace the node's daemons, the node agent included.

        The step is "running" until `observe` reaches the new node agent, which confirms it.
        Without that confirmation the node returns to its previous version by itself.
        """


def is_hitless_release(release: str) -> bool:
    return release.startswith(RELEASE_PREFIX)


def check_predecessor(version: str) -> None:
    """Raise ConfigurationError if this version of hitless cannot run beside `version`."""
    if version in _UNSUPPORTED_PREDECESSORS:
        raise ConfigurationError(
            f"this version cannot run beside hitless {version}; upgrade to 0.2.1 first"
        )


def build_manifest(version: str, upgrades_from: Iterable[str] = ()) -> Manifest:
    roles = (
        Role(INFRASTRUCTURE_ROLE),
        Role(HOST_ROLE, runs_guests=True, after=(INFRASTRUCTURE_ROLE,)),
    )
    return Manifest(
        format_version=1,
        release=RELEASE_PREFIX + version,
        roles=roles,
        components=(Component(COMPONENT, (INFRASTRUCTURE_ROLE, HOST_ROLE), command=("hitless",)),),
        upgrades_from=tuple(RELEASE_PREFIX + item for item in upgrades_from),
    )


def collect_bundle_files(
    wheels: Mapping[str, bytes], upgrades_from: Iterable[str]
) -> tuple[str, dict[str, bytes]]:
    """Return the release name and its files. `wheels` maps file names to contents."""
    versions = [name.split("-")[1] for name in wheels if name.startswith(RELEASE_PREFIX)]
    if len(versions) != 1:
        raise BundleError(f"expected one wheel named hitless-VERSION-*, found {sorted(wheels)}")
    manifest = build_manifest(versions[0], upgrades_from)
    document = {k: v for k, v in msgspec.to_builtins(manifest).items() if v is not None}
    files = {MANIFEST_PATH: msgspec.toml.encode(document)}
    for name, content in wheels.items():
        try:
            with zipfile.ZipFile(io.BytesIO(content)) as archive:
                paths = (item.filename for item in archive.infolist() if not item.is_dir())
                files |= {f"{PACKAGES_DIRECTORY}/{path}": archive.read(path) for path in paths}
        except zipfile.BadZipFile as error:
            raise BundleError(f"{name} is not a wheel: {error}") from None
    return manifest.release, files
