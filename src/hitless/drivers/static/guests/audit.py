"""Compares the hosts' listings, to find guests that run twice, would do so, or have crashed."""

import collections
import time
from collections.abc import Collection

from hitless.drivers.static.guests.commands import Listing
from hitless.drivers.static.guests.hosts import Hosts
from hitless.drivers.static.guests.state import GuestStore
from hitless.orchestrator.driver import BlockedError, Blocker, UnlistedHost, describe_guest_failure

_CRASH_WINDOW_S = 600.0  # A later crash is not attributed to the guest's migration.
_MIN_REPORT_DURATION_S = 60.0  # Of a crash. An operation pauses only for a blocker that lasts.


class GuestAudit:
    def __init__(self, store: GuestStore, hosts: Hosts) -> None:
        self._store = store
        self._hosts = hosts
        self._arrivals: dict[tuple[str, str], float] = {}  # By guest and host: the window's end.
        # By guest and host: until when it is reported even if the guest runs again.
        self._crashes: dict[tuple[str, str], float] = {}
        self._boot_guest_ids: dict[str, set[str]] = {}  # By host: what its permitted boot starts.
        hosts.on_listing = self._record_crashes

    async def find_duplicates(self, guest_ids: Collection[str] | None = None) -> list[Blocker]:
        """The default is every guest. An old listing may have one that has left since."""
        suspects = self._list_duplicates(guest_ids)
        if not suspects:
            return []
        await self._hosts.update_listings(set().union(*suspects.values()), is_urgent=True)
        return [
            describe_guest_failure(
                guest_id,
                f"runs on {' and '.join(sorted(names))} at once; stop each copy but the one in use",
            )
            for guest_id, names in sorted(self._list_duplicates(suspects).items())
            if names <= suspects[guest_id]
        ]

    def _list_duplicates(self, guest_ids: Collection[str] | None) -> dict[str, set[str]]:
        locations = collections.defaultdict[str, set[str]](set)
        for name, listing in self._hosts.get_listings().items():
            for guest in listing.guests:
                if guest_ids is None or guest.id in guest_ids:
                    locations[guest.id].add(name)
        for record in self._store.state.list_unfinished():
            if record.migration.state == "running":
                locations[record.guest.guest_id].discard(record.migration.move.destination)
        return {guest_id: names for guest_id, names in locations.items() if len(names) > 1}

    def add_arrival(self, guest_id: str, name: str) -> None:
        now = time.monotonic()
        self._arrivals = {key: end_s for key, end_s in self._arrivals.items() if now < end_s}
        self._arrivals[guest_id, name] = now + _CRASH_WINDOW_S

    def _record_crashes(self, name: str, listing: Listing) -> None:
        """A hypervisor may forget a crash when it restarts, so later listings cannot retract it."""
        now = time.monotonic()
        self._crashes = {
            key: hold_end_s
            for key, hold_end_s in self._crashes.items()
            if now < hold_end_s
            or (now < self._arrivals.get(key, now) and not listing.has_guest(key[0]))
        }
        for guest in listing.stopped_guests:
            key = guest.id, name
            is_new = guest.has_crashed and key not in self._crashes
            if is_new and now < self._arrivals.get(key, now):
                self._crashes[key] = now
                self._arrivals[key] = max(self._arrivals[key], now + _MIN_REPORT_DURATION_S)

    def find_crashes(self) -> list[Blocker]:
        """Name the guests that have crashed on their destinations, and have not started again."""
        listings, now = self._hosts.get_listings(), time.monotonic()
        return [
            describe_guest_failure(guest_id, f"has crashed on {name} soon after its migration")
            for (guest_id, name), hold_end_s in sorted(self._crashes.items())
            if now < hold_end_s
            or (
                now < self._arrivals.get((guest_id, name), now)
                and not any(item.has_guest(guest_id) for item in listings.values())
            )
        ]

    async def permit_boot(self, name: str, fleet_names: Collection[str]) -> None:
        """Raises BlockedError if a boot of the freshly listed `name` could duplicate a guest."""
        listing = self._hosts.get_listings().get(name)
        stopped_guests = listing.stopped_guests if listing else ()
        if guest_ids := {guest.id for guest in stopped_guests if guest.starts_at_boot}:
            await self._hosts.update_listings(fleet_names, is_urgent=True)
            if blockers := self._find_boot_conflicts(name, guest_ids, fleet_names):
                raise BlockedError(*blockers)
        self._boot_guest_ids[name] = guest_ids
        for key in self._crashes.keys() & {(guest_id, name) for guest_id in guest_ids}:
            self._crashes[key] = time.monotonic() + _MIN_REPORT_DURATION_S

    def discard_boot(self, name: str) -> None:
        self._boot_guest_ids.pop(name, None)

    def _find_boot_conflicts(
        self, name: str, guest_ids: set[str], fleet_names: Collection[str]
    ) -> list[Blocker]:
        """A host that was empty before its own reboot runs only what that boot starts."""
        conflicts: dict[str, str] = {}
        for host in self._hosts.describe_hosts(fleet_names).values():
            if host.name in self._boot_guest_ids and self._hosts.is_in_maintenance(host.name):
                if host.name != name:
                    cause = f"also starts at the boot of {host.name}"
                    conflicts |= dict.fromkeys(guest_ids & self._boot_guest_ids[host.name], cause)
            elif isinstance(host, UnlistedHost):
                cause = f"may run on {host.name}, which has no listing"
                conflicts = dict.fromkeys(guest_ids, cause) | conflicts
                continue
            for guest_id in guest_ids.intersection(guest.guest_id for guest in host.guests):
                conflicts[guest_id] = f"runs on {host.name}"
        return [
            Blocker(
                "step_failed",
                name,
                f"its boot would start guest {guest_id}, which {cause};"
                f" remove that guest's definition or autostart flag on {name}",
            )
            for guest_id, cause in sorted(conflicts.items())
        ]
