import hypothesis
import pytest

from hitless.rpc import tasks
from tests.support.postgres import database_config, postgres_server  # noqa: F401
from tests.support.stall_free_clock import stall_free_clock  # noqa: F401
from tests.support.timed_tests import is_timed

# Property tests use the same examples in every run, and have no limits in real time.
hypothesis.settings.register_profile(
    "deterministic",
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("deterministic")

# Their other tests, which call no timed function, measure sockets and processes in real time.
TIMED_DIRECTORIES = ("tests/migration/", "tests/node/")
# These labs take over 90 s, so they start first, or one worker would run alone at the end.
LONG_TESTS = (
    "tests/cli/test_operator.py",
    "tests/deployment/test_guide.py",
    "tests/lab/test_canaries.py",
    "tests/lab/test_database_faults.py",
    "tests/lab/test_operations.py",
    "tests/lab/test_preconditions.py",
    "tests/upgrade/test_released_cloud.py",
    "tests/upgrade/test_self_upgrade.py",
)


def pytest_itemcollected(item):
    if item.nodeid.startswith(TIMED_DIRECTORIES) or is_timed(item):
        item.add_marker(pytest.mark.timed)
    if item.get_closest_marker("qemu") and "qemu" not in item.config.getoption("markexpr"):
        item.add_marker(pytest.mark.skip(reason="run `make test-qemu`"))


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.nodeid.startswith(LONG_TESTS))


@pytest.fixture(autouse=True)
def fatal_task_errors(monkeypatch):
    """The failures that would have ended a service's process. In pytest's, they fail the test."""
    errors = []
    monkeypatch.setattr(tasks, "exit_process", errors.append)
    yield errors
    if errors:
        raise BaseExceptionGroup("background tasks failed", errors)
