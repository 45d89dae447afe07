import random

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.fleet import FleetReport
from hitless.orchestrator.control.observations import Outcome, RunObservations
from hitless.orchestrator.driver import Node
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.survey import Survey
from tests.orchestrator.decision_model import MANIFEST, STATUS, Model, create_nodes


def test_an_outdated_observation_does_not_outdate_its_successor():
    """Otherwise two observations of one node replace each other forever."""
    model = Model(create_nodes(1, ["switch"], random.Random(0)), 0, None)
    model.start_operation("upgrade", Policy())
    observed = RunObservations(model.state, model.state.operation, 0, MANIFEST)
    fleet, node = observed.fleet, Node("host-0", "host", "")
    fleet.nodes[node.name] = node
    observations = []
    for _ in range(2):
        fleet.invalidate_node(node.name)
        observations.append(actions.ObserveNodes("survey", fleet.revision, (node.name,)))
        observed.record_start(observations[-1])
    report = FleetReport(Survey({node.name: node}, {}, {node.name: STATUS}, {}), {})
    for action, is_stale in zip(observations, (True, False), strict=True):
        observed.record_outcome(action, Outcome(model.now, 0, report))
        assert (node.name in fleet.stale) == is_stale
