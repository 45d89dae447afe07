"""A release's name is independent of its format version."""

import pytest

from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless.protocol.bundle import open_bundle
from hitless.protocol.manifest import SchemaStep
from hitless_cloud.compat import cap
from hitless_cloud.releases.build import get_initial_schema
from hitless_lab.launcher.released import build_released_bundles
from tests.control.test_releases import retire_old_release
from tests.support.releases import KEYS, create_bundle, edit_bundle

COMMIT = "c6c4a59"  # Its bundles have version 1 of the manifest.
VERSION_1 = {"format_version": 1, "cloud_format_version": None}
REBUILD = "build it with `hitless release build 2 --name"


@pytest.fixture(scope="module")
def released_files():
    content = build_released_bundles(COMMIT, {2: None}, KEYS.private)[2]
    return dict(open_bundle(content, KEYS.public).files)


async def test_patch_release_is_activated_only_when_every_member_runs_it(
    create_cloud, create_driver
):
    cloud, driver = await create_cloud(2), await create_driver(1)
    await cloud.start_api(2, name="2.0.1")
    assert sorted(item.release for item in await driver.list_members()) == ["2", "2", "2.0.1"]

    with pytest.raises(BlockedError, match=r"conductor: does not run release 2\.0\.1"):
        await driver.set_cap("2.0.1")
    with pytest.raises(BlockedError, match=r"the cap is 2, so 2\.0\.1 cannot contract"):
        await driver.commit_contract(create_bundle(2, release="2.0.1"))
    await retire_old_release(cloud)

    for release in ("2.0.1", "2.0.1", "2", "2", "2.0.1"):
        await driver.set_cap(release)
        assert await driver.get_version() == CloudVersion(release, release, "2")
    await driver.commit_contract(create_bundle(2, release="2.0.1"))
    assert await driver.get_version() == CloudVersion("2.0.1", "2.0.1", "2.0.1")
    with pytest.raises(BlockedError):
        await driver.set_cap("2")


async def test_name_that_is_a_number_does_not_move_the_format(create_cloud, create_driver):
    cloud, driver = await create_cloud(2), await create_driver(1)
    await cloud.start_api(2, name="3")
    await retire_old_release(cloud)

    await driver.set_cap("3")
    await driver.commit_contract(create_bundle(2, release="3"))

    assert await driver.get_version() == CloudVersion("3", "3", "3")
    [row] = await cloud.database.fetch("SELECT cap, floor, contracted FROM version_state")
    assert tuple(row) == (2, 2, 2)


def test_new_cloud_refuses_an_invalid_name():
    with pytest.raises(ValueError, match="name=\"a'b\" is not a release's name"):
        get_initial_schema(2, "a'b")


async def test_new_cloud_has_its_name_until_an_older_server_moves_the_cap(
    postgres_server, database_config, create_driver
):
    postgres_server.run_sql(get_initial_schema(2, "2.0.1"), database_config.name)
    driver = await create_driver(1)
    assert await driver.get_version() == CloudVersion("2.0.1", "2.0.1", "2.0.1")

    async with driver._database.transaction() as connection:
        await cap.move_cap(connection, 3)

    assert await driver.get_version() == CloudVersion("3", "3", "2.0.1")


@pytest.mark.parametrize(
    ("current_number", "manifest_keys", "expected_detail"),
    [
        (1, {}, None),
        (2, VERSION_1 | {"release": "2.1"}, f"but its name declares 2.1; {REBUILD} 2.1`"),
        (2, VERSION_1 | {"release": "3", "schema_steps": []}, f"declares 3; {REBUILD} 3`"),
        (2, {"format_version": 2, "cloud_format_version": 2, "release": "3"}, "under the name 2"),
    ],
)
async def test_released_bundle_is_accepted_only_under_its_number(
    create_cloud, create_driver, released_files, current_number, manifest_keys, expected_detail
):
    await create_cloud(current_number)
    bundle = edit_bundle(released_files, **manifest_keys)
    problems = await (await create_driver(1)).find_release_problems(bundle)
    assert expected_detail in problems[0] if expected_detail else problems == []


@pytest.mark.parametrize(
    ("current_number", "manifest_keys", "expected_detail"),
    [
        (1, {}, None),
        (2, {}, None),
        (2, {"schema_steps": []}, None),
        (3, {}, "format version 2 cannot follow the cloud's 3"),
        (2, {"cloud_format_version": 3}, "but cloud_format_version declares 3"),
        (1, {"schema_steps": []}, "needs the undeclared schema steps"),
        (2, {"schema_steps": [SchemaStep("a", "expand", "python.zip")]}, "['a'] would not run"),
        (1, {"schema_steps": [SchemaStep("a", "expand", "", "", ("true",), "control")]}, "command"),
    ],
)
async def test_manifest_must_describe_its_code(
    create_cloud, create_driver, current_number, manifest_keys, expected_detail
):
    await create_cloud(current_number)
    bundle = create_bundle(2, release="2.0.1", **manifest_keys)
    problems = await (await create_driver(1)).find_release_problems(bundle)
    assert expected_detail in problems[0] if expected_detail else problems == []
