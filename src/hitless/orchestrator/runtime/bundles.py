"""The bundles that a leader can use: the operator's files, and those that the servers keep."""

import contextlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Protocol

from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import LOCAL_DIGEST, RELEASE_PREFIX, build_manifest


def build_local_bundle(release: str) -> Bundle:
    """Stands for a version of hitless that each node has installed already."""
    return Bundle(build_manifest(release.removeprefix(RELEASE_PREFIX)), LOCAL_DIGEST)


class BundleStore(Protocol):
    """Storage that all servers share. Its methods raise ConnectionError."""

    bundles: dict[str, Bundle]  # By release and in the order of their saves, as of the last call.

    async def refresh(self) -> None: ...

    async def save(
        self, bundles: Sequence[Bundle], epoch: int, retained_releases: Collection[str] = ()
    ) -> None:
        """Replace the bundles of those releases, and prune others. Raises StaleEpochError."""


class BundleCatalog(Mapping[str, Bundle]):
    """A stored bundle outranks the files while nodes run it or may have to."""

    def __init__(
        self, files: Mapping[str, Bundle], store: BundleStore | None, recorder: Recorder
    ) -> None:
        self._files = files
        self._store = store
        self._recorder = recorder

    def __getitem__(self, release: str) -> Bundle:
        """Raises KeyError, or RefusedError if the files are damaged or ambiguous."""
        stored = self._get_stored().get(release)
        if stored is None:
            return self._files[release]
        return stored if self._is_in_use(stored) else self._files.get(release, stored)

    def __contains__(self, release: object) -> bool:
        with contextlib.suppress(RefusedError):
            return super().__contains__(release)
        return False

    def __iter__(self) -> Iterator[str]:
        return iter(sorted({*self._files, *self._get_stored()}))

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def get_in_use(self, release: str) -> Bundle | None:
        """Return the bundle of `release` if nodes run it or may have to."""
        stored = self._get_stored().get(release)
        return stored if stored and self._is_in_use(stored) else None

    def find_bundle(self, release: str, digest: str | None) -> Bundle:
        """Return the bundle with `digest`; without one, that of the release's latest upgrade."""
        bundle = self._get_stored().get(release)
        if bundle is None or digest not in (None, bundle.digest):
            bundle = self._files.get(release, bundle)
        if bundle is None:
            raise NotFoundError(
                f"no bundle of release {release!r} on this server; it has {sorted(self)}"
            )
        if digest and digest != bundle.digest:
            raise RefusedError(
                f"nodes run release {release} with digest {digest[:12]}, but this server has"
                f" {bundle.digest[:12]}; upload releases/{release}.bundle from the state_directory"
                " of such a node"
            )
        return bundle

    async def load(self) -> None:
        """Call at the start of a term. Raises ConnectionError."""
        if self._store is None:
            return
        await self._store.refresh()
        if (operation := self._recorder.state.get_unfinished_operation()) is None:
            return
        # A server that keeps no bundles may have started the operation.
        releases = operation.plan.list_releases()
        bundles = [self[release] for release in releases if release in self]
        bundles = [bundle for bundle in bundles if self._is_in_use(bundle)]
        digests = {bundle.digest for bundle in self._get_stored().values()}
        if any(bundle.digest not in digests for bundle in bundles):
            await self._save_bundles(bundles)

    async def save_transition(self, transition: Transition) -> None:
        """Call before the operation is journaled. Raises ConnectionError."""
        await self._save_bundles([b for b in transition.list_bundles() if b.digest != LOCAL_DIGEST])

    async def _save_bundles(self, bundles: Sequence[Bundle]) -> None:
        if self._store:
            state = self._recorder.state
            reboots = (*state.pending_reboots.values(), *state.earlier_reboots.values())
            retained_releases = {reboot.release for reboot in reboots}
            await self._store.save(bundles, self._recorder.epoch, retained_releases)

    def _get_stored(self) -> Mapping[str, Bundle]:
        return self._store.bundles if self._store else {}

    def _is_in_use(self, bundle: Bundle) -> bool:
        state, release = self._recorder.state, bundle.manifest.release
        if release == state.cloud_release and not state.is_restored:
            return state.bundle_digests.get(release, bundle.digest) == bundle.digest
        if (operation := state.operation) is None:
            return False
        plan = operation.plan
        if release == operation.newer_release:
            # After a rollback, a corrected bundle may have the same name.
            return bundle.digest == plan.bundle_digest and operation.result != "rolled_back"
        return release in plan.list_releases()
