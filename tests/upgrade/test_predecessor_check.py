"""The preflight refuses to skip hitless 0.2.1 in the cloud's code."""

import pytest

from hitless.protocol.bundle import open_bundle
from hitless_cloud.driver.bundle_checks import find_predecessor_problems
from hitless_lab.launcher.released import build_released_bundles
from tests.control.conftest import create_cloud, create_driver  # noqa: F401
from tests.support.database_timeouts import long_database_timeouts  # noqa: F401
from tests.support.releases import KEYS, create_bundle
from tests.upgrade.released import COMMIT


def build_released_bundle(commit):
    return open_bundle(build_released_bundles(commit, {3: None}, KEYS.private)[3], KEYS.public)


@pytest.mark.parametrize("commit", ["c6c4a59", "5fda0d7"])
async def test_only_a_bundle_of_0_2_1_follows_older_code(commit, create_cloud, create_driver):  # noqa: F811
    await create_cloud(3)
    driver = await create_driver(1)
    driver._get_bundle = {"3": (running := build_released_bundle(commit))}.__getitem__
    [problem] = await driver.find_release_problems(create_bundle(4))
    assert "first finalize a release that 0.2.1 has built" in problem
    assert list(find_predecessor_problems(build_released_bundle(COMMIT), running)) == []


def test_this_version_follows_0_2_1_and_itself():
    for running in (build_released_bundle(COMMIT), create_bundle(3)):
        assert list(find_predecessor_problems(create_bundle(4), running)) == []
