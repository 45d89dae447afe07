"""Checks an operator's policy, and derives the window's end from a change of it."""

from collections.abc import Mapping
from typing import cast

import msgspec
from msgspec.structs import replace

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Blackouts, Policy
from hitless.orchestrator.model.records import PolicyChanged
from hitless.orchestrator.model.state import Operation


def check_policy(policy: Policy, now: float | None = None) -> None:
    """Raises RefusedError. With `now`, a schedule also needs a window that ends later."""
    try:
        policy.check_periods()
        policy.check_selectors()
        msgspec.convert(policy.blackouts or {}, Blackouts)  # A change can exceed its limits.
    except ValueError as error:
        raise RefusedError(str(error)) from None
    if now is not None and policy.is_scheduled and policy.find_window(now) is None:
        raise RefusedError("every scheduled window has ended")


def inherit_protections(policy: Policy, operation: Operation | None) -> Policy:
    """A rollback or a corrected release keeps the blackouts and budgets that it leaves unset."""
    for name in ("blackouts", "budgets"):
        if operation and getattr(policy, name) is msgspec.UNSET:
            policy = replace(policy, **{name: getattr(operation.policy, name) or msgspec.UNSET})
    return policy


def apply_policy_changes(
    operation: Operation, changes: Mapping[str, object], now: float
) -> PolicyChanged:
    """`changes` replaces fields of the policy, and blackouts by subject. Raises RefusedError."""
    policy, window_end = replace(operation.policy, **changes), operation.window_end
    if "blackouts" in changes:
        merged = (operation.policy.blackouts or {}) | cast(Blackouts, changes["blackouts"])
        policy = replace(policy, blackouts={key: value for key, value in merged.items() if value})
    if changes.get("postpone_reboots") and not operation.postpones_reboots:
        raise RefusedError("only apply can set postpone_reboots, since it needs the preflight")
    if "start_time" in changes or changes.get("schedule"):
        if policy.schedule and "window_s" in changes:
            raise RefusedError("the schedule defines the windows, so window_s cannot be given")
        if policy.schedule or "window_s" in changes:
            policy = replace(policy, window_end=None)
        check_policy(policy, now)
        return PolicyChanged(policy, policy.get_window_end(now))
    check_policy(policy)
    if "window_s" in changes:
        window_end = now + policy.window_s
        if policy.is_scheduled:  # Only the current window changes, or an extra one opens.
            policy = replace(policy, window_s=operation.policy.window_s)
            later = policy.find_window(window_end, now)
            if later and later.start < window_end:  # It would otherwise be skipped.
                window_end = later.end
    return PolicyChanged(policy, window_end)
