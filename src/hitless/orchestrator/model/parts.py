"""Splits a role into the parts that are switched one after another, each on all of its nodes.

The part "ROLE/NAME" has the component or component group that a service lists. The part "ROLE" has
the remaining components and the reboot. A part's name is the subject of its plan step, and the
`role` of its maintenances.
"""

from hitless.orchestrator.model.records import JobStarted, MaintenanceStarted
from hitless.orchestrator.model.transition import Transition


def get_role_name(part: str) -> str:
    return part.partition("/")[0]


def list_excluded_components(transition: Transition, part: str) -> tuple[str, ...]:
    """Return the components that belong to the other parts of the role."""
    role, _, name = part.partition("/")
    new = transition.new.manifest
    if not name:
        return new.list_separate_components(role)
    manifests = (transition.old.manifest, new)
    names = {item.name for manifest in manifests for item in manifest.get_components(role)}
    return tuple(sorted(names.difference(new.component_groups.get(name, (name,)))))


def list_unswitched_components(
    transition: Transition, start: MaintenanceStarted
) -> tuple[str, ...]:
    """Return the components that the maintenance `start` leaves alone. A job switches all."""
    return () if isinstance(start, JobStarted) else list_excluded_components(transition, start.role)
