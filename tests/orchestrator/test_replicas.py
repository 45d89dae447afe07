"""The replicas of hitless 0.2.1 count only for a journal that has no later knowledge."""

from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.runtime.recovery.comparison import compare_headers
from hitless.protocol.headers import FleetHeader, Header, NodeHeader, Position

CORDON_REPLICA = Header(1, Position(0, 0), FleetHeader("old"), NodeHeader(frozenset(["operator"])))


def replay_records(*items):
    state = JournalState()
    for sequence, record in enumerate(items, 1):
        apply_entry(state, records.Entry(sequence, 0, 1, record))
    return state


def test_replica_of_a_journaled_cordon_names_no_other_fleet():
    state = replay_records(records.ManualCommand("host cordon", "a"))
    assert compare_headers(state, {"a": CORDON_REPLICA, "b": None}, {}).headers == {}


def test_replicas_stay_outdated_after_an_adopted_upgrade_of_hitless():
    plan = Plan("upgrade", "hitless-0.2.1", "hitless-0.3.0", "", "", Policy(), (), (), ())
    state = replay_records(
        records.JournalRestored(),
        records.DriverStateRestored("static_driver_state"),
        records.OperationStarted(plan, 0),
        records.OperationFinished("finalized"),
    )
    assert compare_headers(state, {"a": CORDON_REPLICA}, {}).headers == {}
