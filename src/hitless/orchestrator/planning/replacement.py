"""Decides whether a corrected release can replace the target of an unfinished upgrade."""

import itertools
import re
from collections.abc import Collection, Iterable, Iterator

import msgspec

from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.service_order import order_contract_steps
from hitless.protocol.bundle import MANIFEST_PATH, Bundle
from hitless.protocol.headers import SchemaRun
from hitless.protocol.manifest import Manifest, SchemaStep

_BUNDLE_PATH = re.compile(r"\{bundle\}/([^\s\"';:|&*?)]+)")
_MAX_PATH_COUNT = 5  # In one message.


def has_same_platform(bundle: Bundle, other: Bundle) -> bool:
    """Whether a node that has booted the platform of `other` needs no reboot for `bundle`.

    A script can read files that no command names, so `finalize` runs `verify` on every node again.
    """
    return _describe_platform(bundle) == _describe_platform(other)


def find_replacement_problems(state: JournalState, transition: Transition) -> Iterator[str]:
    """Yield each reason why `transition.new` cannot replace the last of `transition.replaced`."""
    new, source = transition.new.manifest, transition.old.manifest.release
    if source not in new.upgrades_from:
        yield f"its upgrades_from={list(new.upgrades_from)} lacks the rollback target, {source}"
    for replaced in (bundle.manifest for bundle in transition.replaced):
        if new.get_cloud_format() == replaced.get_cloud_format():
            continue
        if new.cloud_format_version or replaced.cloud_format_version:
            yield (
                f"it has cloud_format_version {new.get_cloud_format()},"
                f" but release {replaced.release} has {replaced.get_cloud_format()}"
                f" (nodes run {replaced.release} already, so build the patch on that release)"
            )
        elif replaced.release not in new.upgrades_from:
            yield f"it has no cloud_format_version, and its upgrades_from lacks {replaced.release}"
    changed_nodes = {node for node, platform in state.platforms.items() if platform != "old"}
    changed_nodes.update(n for n, m in state.maintenances.items() if m.start.strategy == "reboot")
    if nodes := sorted(node for node in changed_nodes if not new.requires_reboot(node)):
        yield (
            f"its reboot.nodes lacks {len(nodes)} nodes, such as {nodes[0]},"
            " whose drain or reboot has started (keep the table `reboot` and its files, so that"
            " no reboot is repeated; `apply --postpone-reboots` applies the patch first)"
        )
    yield from _find_schema_problems(state, transition.replaced[-1], transition.new)


def find_contract_problems(transition: Transition, pending_steps: Collection[str]) -> Iterator[str]:
    """Yield why `transition.new` would not complete the contract of the running release."""
    if not pending_steps:
        return
    old, new = transition.old.manifest, transition.new.manifest
    declared = {step.name for step in new.schema_steps if step.phase == "contract"}
    if names := [name for name in pending_steps if name not in declared]:
        yield (
            f"it lacks the contract steps {names}, which release {old.release} has not completed"
            " (declare each, with a corrected file or command)"
        )
    elif old.cloud_format_version and not new.is_patch_of(old):
        yield (
            f"the contract of release {old.release} is incomplete, so it needs a correction with"
            f" cloud_format_version {old.cloud_format_version} first"
        )
    elif not new.is_patch_of(old):  # The plan skips these by name, so none may be a new step.
        declared_steps = {step.name: step for step in new.schema_steps}
        for step in list_completed_steps(old, pending_steps):
            if (own := declared_steps.get(step.name)) and (
                describe_step(transition.new, own) != describe_step(transition.old, step)
            ):
                yield (
                    f"it changes the schema step {step.name}, which release {old.release} has"
                    " completed (keep or omit that step, and add one that corrects it)"
                )
    if new.reboot and has_same_platform(transition.new, transition.old):
        yield (
            f"it repeats the table `reboot` of release {old.release}, whose platform a rollback"
            " would undo (omit that table)"
        )


def list_completed_steps(running: Manifest, pending_steps: Collection[str]) -> list[SchemaStep]:
    return [step for step in running.schema_steps if step.name not in pending_steps]


def list_pending_contract_steps(
    state: JournalState, running: Manifest, runs: Iterable[SchemaRun] | None
) -> tuple[str, ...]:
    """Return the contract steps that `running` has not completed.

    A restored journal may have lost them. The headers' `runs` then show the step that has failed.
    """
    if state.pending_contract_steps and state.cloud_release == running.release:
        return state.pending_contract_steps
    states = {run.step: run.state for run in runs or () if run.release == running.release}
    if set(states.values()) <= {"succeeded"}:
        return ()
    names = order_contract_steps(running)
    pending = itertools.dropwhile(lambda name: states.get(name, "succeeded") == "succeeded", names)
    return tuple(name for name in pending if states.get(name) != "succeeded")


def _list_failed_steps(state: JournalState) -> set[str]:
    """Return the steps that may change although they have started, since no undo can follow."""
    operation = state.get_unfinished_operation()
    if not (operation and operation.has_failed_step and operation.find_rollback_boundary()):
        return set()
    return operation.started_steps.keys() - operation.finished_steps.keys()


def _find_schema_problems(state: JournalState, replaced: Bundle, new: Bundle) -> Iterator[str]:
    """A driver applies a step once under its name, and a rollback undoes only those of `new`."""
    definitions = {step.name: describe_step(new, step) for step in new.manifest.schema_steps}
    failed_steps = _list_failed_steps(state)
    for step in replaced.manifest.schema_steps:
        name = f"{step.phase}:{step.name}"
        if name not in state.attempted_steps or (name in failed_steps and step.name in definitions):
            continue
        if definitions.get(step.name) != describe_step(replaced, step):
            verb = "changes" if step.name in definitions else "omits"
            yield (
                f"it {verb} the schema step {step.name}, which has started"
                " (keep that step, and add one that corrects it)"
            )
        elif paths := _list_unattributed_changes(replaced, new, step):
            yield (
                f"it changes {', '.join(paths[:_MAX_PATH_COUNT])}, which the started schema step"
                f" {step.name} may read and would not apply (name each file or its directory as"
                " {bundle}/PATH in a new step, or in the command or environment that uses it)"
            )


def _list_unattributed_changes(replaced: Bundle, new: Bundle, step: SchemaStep) -> list[str]:
    """A command that is given a path into the bundle can read any file that nothing else names."""
    if not any("{bundle}" in argument for argument in step.command):
        return []
    own_paths = _list_named_paths(step.command)
    manifests = msgspec.json.encode((replaced.manifest, new.manifest)).decode()
    # A directory with the step's own program may also have the files that it reads.
    prefixes = tuple(
        path
        for path in _list_named_paths([manifests.replace("\\", " ")])
        if not any(own.startswith(path) for own in own_paths)
    )
    return sorted(
        path
        for path in (replaced.files.keys() | new.files.keys()) - {MANIFEST_PATH}
        if replaced.files.get(path) != new.files.get(path) and not path.startswith(prefixes)
    )


def describe_step(bundle: Bundle, step: SchemaStep) -> object:
    files = _select_named_files(bundle, step.command)
    return step.phase, bundle.files.get(step.file), step.command, files


def _describe_platform(bundle: Bundle) -> object:
    if (reboot := bundle.manifest.reboot) is None:
        return None
    files = _select_named_files(bundle, (*reboot.install, *reboot.verify))
    return reboot.install, reboot.verify, files


def _select_named_files(bundle: Bundle, arguments: Iterable[str]) -> dict[str, bytes]:
    prefixes = _list_named_paths(arguments)
    return {path: content for path, content in bundle.files.items() if path.startswith(prefixes)}


def _list_named_paths(arguments: Iterable[str]) -> tuple[str, ...]:
    return tuple(path for argument in arguments for path in _BUNDLE_PATH.findall(argument))
