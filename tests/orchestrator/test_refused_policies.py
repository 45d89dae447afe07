"""A command with a policy that is refused leaves a running upgrade as it was."""

import msgspec
import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.formats import get_format_version
from hitless.orchestrator.model.policy import Budget, Policy
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_schedules import REBOOTS, START, format_period

INVALID_FIELDS = {
    "period": {"schedule": ("22:00-06:00",)},
    "past window": {"schedule": (format_period(-200, -100),)},
    "blackout": {"blackouts": {"hots-0": (format_period(0, 900),)}},
    "selector": {"hosts": "rack=none"},
    "budget": {"budgets": (Budget("role=etdc", min_available=1),)},
}
NEW_FIELDS = {  # hitless 0.3.0 refuses a policy with any of them.
    "blackouts": {"host-0": (format_period(0, 900),)},
    "budgets": (Budget("role=host", min_available=1),),
    "copy_ahead_hosts": 0,
    "hosts": "",
    "is_window_chosen": True,
    "notice_s": 0,
    "postpone_reboots": True,
    "ramp_s": 0,
    "schedule": (format_period(0, 9000),),
    "stages": ("per=rack",),
    "start_time": START + 100,
    "unmigratable_guests": "wait",
}


def test_each_field_that_0_3_0_lacks_needs_format_4():
    optional = {
        item.name for item in msgspec.structs.fields(Policy) if item.default is msgspec.UNSET
    }
    assert optional - {"max_deferred_hosts"} == NEW_FIELDS.keys()
    for name, value in NEW_FIELDS.items():
        assert get_format_version(records.PolicyChanged(Policy(**{name: value}), 0)) == 4, name


async def check_refusal(command, fields, format_version=None):
    async with Cloud(**REBOOTS) as cloud:
        if format_version:
            await cloud.orchestrator.environment.recorder.record(
                records.FormatLimited(format_version)
            )
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 2)
        with pytest.raises(RefusedError):
            if command == "rollback":
                await cloud.orchestrator.roll_back(Policy(**fields), actor=ACTOR)
            else:
                await cloud.orchestrator.change_policy(fields, actor=ACTOR)
        await cloud.wait_until(lambda: cloud.get_status().state != "running", interval_s=1)
        assert (cloud.get_status().state, cloud.list_pause_reasons()) == (
            "ready_to_finalize",
            set(),
        )


@pytest.mark.parametrize("command", ["rollback", "set"])
@pytest.mark.parametrize("name", INVALID_FIELDS)
@on_virtual_loop
async def test_invalid_policy_stops_nothing(command, name):
    await check_refusal(command, INVALID_FIELDS[name])


@pytest.mark.parametrize("command", ["rollback", "set"])
@pytest.mark.parametrize("name", ["budgets", "schedule"])
@pytest.mark.parametrize("format_version", [2, 3])
@on_virtual_loop
async def test_policy_that_a_predecessor_cannot_read_stops_nothing(command, name, format_version):
    await check_refusal(command, {name: NEW_FIELDS[name]}, format_version)


@pytest.mark.parametrize("command", ["rollback", "set", "resume"])
@on_virtual_loop
async def test_deleted_guest_in_a_blackout_or_a_budget_refuses_no_later_command(command):
    guests = {"anti_affinity_groups": [{"group_count": 1, "member_count": 2}]}
    async with Cloud(guests=guests) as cloud:
        members = [guest for guest in cloud.world.ledger.guests.values() if guest.plan.group]
        await cloud.apply(
            blackouts={members[0].plan.name: (format_period(5000, 6000),)},
            budgets=(Budget(f"group={members[0].view.group_id}", min_available=1),),
        )
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 2)
        await cloud.orchestrator.pause(actor=ACTOR)
        for guest in members:
            cloud.world.ledger.remove_guest(guest)
        if command == "rollback":
            await cloud.roll_back()
        elif command == "set":
            changes = {"blackouts": {"host-0": (format_period(5000, 6000),)}, "hosts": "name=*"}
            await cloud.orchestrator.change_policy(changes, actor=ACTOR)
            await cloud.resume()
        else:
            await cloud.resume(max_hosts_in_maintenance=1)
        await cloud.wait_for_state("rolled_back" if command == "rollback" else "ready_to_finalize")
