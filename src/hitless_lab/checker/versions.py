"""V1, V2 and V3: messages, rows and features against the releases that were really running."""

import bisect
import itertools
import math
from collections.abc import Iterator

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE, Finding
from hitless_lab.checker.history import Process
from hitless_lab.checker.limits import COLUMNS, FEATURES
from hitless_lab.checker.timeline import RESTART_TIMEOUT_S, Succession, Timeline, get_fault_window


def _is_injected_below_cap(timeline: Timeline, process: Process) -> bool:
    """Whether a fault started `process` too late to register. The schema samples confirm that."""
    registered_by = process.started + RESTART_TIMEOUT_S
    return any(
        (fault.action in ("restart_with_release", "add_host") or fault.disk != "intact")
        and process.node in fault.nodes
        and get_fault_window(fault, RESTART_TIMEOUT_S)
        .widen(timeline.tolerance_s)
        .contains(process.started)
        for fault in timeline.history.faults
    ) and any(
        sample.cap > timeline.run.scenario.upgrade.get_format_version(process.release)
        and sample.first_seen <= registered_by
        and sample.last_seen >= process.started
        for sample in timeline.history.schema_samples
    )


class ServingIndex:
    """Finds a member of some format versions that served throughout an interval.

    A member counts until its successor takes over, even while it is stopped or dead.
    """

    def __init__(self, timeline: Timeline, versions: range, role: str | None = None) -> None:
        entries, upgrade = [], timeline.run.scenario.upgrade
        for (node, component), chain in timeline.service_chains.items():
            if role not in (None, timeline.run.roles.get(node)):
                continue
            changes = [item.time for item in map(Succession, chain, chain[1:])]
            removed, refused = timeline.get_removal_time(node, component), False
            for index, (process, start, end) in enumerate(
                zip(chain, [chain[0].started, *changes], [*changes, math.inf], strict=True)
            ):
                is_restart = index > 0 and process.release == chain[index - 1].release
                refused = (refused and is_restart) or _is_injected_below_cap(timeline, process)
                if upgrade.get_format_version(process.release) in versions and not refused:
                    name = f"{node}/{component} of release {process.release}"
                    entries.append((start, min(end, removed) - timeline.tolerance_s, name))
        entries.sort()
        self._starts = [start for start, _, _ in entries]
        self._longest = list(itertools.accumulate(((end, name) for _, end, name in entries), max))

    def find_member(self, start: float, end: float) -> str | None:
        index = bisect.bisect(self._starts, start)
        return self._longest[index - 1][1] if index and self._longest[index - 1][0] >= end else None


def check_messages(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """V1, and V3 for messages."""
    messages = timeline.history.messages
    older = {item: ServingIndex(timeline, range(item)) for item in {m.version for m in messages}}
    early_versions = set[int]()
    for message in sorted(messages, key=lambda item: item.time):
        name = f"{message.method} in version {message.version} from {message.sender}"
        if message.error:
            receiver = f"{message.receiver} of release {message.receiver_release}"
            yield Finding("V1", message.time, f"{receiver} cannot read {name}: {message.error}")
        member = older[message.version].find_member(message.time, message.time)
        if member and message.version not in early_versions:
            early_versions.add(message.version)
            yield Finding("V3", message.time, f"{name} was sent while {member} was a member")
    upgraded = any(item.finished and item.direction == "upgrade" for item in timeline.operations)
    # The release of a sender on another machine is unknown.
    if upgraded and not any(m.is_between_releases or not m.sender_release for m in messages):
        detail = "no message between two releases was captured"
        yield Finding(MISSING_EVIDENCE, timeline.run.finished, detail)


def check_rows(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """V2."""
    history, end = timeline.history, timeline.run.finished
    if not history.schema_samples:
        yield Finding(MISSING_EVIDENCE, end, "the database was not observed")
        return
    if not timeline.get_final_schema_sample():
        yield Finding(MISSING_EVIDENCE, end, "the database was not observed after the load stopped")
    for release, columns in COLUMNS.items():
        readers = ServingIndex(timeline, range(release, release + 1), "control")
        for sample in history.schema_samples:
            if missing := sorted(columns - set(sample.columns)):
                times = sorted((sample.first_seen, sample.last_seen))
                # After a single poll, the state is known only at some time within that poll.
                single = sample.last_seen < sample.first_seen
                for start, stop in [times] if single else zip(times, times, strict=True):
                    if member := readers.find_member(start, stop):
                        yield Finding("V2", stop, f"{member} ran without the columns {missing}")
                        break
    for item in history.row_comparisons:
        if item.mismatch_count:
            detail = f"{item.mismatch_count} rows differ between the old and the new columns"
            yield Finding("V2", item.time, detail)
    final = history.schema_samples[-1]
    obsolete = {name for item in range(1, final.contracted) for name in COLUMNS[item]}
    remaining = sorted((obsolete - COLUMNS[final.contracted]) & set(final.columns))
    if remaining and timeline.run.final_state == "finalized" and timeline.get_final_schema_sample():
        yield Finding("V2", end, f"the columns {remaining} still exist after contract")
    for checksum in history.archive_checksums[1:]:
        first = history.archive_checksums[0]
        # The new columns are complete once their format is in use.
        if checksum.release <= final.cap and (
            (checksum.row_count, checksum.checksum) != (first.row_count, first.checksum)
        ):
            detail = (
                f"{first.row_count} soft-deleted rows changed: release {checksum.release}"
                f" reads {checksum.row_count} of them, with a different checksum"
            )
            yield Finding("V2", checksum.time, detail)


def check_features(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """V3."""
    history, samples = timeline.history, timeline.history.schema_samples
    older = {release: ServingIndex(timeline, range(release)) for release in COLUMNS}
    for sample in samples:
        if member := older[sample.cap].find_member(*sorted((sample.last_seen, sample.first_seen))):
            detail = f"the cap was {sample.cap} while {member} was a member"
            yield Finding("V3", sample.first_seen, detail)
        elif sample.first_seen < sample.last_seen and (
            member := older[sample.cap].find_member(sample.first_seen, sample.first_seen)
        ):
            detail = f"the cap rose to {sample.cap} while {member} was a member"
            yield Finding("V3", sample.first_seen, detail)
        if 0 < sample.oldest_member_release < sample.cap:
            detail = f"a member of release {sample.oldest_member_release} was registered"
            yield Finding("V3", sample.first_seen, f"{detail} at cap {sample.cap}")
    probes = [call for call in history.calls if call.kind == "feature"]
    for name, feature in FEATURES.items():
        calls = sorted((c for c in probes if c.label == name), key=lambda call: call.scheduled)
        uncontracted_at = max(
            (s.last_seen for s in samples if s.contracted < feature.release), default=0
        )
        for call in (call for call in calls if call.succeeded):
            if member := older[feature.release].find_member(call.scheduled, call.finished):
                yield Finding("V3", call.finished, f"{name} worked while {member} was a member")
                break
            if feature.gate == "contract" and call.finished < uncontracted_at:
                yield Finding("V3", call.finished, f"{name} worked before contract")
                break
        if (
            samples
            and samples[-1].contracted >= feature.release > samples[0].contracted
            and timeline.run.final_state == "finalized"
            and not (calls and calls[-1].succeeded)
        ):
            yield Finding("V3", timeline.run.finished, f"{name} is unavailable after contract")
