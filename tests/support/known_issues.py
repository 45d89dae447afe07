"""Marks for the tests of open bugs. Each has a row in docs/known-issues.md."""

import contextlib

import pytest


class KnownIssueError(AssertionError):
    """The assertion that shows an open bug has failed."""


def mark_known_issue(journal_name, *, strict=True):
    """Expect the test to fail inside `expect_known_issue`, and nowhere else.

    `journal_name` is the bug's file in `journal/bugs/`, without `.md`. Pass `strict=False` only if
    the bug does not show in every run.
    """
    return pytest.mark.xfail(
        raises=KnownIssueError, strict=strict, reason=f"journal/bugs/{journal_name}.md"
    )


@contextlib.contextmanager
def expect_known_issue():
    """Enclose the assertion of the bug, so that a failed set-up is not taken for it."""
    try:
        yield
    except AssertionError as error:
        raise KnownIssueError(str(error)) from error
