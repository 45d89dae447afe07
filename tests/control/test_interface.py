"""The database interface that a release must keep for the driver."""

from unittest import mock

import msgspec
import pytest

from hitless.orchestrator.driver import BlockedError, CloudVersion, Move
from hitless_cloud.compat.schema import BATCH_SEPARATOR
from hitless_cloud.driver import interface
from hitless_cloud.services.store import probes
from tests.control.test_contract import BUNDLE, CONTRACT, EXPAND, activate_release
from tests.support.releases import create_bundle
from tests.support.renamed_columns import PIN_FUNCTIONS_SQL, list_interface_columns

CREATE_SCHEMA_SQL = f"CREATE SCHEMA {interface.SCHEMA_NAME};"


def extend_step(step, sql):
    return create_bundle(2, {step.file: BUNDLE.files[step.file] + f";{sql}".encode()})


def format_view(table):
    columns = ", ".join(list_interface_columns(table))
    return f"CREATE VIEW {interface.SCHEMA_NAME}.{table} AS SELECT {columns} FROM {table};"


async def test_driver_needs_no_column_outside_the_interface(cloud, create_driver):
    source = await cloud.add_node("source")
    await cloud.add_node("destination")
    guest_id = await cloud.run_server(source)
    await cloud.add_node("network", "network")
    driver = await create_driver(
        1, mock.Mock(query=mock.AsyncMock(return_value=msgspec.msgpack.encode([])))
    )
    await driver.get_host("source")  # Prepares its statement before the views exist.
    views = "".join(map(format_view, {relation for relation, *_ in interface.list_columns()}))
    bundle = extend_step(EXPAND, CREATE_SCHEMA_SQL + views + PIN_FUNCTIONS_SQL)
    await driver.advance_schema_step(bundle, EXPAND)

    assert len(await driver.list_nodes()) == 5
    assert (await driver.cordon("source", "test")).guests[0].guest_id == guest_id
    await driver.set_preferred(["destination"])
    assert (await driver.list_hosts({}))["destination"].preferred
    assert await driver._checks._gate.list_excused_guests("source", b"", [], [guest_id]) == set()
    async with driver._change() as connection:
        await probes.create_tenant(connection, b"hash")
        await probes.keep_unscheduled(connection, guest_id)
        assert not await probes.place_guest(connection, guest_id, "source")
        assert await connection.fetchval(probes.IS_ROUTED_SQL, guest_id) is False
        await probes.delete_guests(connection, None)
        assert await probes.delete_tenant(connection)
    move = Move("move", guest_id, "source", "destination")
    assert await driver.reserve([move], cordon="source", owner="test")
    await driver.start_migration("move", 100, 0)
    assert [item.state for item in await driver.list_migrations()] == ["running"]
    await driver.cancel_migration("move")
    assert await driver.remove_host("destination", powered_off=True) == []
    assert await driver.remove_host("source", powered_off=True) == [guest_id]
    await driver.prepare_reboot("source")
    assert [node.name for node in await driver.list_removed_nodes()] == ["destination", "source"]


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        ("ALTER TABLE guests RENAME handoff TO other", "guests has no readable column handoff"),
        ("ALTER TABLE migrations ALTER copied_mib TYPE bigint", "column copied_mib of type float8"),
        ("DROP FUNCTION set_cordon", "function set_cordon.* is missing"),
        (
            f"{CREATE_SCHEMA_SQL} {PIN_FUNCTIONS_SQL};"
            " CREATE VIEW driver_v1.route_clock AS SELECT -revision AS revision FROM route_clock",
            "route_clock has no writable column revision",
        ),
        (
            CREATE_SCHEMA_SQL + format_view("node_state"),
            "uses node_state and needs SET search_path",
        ),
    ],
)
async def test_contract_that_breaks_the_interface_is_refused(
    cloud, create_driver, sql, expected_message
):
    driver, bundle = await create_driver(1), extend_step(CONTRACT, sql)
    await activate_release(cloud, driver, bundle)

    with pytest.raises(BlockedError, match=expected_message):
        await driver.commit_contract(bundle)

    assert await driver.get_version() == CloudVersion("2", "2", "1")


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE nodes SET memory_mib = memory_mib * 1024",
        CREATE_SCHEMA_SQL
        + format_view("guests").replace("memory_mib", "memory_mib * 1024 AS memory_mib")
        + PIN_FUNCTIONS_SQL,
    ],
)
async def test_expansion_that_changes_the_unit_of_a_column_is_refused(cloud, create_driver, sql):
    driver = await create_driver(1)
    await cloud.run_server(await cloud.add_node("host-0", memory_mib=100), memory_mib=100)

    with pytest.raises(BlockedError, match=r"memory_mib of .* from 100 to 102400"):
        await driver.advance_schema_step(extend_step(EXPAND, sql), EXPAND)

    host = await driver.get_host("host-0")
    assert (host.memory_mib, host.claimed_mib) == (100, 100)


async def test_backfill_that_changes_the_unit_of_a_column_is_refused(cloud, create_driver):
    driver = await create_driver(1)
    await cloud.create_server(100)
    [step] = (step for step in BUNDLE.manifest.schema_steps if step.phase == "migrate")
    sql = f"SELECT max(key) FROM guests{BATCH_SEPARATOR}"
    sql += "UPDATE guests SET memory_mib = memory_mib * 1024 WHERE key >= $1 AND key < $2"
    bundle = create_bundle(2, {step.file: sql.encode()})
    await driver.advance_schema_step(bundle, EXPAND)

    with pytest.raises(BlockedError, match="from 100 to 102400"):
        await driver.advance_schema_step(bundle, step)


async def test_expansion_that_breaks_the_interface_is_refused(cloud, create_driver):
    driver = await create_driver(1)
    await cloud.add_node("host-0")
    bundle = extend_step(EXPAND, "ALTER TABLE node_state DROP preferred")

    with pytest.raises(BlockedError, match="node_state has no writable column preferred"):
        await driver.advance_schema_step(bundle, EXPAND)

    assert not (await driver.get_host("host-0")).preferred
