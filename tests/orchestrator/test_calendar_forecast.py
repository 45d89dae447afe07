"""The forecast of an operation with windows, blackouts, notices or postponed reboots."""

import pytest
from msgspec.structs import replace

from hitless.cli.plan_view import format_plan
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_schedules import REBOOTS, START, format_period, format_schedule
from tests.orchestrator.test_tenants import create_pinned_guest

NIGHTS = format_schedule([(100 + 1000 * index, 230 + 1000 * index) for index in range(6)])


async def create_plan(cloud, **fields):
    plan = await cloud.orchestrator.create_plan("2", Policy(**{"soak_s": 0, **fields}))
    inputs = ForecastInputs(plan, cloud.world.ledger.hosts, unix_s=cloud.get_status().time)
    return replace(plan, forecast=compute_forecast(inputs))


@pytest.mark.parametrize(
    "fields",
    [
        {"schedule": NIGHTS},
        {"schedule": NIGHTS, "soak_s": 20},
        {"schedule": NIGHTS, "blackouts": {"host-3": (format_period(0, 4000),)}},
        {"schedule": NIGHTS, "notice_s": 900},
        {"notice_s": 900},
        {"start_time": START + 5000},
    ],
    ids=lambda fields: "+".join(fields),
)
@on_virtual_loop
async def test_it_predicts_the_finish_and_the_hosts_of_each_window(fields):
    async with Cloud(**REBOOTS) as cloud:
        forecast = (await create_plan(cloud, **fields)).forecast
        await cloud.apply(**fields)
        status = await cloud.wait_for_state("ready_to_finalize", 7000)
        assert forecast.finish_time == pytest.approx(status.time, abs=45)
        start_times = [
            entry.time
            for entry in cloud.world.journal
            if isinstance(entry.record, records.MaintenanceStarted) and entry.record.runs_guests
        ]
        counts = [sum(w.start <= time < w.end for time in start_times) for w in forecast.windows]
        assert [len(window.hosts) for window in forecast.windows] == pytest.approx(counts, abs=2)
        assert sum(counts) == 8


@pytest.mark.parametrize(
    "fields",
    [
        {"schedule": NIGHTS[:1]},
        {"schedule": ("08:00-08:00:30 UTC",)},
        {"schedule": ("22:00-06:00 UTC",), "blackouts": {"host-1": ("21:00-07:00 UTC",)}},
        {"blackouts": {"host-1": ("00:00-24:00 UTC",)}, "copy_ahead_hosts": 2},
    ],
)
@on_virtual_loop
async def test_the_plan_says_when_the_windows_do_not_suffice(fields):
    async with Cloud(**REBOOTS) as cloud:
        plan = await create_plan(cloud, **fields)
        assert plan.forecast.finish_time is None
        assert "does not finish in these windows" in "\n".join(format_plan(plan, details=True))


@on_virtual_loop
async def test_the_plan_lists_an_unmigratable_guest_under_either_policy():
    async with Cloud(**create_pinned_guest()) as cloud:
        waiting = await create_plan(cloud)
        postponing = await create_plan(cloud, unmigratable_guests="postpone_reboot")
        assert [item.reason for item in waiting.forecast.blockers] == ["guest_not_migratable"]
        assert postponing.forecast.blockers == waiting.forecast.postponements == ()
        assert postponing.forecast.postponements == waiting.forecast.blockers
        text = "\n".join(format_plan(postponing, details=False))
        assert "reboot postponed" in text and "on host-2 cannot be migrated" in text


@pytest.mark.parametrize(
    "fields",
    [
        {"blackouts": {"host-1": ("00:00-24:00 UTC",)}},
        {"notice_s": 36000},
        {"notice_s": 3600, "window_s": 1800},
    ],
)
@on_virtual_loop
async def test_no_limit_fits_if_the_calendar_lets_none_finish(fields):
    async with Cloud(**REBOOTS) as cloud:
        forecast = (await create_plan(cloud, **fields)).forecast
        assert (forecast.finish_time, forecast.smallest_host_limit) == (None, None)


@on_virtual_loop
async def test_the_smallest_limit_finishes_beside_a_notice():
    async with Cloud(**REBOOTS) as cloud:
        fields = {"notice_s": 3600, "window_s": 3900}
        limit = (await create_plan(cloud, **fields)).forecast.smallest_host_limit
        for candidate in range(1, limit + 1):
            plan = await create_plan(cloud, max_hosts_in_maintenance=candidate, **fields)
            assert (plan.forecast.finish_time is not None) == (candidate == limit)
