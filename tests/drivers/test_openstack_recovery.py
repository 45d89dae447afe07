"""The OpenStack driver's state is a backup's, so it has forgotten the step IDs that it has used."""

import contextlib

import pytest

from tests.drivers.harnesses import HOSTS, OpenStackHarness
from tests.drivers.nova_mock import NovaMock

pytestmark = pytest.mark.filterwarnings("ignore:::openstack.*")


async def test_backfill_runs_although_the_state_lacks_its_earlier_run(database_config, tmp_path):
    nova = NovaMock(HOSTS)
    with nova.serve() as entry:
        harness = OpenStackHarness(nova, entry, tmp_path, database_config)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback((driver := await harness.create_driver(1)).close)
            await driver.fence(1)
            step = harness.bundle.manifest.schema_steps[1]
            await driver.advance_schema_step(harness.bundle, step)
            harness.table.runs = None
            await harness.write_old_row()
            await driver.restore_version(None)
            await driver.advance_schema_step(harness.bundle, step)
            assert await harness.count_old_rows() == 0
