import pytest

from hitless.rpc import tasks
from tests.support.postgres import database_config, postgres_server  # noqa: F401


@pytest.fixture(autouse=True)
def fatal_task_errors(monkeypatch):
    """The failures that would have ended a service's process. In pytest's, they fail the test."""
    errors = []
    monkeypatch.setattr(tasks, "exit_process", errors.append)
    yield errors
    if errors:
        raise BaseExceptionGroup("background tasks failed", errors)
