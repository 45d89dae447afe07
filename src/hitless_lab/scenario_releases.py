"""The releases that a scenario goes through: their names, format versions and kernels."""

import itertools
from typing import Annotated, Literal

from msgspec import Meta

from hitless.orchestrator.model.plan import Plan
from hitless.protocol.configuration import Name, Strict
from hitless_lab.scenario_values import RELEASE_NUMBERS, FormatVersion, Release


class OwnBundle(Strict, frozen=True):
    path: str
    release_key: str


class ReleaseChain(Strict, frozen=True):
    releases: Annotated[tuple[Release, ...], Meta(min_length=2)] = (1, 2)
    format_versions: dict[Name, FormatVersion] = {}  # By name; a number's default is itself.
    reboot_releases: tuple[Release, ...] | None = None  # Those with a new kernel. Default: all.
    # The next release replaces the upgrade to each of these, once that pauses or holds.
    replaced_releases: tuple[Release, ...] = ()
    own_bundles: dict[Name, OwnBundle] = {}  # By name. `--bundle` sets it.

    def __post_init__(self) -> None:
        names = list(map(str, self.releases))
        if len(set(names)) < len(names):
            raise ValueError(f"releases={list(self.releases)} repeats a release")
        if reserved := sorted({"old", "new"}.intersection(names)):
            raise ValueError(f"releases has {reserved}, which faults use for any release")
        mentioned = {*self.format_versions, *map(str, self.reboot_releases or ())}
        if unknown := sorted(mentioned.difference(names)):
            raise ValueError(f"the releases {unknown} are not among releases={names}")
        if unknown := sorted(set(map(str, self.replaced_releases)).difference(names[1:-1])):
            raise ValueError(f"replaced_releases has {unknown}, expected some of {names[1:-1]}")
        versions = list(map(self.get_format_version, self.releases))
        if any(new - old not in (0, 1) for old, new in itertools.pairwise(versions)):
            raise ValueError(
                f"releases={list(self.releases)} have the format versions {versions}, which must"
                " be equal, or consecutive and ascending"
            )

    def get_release(self, name: str) -> Release:
        """Return the scenario's spelling of `name`, which reports and inventories use too."""
        known = (*self.releases, *RELEASE_NUMBERS)
        return next((release for release in known if str(release) == name), name)

    def resolve_release(self, release: Release, plan: Plan | None) -> Release:
        """Resolve a fault's "old" and "new", which keep their meaning in a rollback."""
        pair = (plan.source_release, plan.target_release) if plan else self.releases[:2]
        old, new = sorted(pair, key=self.get_rank)
        return self.get_release(str({"old": old, "new": new}.get(str(release), release)))

    def get_format_version(self, release: Release) -> int:
        version = self.format_versions.get(str(release)) or self.get_release(str(release))
        if isinstance(version, str):
            raise ValueError(f"release {release!r} has no entry in format_versions")
        return version

    def get_rank(self, release: Release) -> tuple[int, int]:
        """Return a key that sorts releases from old to new."""
        release = self.get_release(str(release))
        index = self.releases.index(release) if release in self.releases else -1
        return self.get_format_version(release), index

    def get_neighbor(self, release: Release, offset: Literal[-1, 1]) -> Release:
        """Return the release before or after `release`; past the ends, the adjacent number."""
        version, index = self.get_rank(release)
        if index >= 0 and 0 <= index + offset < len(self.releases):
            return self.releases[index + offset]
        return version + offset

    def is_replaced(self, release: Release) -> bool:
        return str(release) in map(str, self.replaced_releases)

    def get_source(self, release: Release) -> Release:
        """Return the release that the upgrade to `release` starts from, and rolls back to."""
        source = self.get_neighbor(release, -1)
        return self.get_source(source) if self.is_replaced(source) else source

    def get_kernel(self, release: Release) -> str:
        """Return the name of the latest release up to `release` that has a kernel of its own."""
        release = self.get_release(str(release))
        while self.reboot_releases is not None and release in self.releases[1:]:
            if str(release) in map(str, self.reboot_releases):
                break
            release = self.get_neighbor(release, -1)
        return str(release)
