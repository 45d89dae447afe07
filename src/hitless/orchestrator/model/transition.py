"""The bundles that an operation moves between."""

import dataclasses

from hitless.orchestrator.model.plan import Direction
from hitless.protocol.bundle import Bundle


@dataclasses.dataclass(frozen=True)
class Transition:
    direction: Direction
    old: Bundle
    new: Bundle
    replaced: tuple[Bundle, ...] = ()  # Earlier targets of the upgrade, oldest first.

    def list_bundles(self) -> tuple[Bundle, ...]:
        return self.old, *self.replaced, self.new

    @property
    def source(self) -> Bundle:
        return self.old if self.direction == "upgrade" else self.new

    @property
    def target(self) -> Bundle:
        return self.new if self.direction == "upgrade" else self.old
