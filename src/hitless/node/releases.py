"""The releases that a node has staged.

The state directory holds each signed bundle as one file, so staging costs one synced write. The
runtime directory holds a second copy and the extracted files, which are verified and extracted
again after each reboot. Either copy restores the other. Staging deletes obsolete releases.
"""

import asyncio
import concurrent.futures
import contextlib
import dataclasses
import hashlib
import logging
import re
import shutil
import sys
from collections.abc import AsyncIterator, Collection, Iterable
from pathlib import Path

from hitless.linux.files import Buffer, map_file, write_file
from hitless.node.requirements import find_unmet_requirements
from hitless.protocol.bundle import Bundle, BundleError, extract_bundle, load_bundle, open_bundle
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.manifest import Component, Manifest
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.node_messages import BundleRange

_PLACEHOLDER = re.compile(r"\{(\w+)\}")
_log = logging.getLogger(__name__)


def _substitute(text: str, variables: dict[str, str]) -> str:
    return _PLACEHOLDER.sub(lambda match: variables.get(match[1], match[0]), text)


def _compute_digest(path: Path) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


@dataclasses.dataclass(frozen=True)
class StagedRelease:
    manifest: Manifest
    digest: str
    variables: dict[str, str]
    components: dict[str, Component]  # Those of this node's role.

    @property
    def name(self) -> str:
        return self.manifest.release

    def substitute(self, text: str) -> str:
        return _substitute(text, self.variables)

    def build_command(self, template: Iterable[str]) -> list[str]:
        return [self.substitute(argument) for argument in template]

    def build_environment(self, component: Component) -> dict[str, str]:
        return {name: self.substitute(value) for name, value in component.environment.items()}


class ReleaseStore:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._durable_directory = Path(config.state_directory, "releases")
        self._runtime_directory = Path(config.runtime_directory, "releases")
        for directory in (self._durable_directory, self._runtime_directory):
            directory.mkdir(parents=True, exist_ok=True)
        directories = (self._runtime_directory, self._durable_directory)
        names = sorted({path.name for item in directories for path in item.glob("*.bundle")})
        # In parallel, since a large bundle takes a second, and crashed services wait meanwhile.
        with concurrent.futures.ThreadPoolExecutor() as executor:
            releases = list(executor.map(self._restore, names))
        self.staged = {release.name: release for release in releases if release}

    def get_release(self, name: str) -> StagedRelease:
        if name not in self.staged:
            raise NodeRefusedError(f"release {name!r} is not among the staged {list(self.staged)}")
        return self.staged[name]

    def read_range(self, request: BundleRange) -> bytes:
        names = [name for name, item in self.staged.copy().items() if item.digest == request.digest]
        if not names:
            raise NodeRefusedError(f"no bundle with digest={request.digest} is staged")
        with open(self._runtime_directory / f"{names[0]}.bundle", "rb") as file:
            file.seek(request.offset)
            return file.read(request.size)

    def stage_initial_bundle(self) -> StagedRelease:
        return self._install(load_bundle(self._config.initial_bundle, self._config.release_key))

    def stage(self, content: Buffer, releases_in_use: Collection[str]) -> None:
        bundle = open_bundle(content, Path(self._config.release_key).read_bytes())
        name = bundle.manifest.release
        staged = self.staged.get(name)
        if staged is not None and staged.digest != bundle.digest and name in releases_in_use:
            raise NodeRefusedError(
                f"release {name} is in use with digest {staged.digest}, not {bundle.digest}"
            )
        self._install(bundle)
        try:
            self._delete_obsolete({name, *releases_in_use})
        except OSError as error:
            _log.warning("cannot delete the obsolete releases: %s", error)

    @contextlib.asynccontextmanager
    async def replace_bundle(self, content: Buffer) -> AsyncIterator[StagedRelease]:
        """Yield another bundle of a release in use. It is staged only if the block succeeds."""
        release_key = Path(self._config.release_key).read_bytes()
        bundle = await asyncio.to_thread(open_bundle, content, release_key)
        self.check_manifest(bundle.manifest)
        yield await asyncio.to_thread(self._build_release, bundle)
        await asyncio.to_thread(self._install, bundle)

    def _delete_obsolete(self, required: set[str]) -> None:
        """Keep the `required` releases, and those one upgrade or rollback away from them."""
        retained = set(required)
        for name, release in self.staged.items():
            if name in required:
                retained.update(release.manifest.upgrades_from)
            if required.intersection(release.manifest.upgrades_from):
                retained.add(name)
        self.staged = {name: item for name, item in self.staged.items() if name in retained}
        for directory in (self._durable_directory, self._runtime_directory):
            for path in directory.glob("*.bundle"):
                if path.stem not in retained:
                    path.unlink()
        extracted = {release.variables["bundle"] for release in self.staged.values()}
        for path in self._runtime_directory.iterdir():
            if path.is_dir() and str(path) not in extracted:
                shutil.rmtree(path)

    def _restore(self, file_name: str) -> StagedRelease | None:
        """Verify and extract one copy of a bundle, and repair the other."""
        release = None
        paths = [self._runtime_directory / file_name, self._durable_directory / file_name]
        for path in filter(Path.exists, paths):
            try:
                release_key = Path(self._config.release_key).read_bytes()
                with open(path, "rb") as file:
                    bundle = open_bundle(map_file(file), release_key, checks_files=False)
                release = self._build_release(bundle)
                self._save(bundle, verified_path=path)
            except (BundleError, OSError) as error:
                _log.error("cannot restore %s: %s", path, error)
            if release:
                break
        return release

    def _install(self, bundle: Bundle) -> StagedRelease:
        self.check_manifest(bundle.manifest)
        self._save(bundle)
        release = self.staged[bundle.manifest.release] = self._build_release(bundle)
        return release

    def check_manifest(self, manifest: Manifest) -> None:
        """Raises BundleError if the release cannot run on this node."""
        if is_hitless_release(manifest.release):
            raise BundleError(f"{manifest.release} is a release of hitless, not of the cloud")
        if self._config.role not in (roles := [role.name for role in manifest.roles]):
            raise BundleError(
                f"role={self._config.role!r} is not among the roles {roles} of {manifest.release}"
            )
        problems = find_unmet_requirements(manifest.get_components(self._config.role))
        # A reboot's install command may supply them, and its verify command checks that.
        if problems and not (self.staged and manifest.requires_reboot(self._config.name)):
            raise BundleError(f"release {manifest.release} cannot run here: {'; '.join(problems)}")

    def list_reboot_programs(self, manifest: Manifest) -> dict[str, str]:
        """Return, by key of `[reboot]`, the programs that this node must have before `install`."""
        if manifest.reboot is None or not manifest.requires_reboot(self._config.name):
            return {}
        variables = self._get_node_variables()
        return {
            key: _substitute(command[0], variables)
            for key in ("install", "reboot", "undo")
            if (command := getattr(manifest.reboot, key)) and "{bundle}" not in command[0]
        }

    def _get_node_variables(self) -> dict[str, str]:
        return self._config.variables | {
            "python": sys.executable,
            "node": self._config.name,
            "state_directory": self._config.state_directory,
        }

    def _save(self, bundle: Bundle, verified_path: Path | None = None) -> None:
        for directory in (self._durable_directory, self._runtime_directory):
            path = directory / f"{bundle.manifest.release}.bundle"
            if path == verified_path:
                continue
            if not path.exists() or _compute_digest(path) != bundle.digest:
                write_file(path, bundle.content, sync=directory is self._durable_directory)

    def _build_release(self, bundle: Bundle) -> StagedRelease:
        directory = self._runtime_directory / f"{bundle.manifest.release}-{bundle.digest[:16]}"
        if not directory.exists():
            extract_bundle(bundle, directory)
        variables = self._get_node_variables() | {"bundle": str(directory)}
        components = bundle.manifest.get_components(self._config.role)
        return StagedRelease(
            bundle.manifest, bundle.digest, variables, {item.name: item for item in components}
        )
