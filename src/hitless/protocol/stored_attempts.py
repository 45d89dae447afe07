"""Converts the schema attempts of hitless 0.2.1 and older, from a driver's state or a replica."""

from collections.abc import Collection, Iterator, Mapping
from typing import Literal

from hitless.protocol.configuration import Strict
from hitless.protocol.headers import SchemaRun

RETAINED_KEY = "(retained)"  # Instead of a release. Its attempts are keyed by "STEP/DIGEST".
_OUTDATED_COMMAND = "(outdated)"
_UNTRACKED_ID_PREFIX = "static-"  # Hitless 0.2.0 kept such an attempt after its rollback.


class SchemaAttempt(Strict, frozen=True):
    command: str  # The step's name, or that of its undo command.
    node: str
    step_id: str  # Followed by "/DIGEST" for each bundle that has run or inherited it.
    state: Literal["sent", "succeeded", "failed"]

    @property
    def is_tracked(self) -> bool:
        return not self.step_id.startswith(_UNTRACKED_ID_PREFIX)


Attempts = dict[str, dict[str, SchemaAttempt]]  # By release and step.


def convert_attempts(
    attempts: Attempts, digests: Mapping[str, str], current_releases: Collection[str]
) -> Iterator[SchemaRun]:
    """`current_releases` are the contracted one and those of an unfinished operation."""
    for key, attempt in attempts.get(RETAINED_KEY, {}).items():
        step, _, digest = key.rpartition("/")
        yield SchemaRun(digest, step, "", attempt.node, "", "succeeded", is_retained=True)
    for release, group in attempts.items():
        for step, attempt in group.items() if release != RETAINED_KEY else ():
            is_outdated = attempt.command == _OUTDATED_COMMAND
            is_undo = not is_outdated and attempt.command != step
            is_retained = not (attempt.is_tracked or release in current_releases)
            if is_retained and (is_undo or attempt.state != "succeeded"):
                continue
            state = "started" if attempt.state == "sent" else attempt.state
            fields = (release, attempt.node, attempt.step_id, state, is_undo, is_outdated)
            for digest in attempt.step_id.split("/")[1:] or [digests.get(release, "")]:
                yield SchemaRun(digest, step, *fields, is_retained)
