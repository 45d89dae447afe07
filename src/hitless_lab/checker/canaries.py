"""O6: how far a defective release came, from the process table. O4 reports any other pause."""

import math
from collections import Counter
from collections.abc import Iterator

from hitless.orchestrator.model import records
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.timeline import Interval, Timeline, get_lifetime
from hitless_lab.defects.model import Defect

_RECOVERY_S = 10.0  # From a canary's restoration until its guests' TCP has retransmitted.
_IN_FLIGHT_S = 2.0  # A finding has the time at which its probe or request began.


class DefectAnalysis:
    def __init__(self, timeline: Timeline, defect: Defect) -> None:
        self._timeline = timeline
        self._defect = defect
        history, scenario = timeline.history, timeline.run.scenario
        release = scenario.upgrade.releases[1]
        # The operator's next command: a rollback, or a corrected release.
        self._replaced_at = min(
            (item.time for item in history.requests if item.release != release), default=math.inf
        )
        spared_hosts = set(timeline.run.hosts) - defect.select_hosts(
            scenario.fleet.host_count, scenario.seed
        )
        self._exposures: dict[str, Interval] = {}  # When each affected node served the release.
        for item in timeline.list_service_successions():
            process = item.successor
            if (
                process.release == release
                and process.node not in spared_hosts
                and defect.component in ("schema", process.component)
                and defect.affects_node(*self._get_group(process.node))
            ):
                start, end = self._exposures.get(process.node, (math.inf, 0))
                self._exposures[process.node] = Interval(
                    min(start, item.time), max(end, get_lifetime(process).end)
                )
        self._onset = min((item.start for item in self._exposures.values()), default=math.inf)
        self._onset += defect.delay_s
        # When the defect stops acting on each node. The schema's acts through all of them.
        self._ends = {node: item.end for node, item in self._exposures.items()}
        samples = history.schema_samples
        if defect.needs_activation:
            times = (item.first_seen for item in samples if item.cap > samples[0].cap)
            self._onset = next(times, math.inf)
        elif defect.component == "schema":
            times = (item.first_seen for item in samples if item.columns != samples[0].columns)
            self._onset = next(times, math.inf)
        if defect.component == "schema":
            undone = (item.first_seen for item in samples if item.columns == samples[0].columns)
            undone_at = next((time for time in undone if time > self._onset), math.inf)
            self._ends = dict.fromkeys(timeline.run.roles, undone_at)

    def list_harm_windows(self, promise: str) -> list[Interval]:
        """Return when the defect may break `promise` anywhere in the cloud."""
        if promise not in self._defect.harms:
            return []
        start = self._onset - _IN_FLIGHT_S
        return [Interval(start, end + _RECOVERY_S) for end in self._ends.values()]

    def is_excused(self, finding: Finding) -> bool:
        """Whether it is harm that the defect declares, and no canary can avoid."""
        if finding.promise not in self._defect.harms or finding.time < self._onset - _IN_FLIGHT_S:
            return False
        processes = self._timeline.guest_processes.get(finding.guest_id, [])
        hosts = {process.node for process in processes}
        # What a guest's death breaks, no restoration repairs.
        died_at = max((get_lifetime(item).end for item in processes), default=math.inf)
        time = min(max(finding.time, finding.last_time), died_at)
        return any(
            time <= end + _RECOVERY_S
            for node, end in self._ends.items()
            if not hosts
            or node in hosts
            or f" on {node} " in finding.detail
            or node not in self._timeline.run.hosts
        )

    def list_findings(self) -> Iterator[Finding]:
        if self._defect.delay_s > self._timeline.run.scenario.upgrade.soak_s or (
            self._defect.host_ratio < 1 and self._list_first_hosts().isdisjoint(self._exposures)
        ):
            return  # No canary can show it, so its reach is a figure, and no promise.
        end = self._timeline.run.finished
        for entry in self._timeline.history.journal:
            if isinstance(entry.record, records.ReadyToFinalize) and entry.time < self._replaced_at:
                yield Finding("O6", entry.time, "the defective release became ready to finalize")
        if self._get_pause_time() is None:
            yield Finding("O6", end, "the defective release caused no pause")
        subjects = [subject for pause in self._timeline.pauses for _, subject in pause.blockers]
        if self._onset == math.inf and not any(
            subject.endswith(f"/{self._defect.component}") for subject in subjects
        ):
            yield Finding("O6", end, "the upgrade stopped before the defect had any effect")
        if not self._is_restored():
            yield Finding("O6", end, "a node that the defect affects was not restored")
        for (role, name), count in self._count_reached_nodes().items():
            if count > 1 and not self._defect.needs_activation:
                detail = f"the defect reached {count} nodes of role {role} and class {name!r}"
                yield Finding("O6", end, detail)

    def summarize_figures(self) -> dict[str, float]:
        figures = {
            f"defect_reached_{role}_{name}".rstrip("_"): float(count)
            for (role, name), count in sorted(self._count_reached_nodes().items())
        }
        figures["defect_restored"] = float(self._is_restored())
        if (paused_at := self._get_pause_time()) is not None:  # 0 if it never served.
            figures["defect_detection_s"] = round(max(paused_at - self._onset, 0.0), 1)
        return figures

    def _get_group(self, node: str) -> tuple[str, str]:
        run = self._timeline.run
        return run.roles[node], run.scenario.fleet.get_hardware_class(node)

    def _list_first_hosts(self) -> set[str]:
        """Return the host of each hardware class that changed first."""
        hosts: dict[tuple[str, str], str] = {}
        for old, new in sorted(self._timeline.list_service_successions(), key=lambda s: s.time):
            if new.node in self._timeline.run.hosts and new.release != old.release:
                hosts.setdefault(self._get_group(new.node), new.node)
        return set(hosts.values())

    def _count_reached_nodes(self) -> Counter[tuple[str, str]]:
        return Counter(map(self._get_group, self._exposures))

    def _get_pause_time(self) -> float | None:
        """Return the start of the pause that only the operator's command ended."""
        end = min(self._replaced_at, self._timeline.run.load_stopped, self._timeline.run.finished)
        return next((p.start for p in self._timeline.pauses if p.start <= end <= p.end), None)

    def _is_restored(self) -> bool:
        """A canary is restored without any command. The schema and the cap need a rollback."""
        needs_rollback = self._defect.needs_activation or self._defect.component == "schema"
        deadline = math.inf if needs_rollback else self._replaced_at
        return all(item.end < deadline for item in self._exposures.values())
