"""Which run of a schema command counts for the current upgrade.

`State.schema_attempts` stores an attempt under the release that used it last. It counts for the
whole upgrade, so a corrected release neither repeats a step nor omits its undo.
"""

import contextlib
import uuid
from collections.abc import Callable, Collection

import msgspec

from hitless.drivers.static.state import SchemaAttempt, State
from hitless.orchestrator.planning.service_order import order_service_steps
from hitless.orchestrator.runtime.environment import RefusedError
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest, SchemaStep

# In the place of a release: the expansions that a rollback has left, by name and bundle.
_RETAINED_KEY = "(retained)"
_OLD_STEP_ID_PREFIX = "static-"
_OUTDATED_COMMAND = "(outdated)"  # Of a migrate step that has to run again.


def create_attempt(command: str, node: str, bundle: Bundle) -> SchemaAttempt:
    """The step ID ends with the bundle's digest, since a corrected release inherits the attempt."""
    return SchemaAttempt(command, node, f"schema-{uuid.uuid4().hex}/{bundle.digest}", "sent")


def mark_succeeded(attempt: SchemaAttempt, bundle: Bundle) -> SchemaAttempt:
    """No node gets the step ID again, so it can also name each bundle that inherits `attempt`."""
    parts = attempt.step_id.split("/")
    step_id = "/".join(parts if bundle.digest in parts else [*parts, bundle.digest])
    return msgspec.structs.replace(attempt, step_id=step_id, state="succeeded")


def list_attempts(state: State, bundle: Bundle, step: SchemaStep) -> list[SchemaAttempt]:
    groups = (state.schema_attempts[release] for release in _list_releases(state, bundle))
    return [attempts[step.name] for attempts in groups if step.name in attempts]


def find_attempt(state: State, bundle: Bundle, step: SchemaStep) -> SchemaAttempt | None:
    if own := state.schema_attempts.get(bundle.manifest.release, {}).get(step.name):
        return own
    # Under another release, an attempt of hitless 0.2.0 may have outlived its undo.
    attempts = list_attempts(state, bundle, step)
    return next(
        (item for item in attempts if not item.step_id.startswith(_OLD_STEP_ID_PREFIX)), None
    )


def set_attempt(
    state: State, bundle: Bundle, step: SchemaStep, attempt: SchemaAttempt | None
) -> None:
    for release in _list_releases(state, bundle):
        state.schema_attempts[release].pop(step.name, None)
    if attempt:
        release = bundle.manifest.release  # It goes last, for `list_used_releases`.
        own = state.schema_attempts.pop(release, {})
        state.schema_attempts[release] = own | {step.name: attempt}


def retain_attempt(state: State, bundle: Bundle, step: SchemaStep, attempt: SchemaAttempt) -> None:
    """The effect of `attempt` outlives the rollback, so the same bundle must not repeat it.

    Nor must the bundles from which `bundle` has inherited it.
    """
    retained = state.schema_attempts.setdefault(_RETAINED_KEY, {})
    for digest in {bundle.digest, *attempt.step_id.split("/")[1:]}:
        retained[_compute_retained_key(digest, step)] = attempt


def pop_retained_attempt(state: State, bundle: Bundle, step: SchemaStep) -> SchemaAttempt | None:
    retained = state.schema_attempts.get(_RETAINED_KEY, {})
    return retained.pop(_compute_retained_key(bundle.digest, step), None)


def discard_retained_attempts(state: State, bundle: Bundle, undone_step: SchemaStep) -> None:
    """An undo may remove the effect of any other step, except the earlier ones of its bundle."""
    steps = bundle.manifest.schema_steps
    keys = {
        _compute_retained_key(bundle.digest, step) for step in steps[: steps.index(undone_step)]
    }
    if retained := state.schema_attempts.get(_RETAINED_KEY):
        state.schema_attempts[_RETAINED_KEY] = {
            key: retained[key] for key in keys & retained.keys()
        }


def discard_attempts(state: State, bundle: Bundle, *, is_patch: bool) -> None:
    """Call it before the contract of `bundle` commits. A later step may reuse any name."""
    steps = bundle.manifest.schema_steps
    own = {step.name: item for step in steps if (item := find_attempt(state, bundle, step))}
    retained = state.schema_attempts.get(_RETAINED_KEY)
    state.schema_attempts = {bundle.manifest.release: own}
    if is_patch and retained:  # It has run no step, so their effects are intact.
        state.schema_attempts[_RETAINED_KEY] = retained


def announce_contract(state: State, bundle: Bundle) -> None:
    """Save its steps as due, so that a recovery can tell `bundle` from a patch release."""
    for step in bundle.manifest.schema_steps:
        if step.phase == "contract":
            attempt = msgspec.structs.replace(create_attempt(step.name, "", bundle), state="failed")
            state.schema_attempts[bundle.manifest.release].setdefault(step.name, attempt)


def list_used_releases(state: State) -> list[str]:
    """Return those that have run or inherited a step, in the order of their latest one."""
    excluded = (state.version.contracted, _RETAINED_KEY)
    return [release for release in state.schema_attempts if release not in excluded]


def list_started_releases(state: State) -> list[str]:
    return sorted(
        release for release in list_used_releases(state) if _has_current_attempt(state, release)
    )


def has_unfinished_contract(state: State, get_bundle: Callable[[str], Bundle]) -> bool:
    """A patch release has no attempt, and needs none. Raises RefusedError."""
    if not _has_current_attempt(state, release := state.version.contracted):
        return False
    names = {n for n, item in state.schema_attempts[release].items() if item.state == "succeeded"}
    steps = get_bundle(release).manifest.schema_steps
    return any(step.phase == "contract" and step.name not in names for step in steps)


def invalidate_attempts(state: State) -> None:
    """An unrecorded rollback may have undone them. Their steps or undos run again."""
    for release in state.schema_attempts.keys() - {state.version.contracted, _RETAINED_KEY}:
        state.schema_attempts[release] = {
            name: msgspec.structs.replace(attempt, state="failed")
            for name, attempt in state.schema_attempts[release].items()
        }


def _has_current_attempt(state: State, release: str) -> bool:
    attempts = state.schema_attempts.get(release, {}).values()
    return any(not item.step_id.startswith(_OLD_STEP_ID_PREFIX) for item in attempts)


def list_outdated_steps(state: State, bundle: Bundle) -> list[str]:
    return [
        step.name
        for step in bundle.manifest.schema_steps
        if (item := find_attempt(state, bundle, step)) and item.command == _OUTDATED_COMMAND
    ]


def outdate_migrate_steps(
    state: State, get_bundle: Callable[[str], Bundle], role: str, components: Collection[str]
) -> None:
    """`components` of a node of `role` may have written old rows behind the backfill."""
    for release in state.schema_attempts.keys() - {state.version.contracted, _RETAINED_KEY}:
        attempts = state.schema_attempts[release]
        with contextlib.suppress(RefusedError):  # A server has every bundle of its upgrade.
            manifest = get_bundle(release).manifest
            for step in manifest.schema_steps:
                attempt = attempts.get(step.name)
                if step.phase != "migrate" or attempt is None or attempt.command != step.name:
                    continue
                if set(components) - _list_later_components(manifest, step, role):
                    attempts[step.name] = msgspec.structs.replace(
                        attempt, command=_OUTDATED_COMMAND
                    )


def _list_later_components(manifest: Manifest, step: SchemaStep, role: str) -> set[str]:
    """Return those that `services` switch after `step`, and so declare not to write its rows."""
    if not manifest.services:
        return set()
    names = [item.name for item in order_service_steps(manifest)]
    later = names[names.index(f"{step.phase}:{step.name}") :]
    parts = manifest.build_component_parts(role)
    return {component for component, part in parts.items() if f"role:{part}" in later}


def _list_releases(state: State, bundle: Bundle) -> list[str]:
    """The contracted release has the attempts of the upgrade that led to it."""
    contracted = state.version.contracted
    return [
        release
        for release in state.schema_attempts
        if release != _RETAINED_KEY
        and (release == contracted) == (bundle.manifest.release == contracted)
    ]


def _compute_retained_key(digest: str, step: SchemaStep) -> str:
    """The same command can do something else in another bundle, through files or programs."""
    return f"{step.name}/{digest}"
