"""The journal's format versions, and the conversions between them.

Each entry is stored under the oldest version that has its record. A record type that is not listed
here belongs to the current version. An optional field may be added to any record except `Policy`,
since older versions ignore it; no decision may then depend on its presence.
"""

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.plan import Plan

JOURNAL_FORMAT_VERSION = 4
FLEET_ID_FORMAT_VERSION = 3  # The first that has the records about the nodes' headers.
_PREDECESSOR_VERSIONS = {"hitless-0.2.1": 2, "hitless-0.3.0": 3}
_VERSION_1_TYPES = (
    records.OperationStarted,
    records.PolicyChanged,
    records.StepStarted,
    records.StepFinished,
    records.MaintenanceStarted,
    records.MaintenanceEnded,
    records.BaselineRecorded,
    records.ActionStarted,
    records.ActionFinished,
    records.NodeFailed,
    records.MigrationStarted,
    records.MigrationFinished,
    records.SoakStarted,
    records.SoakFinished,
    records.Paused,
    records.Resumed,
    records.ReadyToFinalize,
    records.FinalizeRequested,
    records.OperationFinished,
    records.HostDeferred,
    records.ManualCommand,
)
_VERSION_2_TYPES = (
    records.StepsReordered,
    records.RebootPending,
    records.JobStarted,
    records.PlatformObserved,
    records.JournalRestored,
    records.StepSoakStarted,
    records.StepSoakFinished,
    records.EvidenceRecorded,
    records.HarmFound,
    records.StepUndone,
    records.MaintenanceResumed,
)
_VERSION_3_TYPES = (
    records.FormatLimited,
    records.DriverStateRestored,
    records.RebootDropped,
    records.RollbackEnded,
    records.RecoveryEnded,
    records.PhaseStarted,
    records.RebootPostponed,
    records.FleetRegistered,
    records.JournalOutdated,
    records.FleetRecovered,
    records.MaintenanceRecovered,
    records.SchemaTableChanged,
)
_TYPE_VERSIONS: dict[type[records.Record], int] = {
    record_type: version
    for version, types in enumerate((_VERSION_1_TYPES, _VERSION_2_TYPES, _VERSION_3_TYPES), 1)
    for record_type in types
}
_VERSION_1_REASONS = frozenset(
    (
        "member_unreachable",
        "member_version_mismatch",
        "insufficient_capacity",
        "migration_not_converging",
        "guest_not_migratable",
        "step_failed",
        "schema_lock_timeout",
        "api_unhealthy",
        "guest_probe_failed",
        "window_closing",
        "operator_hold",
    )
)
# Version 2 stores these as a ManualCommand with this name. Their fields are its subject and detail.
_VERSION_2_COMMANDS: dict[type[records.Record], str] = {
    records.FormatLimited: "limit journal format",
    records.DriverStateRestored: "restore driver state",
    records.RebootDropped: "drop pending reboot",
    records.RollbackEnded: "end rollback",
    records.RecoveryEnded: "end recovery",
}
_TYPES_BY_COMMAND = {command: record_type for record_type, command in _VERSION_2_COMMANDS.items()}
INFORMATIONAL_TYPES = (records.PhaseStarted, records.GuestsListed)


class FormatError(RefusedError):
    """The journal's format limit excludes a record."""


def get_readable_version(hitless_release: str) -> int:
    """Return the newest format version that this server and one of `hitless_release` both read."""
    return _PREDECESSOR_VERSIONS.get(hitless_release, JOURNAL_FORMAT_VERSION)


def get_format_version(record: records.Record) -> int:
    """Return the oldest format version that can express `record`."""
    if (version := _TYPE_VERSIONS.get(type(record), JOURNAL_FORMAT_VERSION)) > 1:
        return version
    match record:
        case records.OperationStarted(Plan(policy=policy)) | records.PolicyChanged(policy) if (
            policy.copy_ahead_hosts is not msgspec.UNSET
        ):
            return 4
        case records.OperationStarted(plan) if plan.single_rack_roles:
            return 4
        case records.OperationStarted(Plan(policy=policy)) | records.PolicyChanged(policy) if (
            isinstance(policy.max_deferred_hosts, str)
            or policy.is_window_chosen is not msgspec.UNSET
            or policy.ramp_s is not msgspec.UNSET
            or policy.start_time is not msgspec.UNSET
            or policy.schedule is not msgspec.UNSET
            or policy.postpone_reboots is not msgspec.UNSET
            or (policy.hosts, policy.stages, policy.budgets) != (msgspec.UNSET,) * 3
            or policy.blackouts is not msgspec.UNSET
            or policy.notice_s is not msgspec.UNSET
            or policy.unmigratable_guests is not msgspec.UNSET
        ):
            return 4
        case records.OperationStarted(plan) if plan.replaced_releases:
            return 2
        case records.OperationStarted(plan) if plan.services:
            return 2
        case records.OperationStarted(Plan(policy=policy)) | records.PolicyChanged(policy) if (
            policy.max_deferred_hosts
        ):
            return 2
        case records.OperationStarted(plan):
            blockers = plan.blockers
        case records.MaintenanceStarted(is_early=True):
            return 4
        case records.MaintenanceStarted():
            blockers = record.known_blockers
        case records.NodeFailed() | records.Paused():
            blockers = record.blockers
        case records.ActionStarted(action="rejoin") | records.ActionFinished(action="rejoin"):
            return 2
        case _:
            blockers = ()
    if any(blocker.reason in ("host_waiting", "reboots_postponed") for blocker in blockers):
        return 4
    return 1 if all(blocker.reason in _VERSION_1_REASONS for blocker in blockers) else 2


def upgrade_record(record: records.Record) -> records.Record:
    """Return the stored `record` in the current format."""
    if not isinstance(record, records.ManualCommand) or record.command not in _TYPES_BY_COMMAND:
        return record
    record_type = _TYPES_BY_COMMAND[record.command]
    fields = zip(record_type.__struct_fields__, (record.subject, record.detail), strict=False)
    tag = record_type.__struct_config__.tag
    return msgspec.convert({"type": tag, **dict(fields)}, record_type, strict=False)


def downgrade_record(record: records.Record, version: int) -> records.Record | None:
    """Return `record` in the format `version`, or None if it may be omitted. Raises FormatError."""
    if (needed_version := get_format_version(record)) <= version:
        return record
    if command := _VERSION_2_COMMANDS.get(type(record)):
        return records.ManualCommand(command, *map(str, msgspec.structs.astuple(record)))
    if isinstance(record, INFORMATIONAL_TYPES):
        return None
    raise FormatError(
        f"{type(record).__name__} needs format version {needed_version}, but the limit is"
        f" {version} until the upgrade of hitless is finalized, and no older server runs"
    )
