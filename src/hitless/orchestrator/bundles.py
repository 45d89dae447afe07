"""The bundles that a leader can use: the operator's files, and those that the servers keep."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

from hitless.orchestrator.environment import RefusedError, Transition
from hitless.orchestrator.recorder import Recorder
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import LOCAL_DIGEST


class BundleStore(Protocol):
    """Storage that all servers share. Its methods raise ConnectionError."""

    bundles: dict[str, Bundle]  # By release, as of the last call.

    async def refresh(self) -> None: ...

    async def save(self, bundles: Sequence[Bundle], epoch: int) -> None:
        """Replace the bundles of those releases. Raises StaleEpochError."""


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
        await self._save([bundle for bundle in bundles if self._is_in_use(bundle)])

    async def save_transition(self, transition: Transition) -> None:
        """Call before the operation is journaled. Raises ConnectionError."""
        await self._save([b for b in transition.list_bundles() if b.digest != LOCAL_DIGEST])

    async def _save(self, bundles: Sequence[Bundle]) -> None:
        digests = {bundle.digest for bundle in self._get_stored().values()}
        if self._store and any(bundle.digest not in digests for bundle in bundles):
            await self._store.save(bundles, self._recorder.epoch)

    def _get_stored(self) -> Mapping[str, Bundle]:
        return self._store.bundles if self._store else {}

    def _is_in_use(self, bundle: Bundle) -> bool:
        if (operation := self._recorder.state.operation) is None:
            return False
        release, plan = bundle.manifest.release, operation.plan
        if release == operation.newer_release:
            # After a rollback, a corrected bundle may have the same name.
            return bundle.digest == plan.bundle_digest and operation.result != "rolled_back"
        return release in plan.list_releases()
