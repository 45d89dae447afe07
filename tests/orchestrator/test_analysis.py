"""The statistics, on synthetic samples of three nodes. The node "canary" changes at second 30."""

import random
import statistics

import pytest
from msgspec.structs import replace

from hitless.orchestrator.control.analysis.analyzer import Analyzer
from hitless.orchestrator.control.analysis.sequential import Grade, SequentialTest
from hitless.orchestrator.driver import Metric, Sample
from hitless.orchestrator.model.analysis import Interval, NodeState

LOSS = Metric("loss", "ratio", ("host",), min_effect=0.002)
LATENCY = Metric("latency", "latency", ("host",), min_effect=20)
MEMORY = Metric("memory", "gauge", ("host",), min_effect=0.25)
RESTARTS = Metric("restarts", "event", ("host",))
STALLS = Metric("stalls", "burst", ("host",), min_effect=0.025)


def measure_detection_s(metric, draw_value, duration_s=300, trial_count=300):
    """`draw_value(is_canary, elapsed_s)` returns a value, or the failures in `trial_count`."""
    analyzer = Analyzer([metric], {})
    for elapsed_s in range(-30, duration_s):
        nodes = dict.fromkeys(("canary", "first", "second"), NodeState("host", "unchanged"))
        if elapsed_s >= 0:
            nodes["canary"] = NodeState("host", "canary", "host")
        values = {name: draw_value(name == "canary", elapsed_s) for name in nodes}
        samples = [
            Sample(name, metric.name, trial_count, int(v), (v,)) for name, v in values.items()
        ]
        if analyzer.add_interval(Interval(elapsed_s, nodes, samples)):
            return elapsed_s
    return None


@pytest.mark.parametrize(
    ("metric", "compute_harm", "max_detection_s"),
    [
        (LOSS, lambda elapsed_s: 300, 6),
        (LOSS, lambda elapsed_s: 6 * (elapsed_s >= 200), 215),
        (LATENCY, lambda elapsed_s: 100, 15),
        (MEMORY, lambda elapsed_s: 2 * elapsed_s, 30),
        (MEMORY, lambda elapsed_s: 8 * (elapsed_s // 8), 110),
        (RESTARTS, lambda elapsed_s: elapsed_s == 20, 20),
    ],
)
def test_harm_is_detected(metric, compute_harm, max_detection_s):
    def draw_value(is_canary, elapsed_s):
        return compute_harm(elapsed_s) if is_canary and elapsed_s >= 0 else 0

    assert measure_detection_s(metric, draw_value) <= max_detection_s


def test_half_a_percent_of_loss_is_detected():
    generator = random.Random(1)

    def draw_value(is_canary, elapsed_s):
        return sum(generator.random() < 0.005 for _ in range(300 * (is_canary and elapsed_s >= 0)))

    durations_s = [measure_detection_s(LOSS, draw_value, 60) for _ in range(20)]
    assert None not in durations_s
    assert statistics.median(durations_s) <= 30


@pytest.mark.parametrize(
    ("metric", "draw_value"),
    [
        pytest.param(LOSS, lambda is_canary, s: 100 * (is_canary and s % 60 < 5), id="bursts"),
        pytest.param(LOSS, lambda is_canary, s: 100 * (s > 50), id="loss on all nodes"),
        pytest.param(LATENCY, lambda is_canary, s: 500 if s > 50 else 5, id="busy machine"),
        pytest.param(LATENCY, lambda is_canary, s: 500 if is_canary else 5, id="always slow"),
        pytest.param(LATENCY, lambda is_canary, s: 1 + 15 * (is_canary and s > 0), id="small"),
        pytest.param(MEMORY, lambda is_canary, s: 5 * (s % 8) * is_canary, id="sawtooth"),
        pytest.param(MEMORY, lambda is_canary, s: 9 * min(max(s, 0), 9) * is_canary, id="warm-up"),
    ],
)
def test_disturbance_is_no_harm(metric, draw_value):
    assert measure_detection_s(metric, draw_value) is None


@pytest.mark.parametrize(("slow_roles", "is_harmful"), [({"api"}, True), ({"api", "host"}, False)])
def test_other_roles_are_the_reference_after_activation(slow_roles, is_harmful):
    roles = ("api", "host")
    analyzer = Analyzer([Metric("latency", "latency", roles, min_effect=20)], {})
    for elapsed_s in range(-30, 30):
        state = ("shared", "activate") if elapsed_s >= 0 else ("unchanged", "")
        values = {role: 105 if elapsed_s >= 0 and role in slow_roles else 5 for role in roles}
        samples = [Sample(role, "latency", values=(value,)) for role, value in values.items()]
        analyzer.add_interval(
            Interval(elapsed_s, {r: NodeState(r, *state) for r in roles}, samples)
        )
    assert analyzer.list_comparisons()[0].is_harmful == is_harmful


def test_no_test_rejects_at_the_boundary_of_the_null_hypothesis():
    generator = random.Random(1)
    for index in range(100):
        test = SequentialTest(index)
        for grade in generator.choices(list(Grade), (0.8, 0.16, 0.04), k=1000):
            test.add_block(grade)
            assert test.score < 1


def test_periodic_stall_is_detected():
    def draw_value(is_canary, elapsed_s):
        return is_canary and elapsed_s >= 0 and elapsed_s % 8 == 0

    assert measure_detection_s(STALLS, draw_value, trial_count=2) <= 48


def test_rare_stalls_of_all_nodes_are_no_harm():
    generator = random.Random(1)
    for _ in range(20):
        assert measure_detection_s(STALLS, lambda *_: generator.random() < 0.07, 1800, 2) is None


def test_role_wide_metric_is_compared_only_with_the_past():
    def draw_value(is_canary, elapsed_s):
        return 100 * (elapsed_s >= 0)

    assert measure_detection_s(replace(LOSS, is_role_wide=True), draw_value) <= 12


@pytest.mark.parametrize(
    ("slowdown", "wait_factor", "delay_ms", "expected_metrics"),
    [(1, 1, 100, {"api_p10"}), (1.5, 1.5, 100, {"api_p10"}), (2, 6, 0, set())],
    ids=["delay on a busy machine", "delay on a busier machine", "longer queues"],
)
def test_latency_after_a_change_of_all_nodes(slowdown, wait_factor, delay_ms, expected_metrics):
    """The machine is saturated from the start: a request takes 20 ms, and waits up to 150 ms."""
    metrics = [
        Metric(name + suffix, "latency", (role,), 20, factor, "ms", quantile=quantile)
        for name, role in (("api", "control"), ("volume", "host"))
        for suffix, quantile, factor in (("", 0.9, 2), ("_p10", 0.1, 1.5))
    ]
    analyzer, harmful = Analyzer(metrics, {}), []
    for elapsed_s in range(-30, 60):
        phase, change_id = ("shared", "activate") if elapsed_s >= 0 else ("unchanged", "")
        nodes = {role: NodeState(role, phase, change_id) for role in ("control", "host")}
        waits_ms = [0, 0, *range(10, 160, 20)]
        values = dict.fromkeys(nodes, tuple(20 + wait_ms for wait_ms in waits_ms))
        if elapsed_s >= 0:
            values["host"] = tuple(slowdown * value for value in values["host"])
            values["control"] = tuple(20 * slowdown + w * wait_factor + delay_ms for w in waits_ms)
        samples = [Sample(m.roles[0], m.name, values=values[m.roles[0]]) for m in metrics]
        harmful += analyzer.add_interval(Interval(elapsed_s, nodes, samples))
    assert {item.metric for item in harmful} == expected_metrics


def test_load_that_began_after_a_nodes_change_is_no_harm_of_the_activation():
    metrics = [Metric(role, "latency", (role,), 20, unit="ms") for role in ("control", "host")]
    analyzer = Analyzer(metrics, {})
    for elapsed_s in range(400):
        nodes = {"control": NodeState("control", "changed", "control")}
        nodes |= dict.fromkeys(("first", "last"), NodeState("host", "unchanged"))
        if elapsed_s >= 100:
            nodes["first"] = NodeState("host", "changed", "host")
        if elapsed_s >= 300:
            nodes = {name: NodeState(n.role, "shared", "activate") for name, n in nodes.items()}
        values = (200 if elapsed_s >= 150 else 20,)
        samples = [Sample(name, state.role, values=values) for name, state in nodes.items()]
        assert analyzer.add_interval(Interval(elapsed_s, nodes, samples)) == []


def test_rare_failures_in_few_trials_stay_undecided_until_enough_trials_succeed():
    analyzer, undecided_s = Analyzer([replace(LOSS, is_required=True)], {}), []
    for elapsed_s in range(100):
        samples = [Sample("canary", LOSS.name, 10, elapsed_s in (10, 30))]
        analyzer.add_interval(Interval(elapsed_s, {"canary": NodeState("host", "canary")}, samples))
        undecided_s += [elapsed_s] * bool(analyzer.list_undecided())
    assert undecided_s == list(range(30, 55))


@pytest.mark.parametrize(("phase", "is_harmful"), [("canary", True), ("changed", False)])
def test_exit_that_makes_a_canary_unreachable_is_harm(phase, is_harmful):
    analyzer = Analyzer([RESTARTS], {})
    for time_s, (current_phase, count) in enumerate([(phase, 0), ("unreachable", 1)]):
        nodes = {"node": NodeState("host", current_phase, "host")}
        samples = [Sample("node", RESTARTS.name, failure_count=count)]
        harmful = analyzer.add_interval(Interval(time_s, nodes, samples))
    assert bool(harmful) == is_harmful
