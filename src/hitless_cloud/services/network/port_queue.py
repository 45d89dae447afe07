"""Orders a host's rule changes, so that one tenant's large ones delay no other's small one."""

import time
from collections.abc import Mapping

from msgspec.structs import replace

from hitless_cloud.services.messages import Port

_MAX_BATCH_RULE_COUNT = 2000  # A larger change is a batch of its own.
_DELAY_PER_RULE_S = 0.01  # A change yields to smaller ones for this long, so none starves.


class PortQueue:
    def __init__(self) -> None:
        self._waiting_since: dict[str, float] = {}  # By address.

    @property
    def is_empty(self) -> bool:
        return not self._waiting_since

    def clear(self) -> None:
        self._waiting_since = {}

    def take_batch(
        self, current: Mapping[str, Port], desired: Mapping[str, Port]
    ) -> dict[str, Port]:
        """Return `desired` by address, with the `current` rules of the ports that must wait."""
        now = time.monotonic()
        waiting_since = {
            address: self._waiting_since.get(address, now)
            for address, port in desired.items()
            if address not in current or current[address].rules != port.rules
        }

        def get_due_time(address: str) -> float:
            return waiting_since[address] + len(desired[address].rules) * _DELAY_PER_RULE_S

        ports, rule_count = dict(desired), 0
        for index, address in enumerate(sorted(waiting_since, key=get_due_time)):
            port, previous = desired[address], current.get(address)
            if not index or rule_count + len(port.rules) <= _MAX_BATCH_RULE_COUNT:
                rule_count += len(port.rules)
                del waiting_since[address]
            elif previous is not None and previous.guest_id == port.guest_id:
                ports[address] = replace(
                    port, rules=previous.rules, rules_revision=previous.rules_revision
                )
            else:
                del ports[address]
        self._waiting_since = waiting_since
        return ports
