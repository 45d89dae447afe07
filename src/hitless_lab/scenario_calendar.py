"""The `[calendar]` table of a scenario. Its times are seconds since the first `apply`."""

import datetime
from collections.abc import Mapping
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta

from hitless.orchestrator.model.policy import Duration, Periods, Policy, UnmigratableGuests
from hitless.protocol.configuration import Name, Strict

Range = tuple[Duration, Duration]


class Blackout(Strict, frozen=True):
    subject: Name  # Such as "host-3", or "db-0" for the first of the named guests "db".
    range_s: Range


class Calendar(Strict, frozen=True):
    windows_s: Annotated[tuple[Range, ...], Meta(max_length=32)] = ()
    # For the simulator: the wall-clock time of `apply`, and the policy's schedule. That has to
    # yield `windows_s`, which the checker goes by.
    apply_time: Annotated[datetime.datetime, Meta(tz=True)] | None = None
    schedule: Periods = ()
    blackouts: tuple[Blackout, ...] = ()
    notice_s: Duration | None = None
    unmigratable_guests: UnmigratableGuests | None = None

    def __post_init__(self) -> None:
        for start_s, end_s in (*self.windows_s, *(item.range_s for item in self.blackouts)):
            if start_s >= end_s:
                raise ValueError(f"the range [{start_s:g}, {end_s:g}] must be ascending")
        if self.schedule and not (self.apply_time and self.windows_s):
            raise ValueError("schedule needs apply_time and windows_s")
        Policy(schedule=self.schedule).check_periods()

    def add_to_policy(self, policy: Policy, unix_s: float, guest_ids: Mapping[str, str]) -> Policy:
        """`unix_s` is the time of the first `apply`. `guest_ids` is by the guests' names."""

        def format_period(range_s: Range) -> str:
            times = (datetime.datetime.fromtimestamp(unix_s + s, datetime.UTC) for s in range_s)
            return "/".join(time.isoformat() for time in times)

        blackouts: dict[str, tuple[str, ...]] = {}
        for item in self.blackouts:
            subject = guest_ids.get(item.subject, item.subject)
            blackouts[subject] = (*blackouts.get(subject, ()), format_period(item.range_s))
        is_at_apply_time = self.apply_time and abs(unix_s - self.apply_time.timestamp()) < 1
        schedule = self.schedule if is_at_apply_time else ()
        return msgspec.structs.replace(
            policy,
            schedule=schedule or tuple(map(format_period, self.windows_s)) or UNSET,
            blackouts=blackouts or UNSET,
            notice_s=UNSET if self.notice_s is None else self.notice_s,
            unmigratable_guests=self.unmigratable_guests or UNSET,
        )
