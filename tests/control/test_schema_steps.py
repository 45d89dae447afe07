"""Schema steps beside a serving API."""

import asyncio

import pytest

from hitless.database.config import DatabaseUnavailableError, LockTimeoutError
from hitless.node.certificates.issuance import create_release_keys
from hitless.protocol.bundle import open_bundle
from hitless_cloud.compat import cap, schema
from hitless_cloud.releases.build import build_release
from tests.control.test_releases import (
    retire_old_release,
    run_backfill,
    run_schema_file,
    start_client,
    wait_for_acknowledgements,
)


@pytest.fixture(scope="module")
def bundle():
    keys = create_release_keys()
    return open_bundle(build_release(2, keys.private), keys.public)


def get_step(bundle, phase):
    return next(step for step in bundle.manifest.schema_steps if step.phase == phase)


async def test_expand_gives_way_to_an_open_read_transaction(create_cloud, bundle):
    """taskcluster/taskcluster#3632: requests queued behind a statement that waited for a lock."""
    cloud = await create_cloud(1)
    path = f"/v1/servers/{(await cloud.create_server())['id']}"
    step = get_step(bundle, "expand")

    async def expand_schema():
        await cloud.run_operation(schema.apply_step, bundle, step)

    async with cloud.database.transaction(timeout_s=30) as reader:
        await reader.execute("SET LOCAL idle_in_transaction_session_timeout = 0; TABLE servers")
        for priority in range(5):
            attempt = asyncio.create_task(expand_schema())
            await asyncio.sleep(0.01)
            assert (await cloud.client.patch(path, json={"priority": priority})).is_success
            with pytest.raises(LockTimeoutError):
                await attempt
    await expand_schema()


async def test_contract_that_is_cut_off_leaves_writes_working(create_cloud, bundle):
    """xataio/pgroll#906: a column was dropped before its trigger, in another transaction."""
    cloud = await create_cloud(1)
    path = f"/v1/servers/{(await cloud.create_server())['id']}"
    await run_schema_file(cloud, 2, "expand_servers")
    await run_backfill(cloud, 2)
    _, client = await start_client(cloud, 2)
    await retire_old_release(cloud)
    for operation in (cap.move_cap, cap.commit_contract):
        await cloud.run_operation(operation, 2)
        await wait_for_acknowledgements(cloud)
    step = get_step(bundle, "contract")

    async def crash_before_commit(connection):
        await schema.apply_step(connection, bundle, step)
        connection.terminate()
        await connection.execute("SELECT")

    with pytest.raises(DatabaseUnavailableError):
        await cloud.run_operation(crash_before_commit)
    assert (await client.patch(path, json={"label": "a=1"})).is_success
    assert await cloud.database.fetch("SELECT FROM servers WHERE label = 'a=1'")
    await cloud.run_operation(schema.apply_step, bundle, step)
    assert (await client.patch(path, json={"label": "a=2"})).json()["label"] == "a=2"
