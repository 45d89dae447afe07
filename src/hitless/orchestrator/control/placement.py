"""Which guests each host has: the driver's latest listing, and the migrations since it began."""

import dataclasses
from collections.abc import Collection, Mapping

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.placement.model import Guest, Host

_Migration = records.MigrationStarted | records.MigrationFinished


def needs_guests(policy: Policy) -> bool:
    return bool(policy.blackouts) or any(budget.has_guests for budget in policy.budgets or ())


def needs_hosts(policy: Policy) -> bool:
    return bool(policy.hosts or policy.stages or policy.budgets) or needs_guests(policy)


@dataclasses.dataclass
class Placement:
    """A migrating guest is on both of its hosts."""

    hosts: Mapping[str, Host] = dataclasses.field(default_factory=dict)  # As listed.
    changed_hosts: set[str] = dataclasses.field(default_factory=set)  # Their guests have changed.
    label_revision: int = 0  # Increases when the labels of `hosts` change.
    # The fleet's `node_revision` at the start of that listing. None if another one is needed.
    node_revision: int | None = None
    _listing_revision: int = 0
    _guests: dict[str, dict[str, Guest]] = dataclasses.field(default_factory=dict)  # By host.
    _hosts_by_guest: dict[str, set[str]] = dataclasses.field(default_factory=dict)
    _migrations: list[_Migration] | None = None  # Since the start of the running listing.

    def get_guests(self, host: str) -> Collection[Guest]:
        return self._guests.get(host, {}).values()

    def get_hosts(self, guest_id: str) -> Collection[str]:
        return self._hosts_by_guest.get(guest_id, ())

    def start_listing(self, node_revision: int) -> None:
        self._migrations, self._listing_revision = [], node_revision

    def finish_listing(self, hosts: Mapping[str, Host] | None) -> None:
        """`hosts` is None after a failure. An unchanged host is the same object as before."""
        migrations, self._migrations = self._migrations or [], None
        if hosts is None:
            return
        previous, self.hosts, self.node_revision = self.hosts, hosts, self._listing_revision
        for name in (*hosts, *previous.keys() - hosts.keys()):
            if (old := previous.get(name)) is (new := hosts.get(name)):
                continue
            self.label_revision += _get_labels(old) != _get_labels(new)
            guests = {item.guest_id: item for item in (*new.guests, *new.incoming)} if new else {}
            for guest_id in self._guests.get(name, {}).keys() - guests.keys():
                self._remove_guest(name, guest_id)
            for guest in guests.values():
                self._add_guest(name, guest)
        for record in migrations:
            self.apply_migration(record)

    def apply_migration(self, record: _Migration) -> None:
        if self._migrations is not None:
            self._migrations.append(record)
        move = record.move
        if (known_host := min(self.get_hosts(move.guest_id), default=None)) is None:
            return
        guest = self._guests[known_host][move.guest_id]
        if isinstance(record, records.MigrationStarted):
            self._add_guest(move.destination, guest)
        elif record.state == "completed":
            self._add_guest(move.destination, guest)
            self._remove_guest(move.source, move.guest_id)
        else:
            self._remove_guest(move.destination, move.guest_id)

    def _add_guest(self, host: str, guest: Guest) -> None:
        guests = self._guests.setdefault(host, {})
        known = guests.get(guest.guest_id)
        if known is None or (known.running, known.group_id) != (guest.running, guest.group_id):
            self.changed_hosts.add(host)
        guests[guest.guest_id] = guest
        self._hosts_by_guest.setdefault(guest.guest_id, set()).add(host)

    def _remove_guest(self, host: str, guest_id: str) -> None:
        if self._guests.get(host, {}).pop(guest_id, None):
            self.changed_hosts.add(host)
            self._hosts_by_guest[guest_id].remove(host)
            if not self._hosts_by_guest[guest_id]:
                del self._hosts_by_guest[guest_id]


def _get_labels(host: Host | None) -> tuple[str, ...]:
    return (host.rack, host.pool, host.zone) if host else ()
