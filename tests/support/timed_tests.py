"""Finds the tests that have a limit in milliseconds, from what they and their fixtures call."""

import functools
import inspect
import types

TIMED_FUNCTIONS = frozenset(
    (
        "observe_lab",  # The checker's limits on pauses and late replies.
        "run_scenario_file",
        "run_checked_load",
        "run_cluster",  # A migration's switchover has 350 ms.
        "switch_release",  # A handoff has 80 ms.
        "switch_to",
    )
)


def list_names(code):
    """Yield the globals and attributes that `code` and its nested functions use."""
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from list_names(constant)


@functools.cache
def calls_timed_function(root):
    """Follow the calls of `root` through the global functions of the tests."""
    pending, visited = [root], set()
    while pending:
        function = inspect.unwrap(pending.pop())
        if function in visited or not function.__module__.startswith("tests."):
            continue
        visited.add(function)
        names = set(list_names(function.__code__))
        if names & TIMED_FUNCTIONS:
            return True
        pending += filter(inspect.isfunction, map(function.__globals__.get, names))
    return False


def is_timed(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    functions = (item.function, *(fixture.func for group in definitions for fixture in group))
    return any(map(calls_timed_function, filter(inspect.isfunction, functions)))
