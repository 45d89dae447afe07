"""Compares each changed node with the unchanged nodes of its role, and with its own past.

A block is worse only if it exceeds both. The first cancels what all nodes suffer at one time, such
as a busy machine. The second cancels what one node always suffers, such as a busy tenant.
"""

import collections
import dataclasses
import statistics
from collections.abc import Iterable, Mapping

from hitless.orchestrator.control.analysis.sequential import SequentialTest
from hitless.orchestrator.control.analysis.series import SERIES_TYPES, Series, compute_quantile
from hitless.orchestrator.driver import Metric
from hitless.orchestrator.model.analysis import Comparison, Interval, NodeState

MAX_SAMPLE_AGE_S = 30.0
_UNDECIDED_SCORE = 0.05
_SLOWDOWN_QUANTILE = _BURST_QUANTILE = 0.75
# Outside a canary, one restart among many nodes over hours does not implicate the release.
_HARMFUL_EVENT_COUNT = 2
# A gross increase shows in over half of the blocks, however noisy they are.
_MAX_GROSS_BLOCK_RATIO = 1 / 3
_GROSS_WINDOW_COUNT = 30


@dataclasses.dataclass
class _Subject:
    """One metric on one node."""

    node: str
    state: NodeState
    series: Series
    test: SequentialTest | None = None
    score: float = 0
    is_canary: bool = False  # Also while the phase is "unreachable", which its crash can cause.
    harm: Comparison | None = None  # The numbers at the rejection, which ends the test.
    # For each recent block, whether it exceeds its reference by the metric's `gross_effect`.
    gross_blocks: collections.deque[bool] = dataclasses.field(
        default_factory=lambda: collections.deque(maxlen=_GROSS_WINDOW_COUNT)
    )

    @property
    def group(self) -> tuple[str, str]:
        return self.state.role, self.series.metric.name

    @property
    def is_reference(self) -> bool:
        """Beside a canary, a shared node differs from it only in its release."""
        return self.state.phase in ("unchanged", "shared") and not self.series.metric.is_role_wide

    def can_be_tested(self, *, has_reference: bool) -> bool:
        """Whether a worse block would say anything about the release (journal/design/ramp.md)."""
        kind, phase = self.series.metric.kind, self.state.phase
        if kind == "latency" and phase in ("changed", "shared"):
            # Among hundreds of hosts some are always slow, which only their own past shows.
            return self.series.get_past() is not None
        # The hosts that change move their connections, so a control node's resources grow.
        return kind != "gauge" or phase != "changed" or has_reference

    @property
    def is_undecided(self) -> bool:
        metric = self.series.metric
        if metric.kind == "ratio" and metric.is_required and self.test:
            # A slow machine fits few trials into a soak, so rare failures score little in it.
            return self.score > _UNDECIDED_SCORE or self.test.consecutive_worse_count >= 2
        return self.score > _UNDECIDED_SCORE and metric.kind != "event"


class Analyzer:
    def __init__(
        self, metrics: Iterable[Metric], past_values: Mapping[tuple[str, str], float]
    ) -> None:
        """`past_values`, by node and metric, are those that an earlier leader has measured."""
        self.metrics = {metric.name: metric for metric in metrics}
        self._past_values = past_values
        self._subjects: dict[tuple[str, str], _Subject] = {}
        self._groups: dict[tuple[str, str], dict[str, _Subject]] = collections.defaultdict(dict)
        self._test_count = 0
        self._latest = Interval(0, {}, [])

    def add_interval(self, interval: Interval) -> list[Comparison]:
        """Return the comparisons that `interval` has shown to be harmful."""
        self._latest = interval
        subjects = self._add_samples(interval)
        self._remove_absent_subjects()
        references = collections.defaultdict(list)
        for subject in subjects:
            if subject.is_reference:
                references[subject.group].append(subject.series.get_reference())
        harmful, slowdowns = [], self._estimate_slowdowns(subjects)
        for subject in subjects:
            phase = subject.state.phase
            values = [] if phase == "shared" else references[subject.group]
            # Latency follows the tenants' load, so an old past alone is no measure for it.
            follows_load = subject.series.metric.kind == "latency" and not values
            if not subject.can_be_tested(has_reference=bool(values)):
                subject.test, subject.score = None, 0
            elif phase == "unchanged" or (phase == "changed" and follows_load):
                subject.series.extend_history()
                subject.score = 0
                subject.gross_blocks.clear()
            elif not subject.harm:
                slowdown = slowdowns.get(subject.group, 1) if phase == "shared" else 1
                self._test_subject(subject, values, slowdown)
                if subject.score >= 1:
                    subject.harm = self._build_comparison(subject)
                    harmful.append(subject.harm)
        return harmful

    def list_comparisons(self) -> list[Comparison]:
        """In descending order of the evidence of harm."""
        comparisons = [
            subject.harm or self._build_comparison(subject)
            for subject in self._subjects.values()
            if subject.series.recent
        ]
        return sorted(comparisons, key=lambda c: (-c.score, -c.worse_count, -c.block_count))

    def list_missing(self) -> list[tuple[str, str]]:
        """Return each tested node and required metric that has no current sample.

        A cordoned or full host takes no probe, so another tested node of its role may stand for it,
        unless it is a canary.
        """
        sampled_groups = {
            subject.group
            for subject in self._subjects.values()
            if subject.state.phase != "unchanged" and self._is_current(subject)
        }
        return [
            (node, metric.name)
            for metric in self.metrics.values()
            if metric.is_required
            for node, state in self._latest.nodes.items()
            if state.phase != "unchanged"
            and state.role in metric.roles
            and (state.phase == "canary" or (state.role, metric.name) not in sampled_groups)
            and not self._is_current(self._subjects.get((node, metric.name)))
        ]

    def list_inconclusive(self) -> list[tuple[str, str]]:
        """Return each node and metric whose samples show no harm, and exclude no gross defect."""
        return [
            key
            for key, subject in self._subjects.items()
            if sum(subject.gross_blocks) > _MAX_GROSS_BLOCK_RATIO * len(subject.gross_blocks)
            and self._is_current(subject)
        ]

    def list_undecided(self) -> list[tuple[str, str]]:
        """Return each node and metric with evidence of harm that more samples have to decide."""
        return [key for key, s in self._subjects.items() if s.is_undecided and self._is_current(s)]

    def list_suspects(self) -> set[str]:
        """Return the nodes with any evidence of harm, or whose latest block was worse."""
        return {
            subject.node
            for subject in self._subjects.values()
            if subject.test
            and subject.series.metric.kind != "event"
            and (subject.score > 0 or subject.test.consecutive_worse_count)
            and self._is_current(subject)
        }

    def has_required_samples(self, node: str) -> bool:
        state = self._latest.nodes.get(node)
        return state is not None and all(
            self._is_current(self._subjects.get((node, metric.name)))
            for metric in self.metrics.values()
            if metric.is_required and state.role in metric.roles
        )

    def _remove_absent_subjects(self) -> None:
        """Forget the hosts whose turn has ended. A node with a past may only be in maintenance."""
        for key, subject in list(self._subjects.items()):
            if key[0] not in self._latest.nodes and subject.series.get_past() is None:
                del self._subjects[key], self._groups[subject.group][key[0]]

    def _is_current(self, subject: _Subject | None) -> bool:
        if not (subject and subject.series.recent):
            return False
        state = self._latest.nodes.get(subject.node)
        age_s = self._latest.monotonic_s - subject.series.recent[-1].monotonic_s
        is_same_change = state is not None and state.change_id == subject.state.change_id
        return is_same_change and age_s <= MAX_SAMPLE_AGE_S

    def _add_samples(self, interval: Interval) -> list[_Subject]:
        subjects = []
        for sample in interval.samples:
            state, metric = interval.nodes.get(sample.node), self.metrics.get(sample.metric)
            if not (state and metric) or (state.phase == "unreachable" and metric.kind != "event"):
                continue
            key = sample.node, sample.metric
            if (subject := self._subjects.get(key)) is None:
                series = SERIES_TYPES[metric.kind](metric, self._past_values.get(key))
                subject = self._subjects[key] = _Subject(sample.node, state, series)
                self._groups[subject.group][sample.node] = subject
            if state.change_id != subject.state.change_id:
                subject.test, subject.harm, subject.score = None, None, 0
                subject.gross_blocks.clear()
                subject.series.recent.clear()
                subject.series.restart_block()
            is_latency, is_shared = metric.kind == "latency", state.phase == "shared"
            if is_latency and is_shared and subject.state.phase != "shared":
                # The other roles' slowdown applies only to a past of the same period as theirs.
                subject.series.replace_history_with_latest()
            subject.state = state
            if state.phase != "unreachable":
                subject.is_canary = state.phase == "canary"
            if subject.series.add_sample(sample, interval.monotonic_s):
                subjects.append(subject)
                if is_latency and not is_shared:
                    subject.series.extend_latest()
        return subjects

    def _estimate_slowdowns(self, subjects: list[_Subject]) -> dict[tuple[str, str], float]:
        """Return, by role and latency metric, the factor by which the other roles are slower.

        That replaces the reference after a change of all nodes: a busy machine slows every role.
        """
        factors = collections.defaultdict(list)
        for subject in subjects:
            is_latency = subject.series.metric.kind == "latency"
            if (
                is_latency
                and subject.state.phase == "shared"
                and (past := self._find_past(subject))
            ):
                factors[subject.group].append(subject.series.get_reference() / past)
        medians = {group: statistics.median(values) for group, values in factors.items()}
        slowdowns = {}
        for role, name in medians:
            others = [
                factor
                for (other_role, other), factor in medians.items()
                if other_role != role and _is_comparable(self.metrics[other], self.metrics[name])
            ]
            slowdown = max(compute_quantile(others or [1], _SLOWDOWN_QUANTILE), 1)
            slowdowns[role, name] = slowdown**2  # Queueing grows with the service time's square.
        return slowdowns

    def _test_subject(self, subject: _Subject, references: list[float], slowdown: float) -> None:
        series, past = subject.series, self._find_past(subject)
        if past is None and not references and series.metric.kind == "latency":
            return
        expected = max((past or 0) * slowdown, statistics.median_high(references or [0]))
        if (grade := series.grade_block(expected, has_reference=bool(references))) is None:
            return
        series.restart_block()
        if (gross_effect := series.metric.gross_effect) is not None:
            # Without `slowdown` and the factor, which grow with the noise.
            value, usual = series.recent[-1].value, statistics.median(references or [past or 0])
            subject.gross_blocks.append(value >= usual + gross_effect and value > (past or 0))
        if subject.test is None:
            subject.test = SequentialTest(self._test_count)
            self._test_count += 1
        subject.test.add_block(grade)
        subject.score = subject.test.score
        if series.metric.kind == "event":
            harmful_count = 1 if subject.is_canary else _HARMFUL_EVENT_COUNT
            subject.score = subject.test.worse_count / harmful_count

    def _find_past(self, subject: _Subject) -> float | None:
        """A node that was not observed before its change takes the worst past of its role."""
        past = subject.series.get_past()
        if past is not None and subject.series.metric.kind != "burst":
            return past
        pasts = (other.series.get_past() for other in self._groups[subject.group].values())
        values = [value for value in pasts if value is not None]
        if past is None:
            return max(values, default=None)
        # One node's past is too short to show the rate of rare failures.
        return max(past, compute_quantile(values, _BURST_QUANTILE))

    def _build_comparison(self, subject: _Subject) -> Comparison:
        series, test, metric = subject.series, subject.test, subject.series.metric
        references = [
            other.series.summarize_points(other.series.recent)
            for other in self._groups[subject.group].values()
            if test
            and subject.state.phase != "shared"
            and other.is_reference
            and self._is_current(other)
        ]
        return Comparison(
            subject.node,
            metric.name,
            series.summarize_points(series.recent),
            statistics.median_high(references) if references else None,
            self._find_past(subject),
            {"ratio": "ratio", "burst": "ratio", "gauge": f"{metric.unit}/s"}.get(
                metric.kind, metric.unit
            ),
            test.block_count if test else 0,
            test.worse_count if test else 0,
            subject.score,
        )


def _is_comparable(first: Metric, second: Metric) -> bool:
    return (first.unit, first.quantile) == (second.unit, second.quantile)
