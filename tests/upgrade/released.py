"""The supported predecessor, hitless 0.2.1, which these tests take from the Git history."""

import subprocess

from tests.deployment.machines import REPOSITORY

COMMIT = "a0dbd42"
VERSION = "0.2.1"
RELEASE = 4  # Its newest release of the cloud.
NEXT_RELEASE = RELEASE + 1
UPGRADE_TABLE = {"releases": [RELEASE, NEXT_RELEASE]}


def extract_commit(directory, commit=COMMIT):
    directory.mkdir()
    archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory
