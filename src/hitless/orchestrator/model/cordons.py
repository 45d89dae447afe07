"""The owners of the orchestrator's cordons. Each removes only its own."""

from collections.abc import Iterable

UPGRADE_OWNER = "upgrade"  # A maintenance of the plan.
JOB_OWNER = "job"
OPERATOR_OWNER = "operator"  # `hitless host cordon` and `hitless host drain`.
FAILURE_OWNER = "failed"  # Until a maintenance of the host completes, or `hitless host uncordon`.
MAINTENANCE_OWNERS = (UPGRADE_OWNER, JOB_OWNER)
CORDON_COMMANDS = ("host cordon", "host drain")  # That add OPERATOR_OWNER.


def replace_maintenance_owners(owners: Iterable[str]) -> set[str]:
    """No maintenance will end such a cordon, so it lasts until a gate or `host uncordon`."""
    return {FAILURE_OWNER if item in MAINTENANCE_OWNERS else item for item in owners}
