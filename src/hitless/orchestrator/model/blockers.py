"""Blockers name their node at the start of their subject."""

from hitless.orchestrator.driver import Blocker


class LastingBlocker(Blocker, frozen=True):
    """Its pause needs a resume, whatever its reason."""


def get_subject_node(blocker: Blocker) -> str:
    return blocker.subject.partition("/")[0]
