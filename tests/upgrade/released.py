"""The versions beside which this one runs. These tests take them from the Git history."""

import subprocess
from typing import NamedTuple

from tests.deployment.machines import REPOSITORY


class Predecessor(NamedTuple):
    version: str
    commit: str
    release: int  # Its newest release of the cloud.

    @property
    def upgrade_table(self):
        return {"releases": [self.release, self.release + 1], "released_commit": self.commit}


PREDECESSORS = (Predecessor("0.2.1", "a0dbd42", 4), Predecessor("0.3.0", "aa2cc6d2", 5))
OLDEST, LATEST = PREDECESSORS
COMMIT = OLDEST.commit


def extract_commit(directory, commit=COMMIT):
    directory.mkdir()
    archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory
