import tempfile
from pathlib import Path

import pytest

from hitless_lab.guest.build import build_guest
from tests.migration.cluster import run_cluster


@pytest.fixture(scope="session")
def guest_path():
    with tempfile.TemporaryDirectory(prefix="hitless-guest-") as directory:
        yield build_guest(Path(directory))


@pytest.fixture
async def cluster(guest_path):
    async with run_cluster(guest_path) as running_cluster:
        yield running_cluster
