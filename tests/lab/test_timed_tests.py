"""The mark `timed` follows from what a test calls."""

import pytest

from tests.support.lab import run_scenario_file
from tests.support.timed_tests import calls_timed_function, is_timed


def run_nested_scenario():
    return lambda: run_scenario_file("scenario.toml", "directory")


@pytest.fixture
def scenario_runner():
    return run_nested_scenario()


def test_fixture_makes_its_test_timed(request, scenario_runner):
    assert request.node.get_closest_marker("timed")


def test_other_test_is_not_timed(request):
    assert not is_timed(request.node)
    assert not calls_timed_function(test_fixture_makes_its_test_timed)
