"""The commands that plan, start and steer an upgrade."""

from importlib.metadata import entry_points
from pathlib import Path
from typing import Any

import click
import msgspec
from msgspec import UNSET

from hitless.cli.client import OperatorClient
from hitless.cli.options import EXIT_BLOCKED, json_option, release_option
from hitless.cli.plan_view import format_plan
from hitless.cli.policy_options import (
    attach_options,
    build_change,
    build_policy,
    change_options,
    limit_options,
    note_options,
    saved_plan_option,
    select_given,
    upgrade_options,
)
from hitless.cli.progress import attach
from hitless.cli.session import confirm, exit_blocked, pass_client, print_json, print_lines
from hitless.cli.status_view import format_headline, format_status
from hitless.orchestrator.model.plan import Direction, Plan
from hitless.orchestrator.model.status import Status
from hitless.protocol.escaping import encode_json
from hitless.server.api.messages import ApplyRequest, RollbackRequest


def _load_plan(path: Path, direction: Direction, options: dict[str, Any]) -> Plan:
    if given := sorted(select_given(options)):
        raise click.UsageError(f"a saved plan fixes its own options; remove {given}")
    try:
        plan = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Plan)
    except (ValueError, RecursionError) as error:
        raise click.ClickException(f"{path} is not a saved plan: {error}") from None
    if plan.direction != direction:
        raise click.UsageError(f"{path} has direction={plan.direction}, expected {direction}")
    return plan


async def _follow(client: OperatorClient, status: Status, detach: bool, wait: bool) -> None:
    if detach:
        print_lines([format_headline(status), f"Next: {status.next_command}"])
    else:
        await attach(client, status, wait_on_pause=wait)


@click.command("check")
@click.option("--to", "release", metavar="RELEASE", help="Without it, check only the fleet.")
@json_option
@pass_client
async def check_release(client: OperatorClient, release: str | None, as_json: bool) -> None:
    """Run the preflight only."""
    reply = await client.check(release)
    if as_json:
        print_json(reply)
    if reply.blockers:
        exit_blocked(reply.blockers)
    if not as_json:
        click.echo(f"The cloud is ready{f' for release {release}' if release else ''}.")


@click.command("stage")
@release_option
@pass_client
async def stage_release(client: OperatorClient, release: str) -> None:
    """Distribute and verify the bundle ahead of the window."""
    await client.stage(release)
    click.echo(f"Release {release} is staged.")


@click.command("plan")
@click.option("--to", "release", metavar="RELEASE")
@click.option("--rollback", is_flag=True, help="Plan the way back from the current upgrade.")
@limit_options
@upgrade_options
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), help="Save the plan.")
@click.option(
    "--export-scenario",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the live fleet as a scenario for `lab simulate`.",
)
@click.option("--details", is_flag=True, help="List every node.")
@json_option
@pass_client
async def show_plan(
    client: OperatorClient,
    release: str | None,
    rollback: bool,
    out: Path | None,
    export_scenario: Path | None,
    details: bool,
    as_json: bool,
    **options: Any,
) -> None:
    """Show steps, strategies, blockers and the forecast; change nothing."""
    if rollback == (release is not None):
        raise click.UsageError("pass either --to RELEASE or --rollback")
    if release is None:
        plan = await client.plan_rollback(
            RollbackRequest(await build_policy(client, options, "rollback"))
        )
    else:
        plan = await client.plan(
            ApplyRequest(release, await build_policy(client, options, "upgrade"))
        )
    if as_json:
        print_json(plan)
    else:
        print_lines(format_plan(plan, details=details))
    if out:
        out.write_bytes(msgspec.json.format(encode_json(plan)) + b"\n")
        command = "rollback" if rollback else "apply"
        click.echo(f"Saved. To run it: hitless {command} --plan {out}", err=True)
    if export_scenario:
        format_scenario = entry_points(group="hitless.plan_exporters")["scenario"].load()
        export_scenario.write_text(format_scenario(plan, await client.get_inventory()))
        click.echo(f"Exported. To rehearse it: hitless lab simulate {export_scenario}", err=True)
    if plan.blockers and not rollback:
        raise click.exceptions.Exit(EXIT_BLOCKED)


@click.command("apply")
@click.option("--to", "release", metavar="RELEASE")
@saved_plan_option
@limit_options
@upgrade_options
@note_options
@attach_options
@pass_client
async def apply_plan(
    client: OperatorClient,
    release: str | None,
    plan_path: Path | None,
    yes: bool,
    detach: bool,
    wait_on_pause: bool,
    ticket: str | None = None,
    comment: str | None = None,
    **options: Any,
) -> None:
    """Upgrade to ready_to_finalize, or with --finalize to the end."""
    if plan_path:
        plan = _load_plan(plan_path, "upgrade", {**options, "to": release})
        observed = await client.get_status()
    elif release is None:
        raise click.UsageError("pass --to RELEASE or --plan FILE")
    else:
        policy = await build_policy(client, options, "upgrade")
        observed = await client.get_status()
        plan = await client.plan(ApplyRequest(release, policy))
        print_lines([*format_plan(plan, details=False), ""])
        if plan.blockers:
            raise click.exceptions.Exit(EXIT_BLOCKED)
        confirm("Start this upgrade?", yes=yes)
    request = ApplyRequest(
        plan.target_release, plan.policy, plan.fingerprint, ticket or UNSET, comment or UNSET
    )
    await _follow(client, await client.apply(request, observed), detach, wait_on_pause)


@click.command("rollback")
@saved_plan_option
@limit_options
@note_options
@attach_options
@pass_client
async def roll_back(
    client: OperatorClient,
    plan_path: Path | None,
    yes: bool,
    detach: bool,
    wait_on_pause: bool,
    ticket: str | None = None,
    comment: str | None = None,
    **options: Any,
) -> None:
    """Return every layer to the previous release."""
    if plan_path:
        plan = _load_plan(plan_path, "rollback", options)
        request = RollbackRequest(plan.policy, plan.fingerprint)
    else:
        request = RollbackRequest(await build_policy(client, options, "rollback"))
    observed = await client.get_status()
    if not (plan_path or yes):
        print_lines([*format_plan(await client.plan_rollback(request), details=False), ""])
        confirm("Start this rollback?", yes=False)
    request = msgspec.structs.replace(request, ticket=ticket or UNSET, comment=comment or UNSET)
    await _follow(client, await client.roll_back(request, observed), detach, wait_on_pause)


@click.command("finalize")
@attach_options
@pass_client
async def finalize_upgrade(
    client: OperatorClient, yes: bool, detach: bool, wait_on_pause: bool
) -> None:
    """Contract the schema. This ends the ability to roll back."""
    status = await client.get_status()
    if status.can_roll_back and any(
        s.name == "hold" and s.state != "pending" for s in status.steps
    ):
        question = f"After this, release {status.source_release} cannot be restored."
        confirm(question, yes=yes, expected_answer=f"finalize {status.target_release}")
    elif status.state != "finalized" and (status.can_roll_back or status.direction != "upgrade"):
        raise click.ClickException(
            f"cannot finalize in the state {status.state}, expected ready_to_finalize"
        )
    await _follow(client, await client.finalize(status), detach, wait_on_pause)


@click.command("pause")
@click.option("--comment", default="", help="Shown in the status and the journal.")
@pass_client
async def pause_operation(client: OperatorClient, comment: str) -> None:
    """Start nothing new; steps in flight reach a safe state."""
    print_lines(format_status(await client.pause(comment)))


@click.command("resume")
@change_options
@pass_client
async def resume_operation(client: OperatorClient, **options: Any) -> None:
    """Go on after a pause. Only the default window of 8h starts again."""
    change, window_end = await build_change(client, options)
    print_lines(format_status(await client.resume(change, await client.get_status(), window_end)))


@click.command("set")
@change_options
@pass_client
async def change_limits(client: OperatorClient, **options: Any) -> None:
    """Change the limits or the window of the running operation."""
    if not select_given(options):
        raise click.UsageError("pass at least one limit to change")
    change, window_end = await build_change(client, options)
    observed = await client.get_status()
    print_lines(format_status(await client.change_policy(change, observed, window_end)))
