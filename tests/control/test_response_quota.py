"""One tenant's stored responses cannot fill the database's disk."""

import asyncio
import uuid
from importlib.resources import files

import pytest

from hitless_cloud import releases
from hitless_cloud.services import limits
from hitless_cloud.services.api import response_quota
from tests.control.test_api import get_error
from tests.support.control_plane import get_tenant_token
from tests.support.waiting import wait_until

CONTROL_TABLES_PATH = files(releases) / "v5/schema/expand_control_tables.sql"
KEY = {"Idempotency-Key": "first"}
ROW_COUNT_SQL = "SELECT count(*) FROM idempotency_keys"


@pytest.fixture
def small_quota(monkeypatch):
    monkeypatch.setattr(response_quota, "BURST_BYTES", 200_000)
    monkeypatch.setattr(response_quota, "BYTES_PER_S", 1)


@pytest.fixture
def manual_synchronization(small_quota, monkeypatch):
    """Must precede `cloud`."""
    monkeypatch.setattr(response_quota.ResponseQuota, "follow_usage", lambda _: asyncio.sleep(0))


async def exhaust_quota(cloud):
    """Return the server's path, and the response to a PATCH with `KEY`."""
    server = await cloud.create_server(rules=[{"protocol": "icmp"}] * limits.MAX_RULE_COUNT)
    path = f"/v1/servers/{server['id']}"
    (await cloud.client.patch(path, json={})).raise_for_status()
    return path, (await cloud.client.patch(path, json={}, headers=KEY)).raise_for_status()


async def test_every_api_refuses_only_that_tenants_new_writes(small_quota, cloud):
    api = await cloud.start_api(1, name="other")
    client, other = cloud.create_client(api, get_tenant_token("alice")), await cloud.add_tenant("b")
    path, first = await exhaust_quota(cloud)
    await wait_until(lambda: api._quota.is_exhausted("alice"))
    row_count = await cloud.database.fetch_value(ROW_COUNT_SQL)

    refusal = await client.patch(path, json={})

    assert (get_error(refusal), refusal.headers["Retry-After"]) == ((429, "rate_limited"), "1")
    assert (await client.delete(f"/v1/volumes/{uuid.uuid4()}")).status_code == 429
    assert await cloud.database.fetch_value(ROW_COUNT_SQL) == row_count
    assert (await client.patch(path, json={}, headers=KEY)).content == first.content
    assert (await client.get(path)).json()["revision"] == first.json()["revision"]
    assert (await other.post("/v1/groups", json={})).is_success
    assert (await cloud.admin.delete(path, headers={"X-Tenant": "alice"})).is_success


@pytest.mark.parametrize("clock_step", ["0 days", "-30 days"])
async def test_quota_returns_with_time(manual_synchronization, cloud, clock_step):
    path, _ = await exhaust_quota(cloud)
    age_sql = "UPDATE response_usage SET updated_at = updated_at - $1::text::interval"

    async def get_status_after(interval):
        await cloud.database.execute(age_sql, interval)
        for _ in range(2):
            await cloud.api._quota.synchronize_usage()
        return (await cloud.client.patch(path, json={"name": "new"})).status_code

    statuses = [await get_status_after(item) for item in ("0 days", clock_step, "2 days")]

    assert statuses == [429, 429, 200]


async def test_refusals_count_and_survive_the_restore_of_an_older_dump(
    manual_synchronization, cloud, monkeypatch
):
    monkeypatch.setattr(response_quota, "BURST_BYTES", response_quota.ROW_OVERHEAD_BYTES)
    monkeypatch.setattr(response_quota, "BYTES_PER_S", 0)
    await cloud.database.execute("DROP TABLE response_usage")
    assert (await cloud.client.delete(f"/v1/volumes/{uuid.uuid4()}")).status_code == 404

    async with cloud.database.transaction() as connection:  # The changelog's step.
        await connection.execute(CONTROL_TABLES_PATH.read_text())
    await cloud.api._quota.synchronize_usage()

    assert cloud.api._quota.is_exhausted("alice")
