"""The forecast follows the selection, the stages and the disruption budgets."""

import msgspec
import pytest
from msgspec.structs import replace

from hitless.cli.plan_view import format_plan
from hitless.orchestrator.model.policy import Budget, Policy
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from hitless.orchestrator.runtime.selection import collect_fleet_facts
from tests.orchestrator.harness import ACTOR, on_virtual_loop
from tests.orchestrator.test_budgets import create_cloud
from tests.orchestrator.test_remedies import get_manual

GUESTS = {"anti_affinity_groups": [{"group_count": 6, "member_count": 4}]}


async def create_plan(cloud, **fields):
    plan = await cloud.orchestrator.create_plan("2", Policy(6, soak_s=0, **fields))
    hosts = cloud.world.ledger.hosts
    facts = await collect_fleet_facts(cloud.orchestrator.environment, plan, hosts)
    inputs = ForecastInputs(plan, hosts, facts=facts, unix_s=cloud.get_status().time)
    inputs = msgspec.msgpack.decode(msgspec.msgpack.encode(inputs), type=ForecastInputs)
    return replace(plan, forecast=compute_forecast(inputs))


@pytest.mark.parametrize(
    "fields",
    [
        {"stages": ("per=rack",)},
        {"budgets": (Budget("role=host", max_unavailable=2),)},
        {"budgets": (Budget("per=group", max_unavailable=1),)},
    ],
    ids=str,
)
@on_virtual_loop
async def test_the_forecast_is_close_to_the_run(fields):
    async with create_cloud(reboots=True, rack_count=4, guests=GUESTS) as cloud:
        free_s = (await create_plan(cloud)).forecast.duration_s
        forecast = (await create_plan(cloud, **fields)).forecast
        await cloud.apply(**fields)
        status = await cloud.wait_for_state("ready_to_finalize")
        assert forecast.duration_s == pytest.approx(status.time - status.started_at, rel=0.2)
        assert forecast.duration_s > 1.25 * free_s


@on_virtual_loop
async def test_the_plan_lists_the_stages_and_the_hosts_for_later():
    async with create_cloud(6, reboots=True, rack_count=3) as cloud:
        await get_manual(cloud).label_nodes(cloud.hosts[4:], {"zone": "a"}, actor=ACTOR)
        budgets = (Budget("per=rack", min_available="50%"),)
        plan = await create_plan(cloud, hosts="rack!=rack-1", stages=("zone=a",), budgets=budgets)
        text = "\n".join(format_plan(plan, details=False))
        for expected in (
            "1. zone=a: 2 hosts (host-4, host-5)",
            "2. all other hosts: 2 hosts (host-0, host-1)",
            "2 hosts (host-2, host-3)",
            "disruption budget of per=rack: at least 50% available",
            "limited by the disruption budgets or the stages",
        ):
            assert expected in text


@on_virtual_loop
async def test_the_plan_names_the_hosts_that_a_deferred_member_blocks():
    async with create_cloud(6, reboots=True, rack_count=3) as cloud:
        await get_manual(cloud).defer_host("host-0", deferred=True, actor=ACTOR)
        plan = await create_plan(cloud, budgets=(Budget("per=rack", min_available=1),))
        (blocker,) = plan.forecast.blockers
        assert (blocker.reason, blocker.subject) == ("host_waiting", "host-1")
        assert blocker.detail.endswith("has 1 of 2; unavailable: host-0")


@on_virtual_loop
async def test_a_later_stage_waits_for_the_blackout_of_an_earlier_one():
    async with create_cloud(6, reboots=True, rack_count=3) as cloud:
        now = cloud.get_status().time
        assert now % 86400 // 3600 == 8
        blackouts = {"host-0": ("07:00-10:00 UTC",)}
        plan = await create_plan(cloud, stages=("per=rack",), blackouts=blackouts)
        assert 7200 < plan.forecast.finish_time - now < 7500
