"""What has been observed of one node since its goal was set, or since this leader adopted it."""

import dataclasses
from typing import Any, NamedTuple, TypeVar

from hitless.orchestrator.control.node.effects import Blockers, Conclude, Effect
from hitless.orchestrator.driver import BlockedError

T = TypeVar("T")


class Result(NamedTuple):
    value: Any
    blockers: Blockers | None  # If the effect has raised BlockedError.
    finished_s: float  # Monotonic.


class PendingEffects(Exception):
    """Ends an evaluation of the state machine at the first results that it lacks."""

    def __init__(self, *effects: Effect[Any]) -> None:
        self.effects = effects


@dataclasses.dataclass
class Attempt:
    is_adopted: bool  # An earlier attempt may have had any effect.
    is_unsent: bool  # No attempt has sent an action, although an intent may be journaled.
    has_hooks: bool = False
    has_cordon_exchange: bool = False
    results: dict[Effect[Any], Result] = dataclasses.field(default_factory=dict)
    conclusion: Conclude | None = None

    def require(self, effect: Effect[T]) -> T:
        """Return the value of `effect`, or raise its BlockedError, or else PendingEffects."""
        if (result := self.results.get(effect)) is None:
            raise PendingEffects(effect)
        if result.blockers is not None:
            raise BlockedError(*result.blockers)
        value: T = result.value
        return value

    def require_concurrently(self, *effects: Effect[Any]) -> None:
        if missing := [effect for effect in effects if effect not in self.results]:
            raise PendingEffects(*missing)

    def list_effects(self, effect_type: type[T]) -> list[T]:
        """Return the effects of `effect_type` that have ended."""
        return [effect for effect in self.results if isinstance(effect, effect_type)]
