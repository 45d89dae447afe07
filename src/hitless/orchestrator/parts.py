"""Splits a role into the parts that are switched one after another, each on all of its nodes.

The part "ROLE/COMPONENT" has one component that a service lists. The part "ROLE" has the
remaining components and the reboot. A part's name is the subject of its plan step, and the `role`
of its maintenances.
"""

from hitless.orchestrator.environment import Transition


def get_role_name(part: str) -> str:
    return part.partition("/")[0]


def list_excluded_components(transition: Transition, part: str) -> tuple[str, ...]:
    """Return the components that belong to the other parts of the role."""
    role, _, component = part.partition("/")
    if not component:
        return transition.new.manifest.list_separate_components(role)
    manifests = (transition.old.manifest, transition.new.manifest)
    names = {item.name for manifest in manifests for item in manifest.get_components(role)}
    return tuple(sorted(names - {component}))
