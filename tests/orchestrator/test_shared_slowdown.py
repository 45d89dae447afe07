"""A change of all nodes slows every role, with the built-in cloud's metrics."""

import pytest

from hitless.orchestrator.control.analysis.analyzer import Analyzer
from hitless.orchestrator.driver import Sample
from hitless.orchestrator.model.analysis import Interval, NodeState
from hitless_cloud.driver.probes.measurements import METRICS

USUAL_LATENCIES_MS = {("control", "api.write_latency"): 15, ("host", "packets.latency"): 0.2}


@pytest.mark.parametrize(("factor", "is_stopped"), [(10, False), (60, True)])
def test_gross_slowdown_of_all_roles_does_not_pass_as_load(factor, is_stopped):
    analyzer = Analyzer(METRICS, {})
    for time_s in range(90):
        phase, scale = ("unchanged", 1) if time_s < 30 else ("shared", factor)
        nodes = {role: NodeState(role, phase, phase) for role in ("control", "host")}
        samples = [
            Sample(role, name + suffix, values=(usual_ms * scale,))
            for (role, name), usual_ms in USUAL_LATENCIES_MS.items()
            for suffix in ("", "_p10")
        ]
        assert analyzer.add_interval(Interval(time_s, nodes, samples)) == []
    assert bool(analyzer.list_inconclusive()) == is_stopped
