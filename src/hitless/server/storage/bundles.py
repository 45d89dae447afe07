"""The signed bundles in a directory and the uploaded ones, by release. Both can change."""

import logging
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import Path

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.status import ReleaseStatus
from hitless.protocol.bundle import Bundle, BundleError, load_bundle

_log = logging.getLogger(__name__)


class BundleDirectory(Mapping[str, Bundle]):
    def __init__(
        self,
        directory: str,
        release_key: str,
        get_uploads: Callable[[], Mapping[str, Bundle]] = dict,
    ) -> None:
        self._get_uploads = get_uploads
        self._directory = Path(directory)
        self._release_key = release_key
        self._cache: dict[tuple[Path, int, int], Bundle | str] = {}  # The bundle, or its error.

    def __getitem__(self, release: str) -> Bundle:
        results = self.load_bundles().values()
        bundles = {
            item.digest: item
            for item in results
            if isinstance(item, Bundle) and item.manifest.release == release
        }
        if upload := self._get_uploads().get(release):
            if bundles.keys() - {upload.digest}:
                raise RefusedError(
                    f"{self._directory} has another bundle of release {release} than the uploaded"
                    f" one; delete that file, or run `hitless release remove {release}`"
                )
            return upload
        if len(bundles) > 1:
            raise RefusedError(f"{self._directory} has {len(bundles)} bundles of release {release}")
        if not bundles and (errors := [item for item in results if isinstance(item, str)]):
            raise RefusedError(f"no valid bundle of release {release!r}: {'; '.join(errors)}")
        if not bundles:
            raise KeyError(release)
        return bundles.popitem()[1]

    def __iter__(self) -> Iterator[str]:
        results = (*self.load_bundles().values(), *self._get_uploads().values())
        return iter(sorted({b.manifest.release for b in results if isinstance(b, Bundle)}))

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def load_bundles(self) -> dict[Path, Bundle | str]:
        """Return each file's bundle or error. Only new and changed files are read."""
        cache = {}
        for path in sorted(self._directory.glob("*.bundle")):
            try:
                stat = path.stat()
            except FileNotFoundError:
                continue
            key = (path, stat.st_mtime_ns, stat.st_size)
            cache[key] = self._cache.get(key) or self._load(path)
        self._cache = cache
        return {path: result for (path, _, _), result in cache.items()}

    def _load(self, path: Path) -> Bundle | str:
        try:
            return load_bundle(path, self._release_key)
        except (BundleError, OSError) as error:
            _log.warning("ignoring a bundle: %s", error)
            return str(error)


def describe_bundles(
    files: Mapping[Path, Bundle | str], stored: Iterable[Bundle], uploads: Collection[Bundle] = ()
) -> list[ReleaseStatus]:
    """Describe every file, also an unusable one, every upload, and each other stored bundle."""
    valid = {item.digest: item for item in (*files.values(), *uploads) if isinstance(item, Bundle)}
    releases = [bundle.manifest.release for bundle in valid.values()]
    statuses = [describe_bundle(item) for item in stored if item.digest not in valid]
    statuses += (describe_bundle(item, is_uploaded=True) for item in uploads)
    for path, item in files.items():
        if isinstance(item, str):
            statuses.append(ReleaseStatus("", "", (), (), path.name, error=item))
        elif releases.count(item.manifest.release) > 1:
            error = f"{path}: another file or an upload has a different bundle of this release"
            statuses.append(describe_bundle(item, path.name, error))
        else:
            statuses.append(describe_bundle(item, path.name))
    return sorted(statuses, key=lambda status: (not status.release, status.release))


def describe_bundle(
    bundle: Bundle, file: str = "", error: str = "", *, is_uploaded: bool = False
) -> ReleaseStatus:
    manifest = bundle.manifest
    reboot_nodes = manifest.reboot.nodes if manifest.reboot else ()
    return ReleaseStatus(
        manifest.release,
        bundle.digest,
        manifest.upgrades_from,
        reboot_nodes,
        file,
        error,
        is_uploaded,
    )
