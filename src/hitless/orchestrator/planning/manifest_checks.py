"""Pure checks of a release's manifest against the release and the nodes that it replaces."""

import fnmatch
from collections.abc import Collection, Iterator

from hitless.orchestrator.driver import Blocker, Node
from hitless.protocol.manifest import Manifest


def find_component_blockers(
    old: Manifest, new: Manifest, nodes: Collection[Node], *, is_in_place: bool = False
) -> list[Blocker]:
    """Return the ways in which a switch from `old` to `new` would stop what `nodes` depend on.

    With `is_in_place`, the nodes keep their guests even if `new` asks for their reboot.
    """
    guest_roles = {role.name for role in new.roles if role.runs_guests}
    new_roles = {role.name for role in new.roles}
    problems = []
    for role in old.roles:
        names = [node.name for node in nodes if node.role == role.name]
        if not names or role.name not in new_roles:  # The survey reports an undeclared role.
            continue
        if role.runs_guests and role.name not in guest_roles:
            problems.append((role.name, "lacks runs_guests = true, which the running release has"))
        is_drained = not is_in_place and all(map(new.requires_reboot, names))
        keeps_guests = role.runs_guests and not is_drained
        problems += _list_component_problems(old, new, role.name, keeps_guests=keeps_guests)
    return [
        Blocker("precondition_failed", subject, f"release {new.release} {problem}")
        for subject, problem in problems
    ]


def find_unmatched_reboot_patterns(manifest: Manifest, names: Collection[str]) -> list[Blocker]:
    patterns = set(manifest.reboot.nodes if manifest.reboot else ()).difference(names)
    problems = [
        f"has the pattern {pattern!r}, which matches no node"
        for pattern in sorted(patterns)
        if not any(fnmatch.fnmatchcase(name, pattern) for name in names)
    ]
    if manifest.reboot and not manifest.reboot.nodes:
        problems.append("is empty")
    return [
        Blocker("precondition_failed", "reboot.nodes", f"of release {manifest.release} {problem}")
        for problem in problems
    ]


def find_steps_without_node(old: Manifest, new: Manifest, nodes: Collection[Node]) -> list[Blocker]:
    """A contract step would otherwise fail only after the ability to roll back has ended."""
    if new.is_patch_of(old):
        return []  # The plan has no schema step.
    roles = {node.role for node in nodes}
    return [
        Blocker("precondition_failed", step.name, f"runs on role={step.role!r}, which has no node")
        for step in new.schema_steps
        if step.command and step.role not in roles
    ]


def _list_component_problems(
    old: Manifest, new: Manifest, role: str, *, keeps_guests: bool
) -> Iterator[tuple[str, str]]:
    methods = {component.name: component.switch for component in new.get_components(role)}
    for component in old.get_components(role):
        subject, method = f"{role}/{component.name}", methods.get(component.name)
        if keeps_guests and component.switch == "handoff" and method != "handoff":
            change = f"sets switch={method!r} for" if method else "omits"
            yield subject, f"{change} this component, which holds the guests and needs a handoff"
        elif method is None and component.name not in new.removed_components:
            yield (
                subject,
                "omits this running component; declare it, or list it in removed_components",
            )
