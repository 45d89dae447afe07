"""The bodies of the operator API. Requests and replies are JSON; errors are `ErrorReply`."""

from typing import Annotated, Literal

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.policy import Duration, HostCount, Policy, ThrottleRatio
from hitless.protocol.configuration import Name, Strict

# "OPERATION_ID:SEQUENCE" of the status that a command refers to. An older server ignores a header.
OBSERVED_HEADER = "X-Hitless-Observed"
MAX_TEXT_LENGTH = 1024  # Of every string in a request.
Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
ErrorCode = Literal[
    "invalid_request",
    "unauthenticated",
    "forbidden",
    "not_found",
    "refused",
    "blocked",
    "rate_limited",
    "not_leader",
    "unavailable",
]
HostAction = Literal[
    "cordon",
    "uncordon",
    "drain",
    "defer",
    "undefer",
    "postpone-reboot",
    "unpostpone-reboot",
    "reboot",
]


class ErrorReply(msgspec.Struct, frozen=True):
    code: ErrorCode
    message: str
    blockers: tuple[Blocker, ...] = ()


class LeaderReply(msgspec.Struct, frozen=True):
    name: str
    url: str
    epoch: int


class ReleaseRequest(Strict, frozen=True):
    release: Name


class CheckRequest(Strict, frozen=True):
    release: Name | None = None  # Without one, only the fleet is checked.


class ApplyRequest(Strict, frozen=True):
    release: Name
    policy: Policy = msgspec.field(default_factory=Policy)
    fingerprint: Text = ""  # Of a reviewed plan; the request is refused if that plan is stale.


class RollbackRequest(Strict, frozen=True):
    policy: Policy = msgspec.field(default_factory=lambda: Policy(soak_s=0))
    fingerprint: Text = ""


class PauseRequest(Strict, frozen=True):
    comment: Text = ""


class PolicyChange(Strict, frozen=True):
    """A field that is None keeps its value. `window_s` counts from now."""

    max_hosts_in_maintenance: HostCount | None = None
    max_hosts_in_maintenance_per_rack: HostCount | None = None
    soak_s: Duration | None = None
    window_s: Duration | None = None
    max_throttle_ratios: dict[str, ThrottleRatio] | None = None

    def get_changes(self) -> dict[str, object]:
        fields = msgspec.structs.asdict(self)
        return {name: value for name, value in fields.items() if value is not None}


class RemoveHostRequest(Strict, frozen=True):
    powered_off: bool = False


class RemoveHostReply(msgspec.Struct, frozen=True):
    guest_ids: tuple[str, ...]


class CheckReply(msgspec.Struct, frozen=True):
    blockers: tuple[Blocker, ...]


class RemoveUploadReply(msgspec.Struct, frozen=True):
    was_uploaded: bool
