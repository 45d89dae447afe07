"""Compares the hosts' listings, to find guests that run twice, would do so, or have crashed."""

import collections
import time
from collections.abc import Collection

from hitless.drivers.static.guests.hosts import Hosts
from hitless.drivers.static.guests.state import GuestStore
from hitless.orchestrator.driver import Blocker, describe_guest_failure

_CRASH_WINDOW_S = 600.0  # A later crash is not attributed to the guest's migration.


class GuestAudit:
    def __init__(self, store: GuestStore, hosts: Hosts) -> None:
        self._store = store
        self._hosts = hosts
        self._arrivals: dict[tuple[str, str], float] = {}  # By guest and host: the window's end.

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

    def find_crashes(self) -> list[Blocker]:
        """Name the guests that have crashed on their destinations, and have not started again."""
        listings, now = self._hosts.get_listings(), time.monotonic()
        return [
            describe_guest_failure(guest.id, f"has crashed on {name} soon after its migration")
            for name, listing in sorted(listings.items())
            for guest in listing.stopped_guests
            if guest.has_crashed and now < self._arrivals.get((guest.id, name), now)
            if not any(item.has_guest(guest.id) for item in listings.values())
        ]

    async def find_boot_conflicts(self, name: str, fleet_names: Collection[str]) -> list[Blocker]:
        """Name the guests that a boot of the freshly listed `name` could start a second time."""
        listing = self._hosts.get_listings().get(name)
        stopped_guests = listing.stopped_guests if listing else ()
        if not (guest_ids := {guest.id for guest in stopped_guests if guest.starts_at_boot}):
            return []
        await self._hosts.confirm_listings(fleet_names)
        conflicts: dict[str, str] = {}
        for host in self._hosts.describe_hosts(fleet_names).values():
            if not self._hosts.has_listed(host.name):
                cause = f"may run on {host.name}, which has no listing"
                conflicts = dict.fromkeys(guest_ids, cause) | conflicts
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
