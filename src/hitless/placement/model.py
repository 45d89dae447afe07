"""Hosts and guests, as the placement rules see them."""

from typing import Literal

import msgspec


class Guest(msgspec.Struct, frozen=True):
    guest_id: str
    memory_mib: int
    pool: str = "general"
    group_id: str = ""  # Anti-affinity group.
    group_scope: Literal["host", "rack"] = "host"
    migratable: bool = True
    handoff: bool = True
    running: bool = True  # False while it is being created or deleted.
    dirty_mib_per_s: float | None = None
    working_set_mib: float | None = None


class Host(msgspec.Struct, frozen=True):
    name: str
    rack: str
    pool: str
    memory_mib: int
    claimed_mib: int  # By `guests` and `incoming`.
    cordons: tuple[str, ...] = ()  # Owners, such as "upgrade" and "operator".
    preferred: bool = False  # Upgraded, so new guests go here first.
    migration_mib_per_s: float = 0
    rack_uplink_mib_per_s: float = 0  # 0 for no separate limit.
    revision: int = 0  # Increases when any other field changes.
    guests: tuple[Guest, ...] = ()
    incoming: tuple[Guest, ...] = ()  # Guests that hold a reservation here.
    # What each guest adds to the host's drain besides its copy, such as the cloud's preparation.
    migration_overhead_s: float = 0
    zone: str = ""  # Only a label for selectors.
