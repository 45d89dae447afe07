"""What a check yields."""

from typing import Literal, NamedTuple

MISSING_EVIDENCE = "missing"  # In place of a promise: the run is invalid, not failed.

# What a probe passes: only the guest's host; the network nodes too; storage too; or the API.
ProbePath = Literal["host", "network", "disk", "api"]


class Delay(NamedTuple):
    """A wait of `duration_s`, above `limit_s`, somewhere between `start` and `end`."""

    start: float
    end: float
    duration_s: float
    limit_s: float
    path: ProbePath
    peer_id: str = ""  # The guest at the probe's other end, if it did not come from outside.
    is_loss: bool = False  # No answer came at all.

    @classmethod
    def from_duration(
        cls, start: float, duration_s: float, limit_s: float, path: ProbePath
    ) -> "Delay":
        return cls(start, start + duration_s, duration_s, limit_s, path)


def describe_missed_deadline(start: float, deadline: float, end: float) -> Delay:
    """Return the delay of a request to the API or the orchestrator."""
    return Delay(start, end, end - start, deadline - start, "api")


class Finding(NamedTuple):
    promise: str
    time: float
    detail: str
    guest_id: str = ""  # Set if the finding is void once an injected power loss ended that guest.
    last_time: float = 0  # Of the last occurrence, if the finding stands for several.
    delays: tuple[Delay, ...] = ()  # Of a timing finding: every one that it stands for.
    is_wrong_answer: bool = False  # For A1, whose other findings are about missing answers.
