"""What a check yields."""

from typing import NamedTuple

MISSING_EVIDENCE = "missing"  # In place of a promise: the run is invalid, not failed.


class Finding(NamedTuple):
    promise: str
    time: float
    detail: str
    guest_id: str = ""  # Set if the finding is void once an injected power loss ended that guest.
    last_time: float = 0  # Of the last occurrence, if the finding stands for several.
