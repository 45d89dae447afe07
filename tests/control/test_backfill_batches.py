"""The size of the backfill's batches, against a model of a distant database."""

import asyncio
import contextlib
import types

from hitless_cloud.compat import schema
from hitless_cloud.compat.schema import BATCH_SEPARATOR
from hitless_cloud.driver import schema_runner
from hitless_cloud.driver.schema_runner import SchemaRunner
from tests.orchestrator.harness import on_virtual_loop

ROUND_TRIP_S = 0.02  # Longer than a whole batch may take.


class DistantConnection:
    def __init__(self):
        self.next_key, self.batch_sizes = 0, []

    async def fetch(self, sql, *_):
        await asyncio.sleep(ROUND_TRIP_S)
        return [] if "pg_replication_slots" in sql else [(False, self.next_key, 10**9)]

    async def execute(self, sql, *arguments):
        await asyncio.sleep(ROUND_TRIP_S)
        if sql == "convert":
            self.batch_sizes.append(arguments[1] - arguments[0])
            self.next_key = arguments[1]


@on_virtual_loop
async def test_round_trips_do_not_shrink_the_batches(monkeypatch):
    clock = types.SimpleNamespace(monotonic=asyncio.get_running_loop().time)
    for module in (schema, schema_runner):
        monkeypatch.setattr(module, "time", clock)

    async def measure_api_latency():
        return 0.0

    connection = DistantConnection()
    runner = SchemaRunner(None, lambda _: contextlib.nullcontext(connection), measure_api_latency)
    step = types.SimpleNamespace(phase="migrate", name="step", file="file")
    bundle = types.SimpleNamespace(
        manifest=types.SimpleNamespace(get_cloud_format=lambda: "2"),
        files={"file": f"last{BATCH_SEPARATOR}convert".encode()},
    )
    while len(connection.batch_sizes) < 10:
        await runner.advance(bundle, step)
    assert max(connection.batch_sizes) >= 4 * connection.batch_sizes[0]
