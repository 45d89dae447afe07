import os

import pytest

from hitless.rpc import tasks
from tests.support.postgres import database_config, postgres_server  # noqa: F401
from tests.support.steady_cpus import LAB_CPU_COUNT

# These check guests' pauses or other limits in milliseconds.
TIMED_TESTS = (
    "tests/agents/test_many_rules.py",
    "tests/agents/test_network.py",
    "tests/checker/test_bulk.py",
    "tests/hypervisor/test_handoff.py",
    "tests/lab/test_canaries.py::test_defect_stops",
    "tests/lab/test_database_faults.py",
    "tests/lab/test_migration_capture.py",
    "tests/lab/test_named_releases.py",
    "tests/lab/test_own_bundles.py",
    "tests/lab/test_rebalance.py",
    "tests/lab/test_roll_forward.py",
    "tests/lab/test_runs.py",
    "tests/migration/",
    "tests/upgrade/test_released_cloud.py",
    "tests/upgrade/test_released_guests.py",
    "tests/upgrade/test_self_upgrade.py",
)


def pytest_itemcollected(item):
    if item.nodeid.startswith(TIMED_TESTS):
        item.add_marker(pytest.mark.timed)


def pytest_addoption(parser):
    parser.addoption("--pin-workers", action="store_true", help="Give each worker its own CPUs.")


def pytest_configure(config):
    """Labs that share CPUs delay each other's guests, and each sizes itself for all of them."""
    if config.getoption("--pin-workers") and (name := os.environ.get("PYTEST_XDIST_WORKER")):
        cpus, worker_count = sorted(os.sched_getaffinity(0)), config.workerinput["workercount"]
        index = int(name.removeprefix("gw")) % worker_count
        size = min(len(cpus) // worker_count, LAB_CPU_COUNT)
        os.sched_setaffinity(0, cpus[index * size : (index + 1) * size] or cpus)


@pytest.fixture(autouse=True)
def fatal_task_errors(monkeypatch):
    """The failures that would have ended a service's process. In pytest's, they fail the test."""
    errors = []
    monkeypatch.setattr(tasks, "exit_process", errors.append)
    yield errors
    if errors:
        raise BaseExceptionGroup("background tasks failed", errors)
