"""Decides whether a corrected release can replace the target of an unfinished upgrade."""

import re
from collections.abc import Iterable, Iterator

from hitless.orchestrator.environment import Transition
from hitless.orchestrator.state import JournalState
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep

_BUNDLE_PATH = re.compile(r"\{bundle\}/([^\s\"';:|&*?)]+)")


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
            )
        elif replaced.release not in new.upgrades_from:
            yield f"it has no cloud_format_version, and its upgrades_from lacks {replaced.release}"
    changed_nodes = {node for node, platform in state.platforms.items() if platform != "old"}
    changed_nodes.update(n for n, m in state.maintenances.items() if m.start.strategy == "reboot")
    if nodes := sorted(node for node in changed_nodes if not new.requires_reboot(node)):
        yield (
            f"its reboot.nodes lacks {len(nodes)} nodes, such as {nodes[0]},"
            " whose drain or reboot has started"
        )
    yield from _find_schema_problems(state, transition.replaced[-1], transition.new)


def _find_schema_problems(state: JournalState, replaced: Bundle, new: Bundle) -> Iterator[str]:
    """A driver applies a step once under its name, and a rollback undoes only those of `new`."""
    definitions = {step.name: describe_step(new, step) for step in new.manifest.schema_steps}
    for step in replaced.manifest.schema_steps:
        is_started = f"{step.phase}:{step.name}" in state.attempted_steps
        if is_started and definitions.get(step.name) != describe_step(replaced, step):
            verb = "changes" if step.name in definitions else "omits"
            yield (
                f"it {verb} the schema step {step.name}, which has started"
                " (keep that step, and add one that corrects it)"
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
    prefixes = tuple(path for argument in arguments for path in _BUNDLE_PATH.findall(argument))
    return {path: content for path, content in bundle.files.items() if path.startswith(prefixes)}
