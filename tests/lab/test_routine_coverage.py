"""What `make test` leaves to `make chaos`."""

from tests.lab.test_database_faults import ROUTINE_NAMES, SCENARIOS
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("checks-outside-make-test")
def test_every_database_scenario_is_routine():
    names = {item.id for item in SCENARIOS}
    assert names >= set(ROUTINE_NAMES)
    with expect_known_issue():
        assert names == set(ROUTINE_NAMES)
