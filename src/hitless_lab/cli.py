"""`hitless lab`."""

import asyncio
import os
import secrets
import sys
import time
from collections.abc import Callable
from importlib import resources
from pathlib import Path
from typing import Any, NoReturn

import click
import msgspec

from hitless.cli.options import report_errors
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.escaping import encode_json
from hitless_lab.clients import get_client_environment
from hitless_lab.description import LabError, load_description
from hitless_lab.faults.external import DeclaredFault, declare_fault
from hitless_lab.guest.build import build_guest
from hitless_lab.inventory import get_inventory
from hitless_lab.launcher import lifecycle
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.launcher.credentials import create_credentials, load_credentials, save_credentials
from hitless_lab.launcher.lifecycle import LaunchOptions
from hitless_lab.own_bundles import use_own_bundles
from hitless_lab.report import Report, format_report, load_report, write_report
from hitless_lab.scenario import Scenario, load_scenario

_DEFAULT_DIRECTORY = Path("/var/tmp/hitless-lab")
_FILE = click.Path(dir_okay=False, path_type=Path)
_DIRECTORY = click.Path(file_okay=False, resolve_path=True, path_type=Path)

_directory_option = click.option(
    "--directory",
    type=_DIRECTORY,
    default=_DEFAULT_DIRECTORY,
    envvar="HITLESS_LAB_DIRECTORY",
    show_default=True,
    help="The lab's state. Labs in different directories run side by side.",
)
_scenario_argument = click.argument("scenario_path", metavar="SCENARIO", type=_FILE)
_seed_option = click.option("--seed", type=int, help="Replaces the scenario's seed.")


def _add_machine_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in (
        click.option("--credentials", type=_FILE, help="A file from `hitless lab credentials`."),
        click.option(
            "--probe-machines",
            "probe_machine_count",
            type=click.IntRange(0),
            default=0,
            help="So many machines after the first run only the guests' probes.",
        ),
        click.option("--machine", type=int, default=0, help="This machine's index in --machines."),
        click.option(
            "--machines", default="", help="Spreads the lab over these comma-separated addresses."
        ),
    ):
        command = option(command)
    return command


def _add_bundle_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in (
        click.option("--release-key", type=_FILE, help="The public key that verifies --bundle."),
        click.option(
            "--bundle",
            "bundles",
            type=_FILE,
            multiple=True,
            help="Your own release to upgrade to. If it is repeated, the first is the start.",
        ),
    ):
        command = option(command)
    return command


def _apply_bundle_options(scenario: Scenario, arguments: dict[str, Any]) -> Scenario:
    """Removes those options from `arguments`."""
    bundles, release_key = arguments.pop("bundles"), arguments.pop("release_key")
    if bool(bundles) != bool(release_key):
        raise click.UsageError("--bundle and --release-key need each other")
    return use_own_bundles(scenario, bundles, release_key) if bundles else scenario


class _LabGroup(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        with report_errors(LabError, ConfigurationError):
            return super().invoke(ctx)


@click.group(cls=_LabGroup)
def lab() -> None:
    """Run a whole cloud in namespaces, with load, faults and a promise check."""


def _create_progress_printer() -> Callable[[str], None]:
    started_at = time.monotonic()
    return lambda message: print(
        f"{time.monotonic() - started_at:6.1f} s  {message}", file=sys.stderr
    )


def _read_scenario(path: Path, seed: int | None) -> Scenario:
    scenario = load_scenario(path)
    return scenario if seed is None else msgspec.structs.replace(scenario, seed=seed)


def _create_options(
    directory: Path, machines: str, machine: int, credentials: Path | None, **options: Any
) -> LaunchOptions:
    addresses, count = (
        lifecycle.resolve_machines(machines, machine),
        options.get("probe_machine_count"),
    )
    if count and count + 2 > len(addresses):
        raise click.UsageError(f"--probe-machines {count} needs at least {count + 2} --machines")
    if machines and credentials is None:
        raise click.UsageError("--machines needs --credentials, with the same file on each machine")
    return LaunchOptions(
        directory=directory,
        report_progress=_create_progress_printer(),
        machines=addresses,
        machine=machine,
        credentials=load_credentials(credentials) if credentials else None,
        **options,
    )


@lab.command("up")
@_scenario_argument
@_directory_option
@_seed_option
@click.option("--keep-on-failure", is_flag=True, help="Leave a lab that fails to start running.")
@click.option("--timeout", "timeout_s", type=float, help="Seconds to wait for each phase.")
@_add_bundle_options
@_add_machine_options
def start_lab(scenario_path: Path, seed: int | None, **arguments: Any) -> None:
    """Start the cloud of SCENARIO on its first release, and return when it is ready."""
    scenario = _apply_bundle_options(_read_scenario(scenario_path, seed), arguments)
    options = _create_options(**arguments, detach=True)

    async def launch_lab() -> None:
        async with lifecycle.open_lab(scenario, options):
            options.report_progress(
                f"Ready. Try: hitless lab exec --directory {options.directory} -- hitless status"
            )

    asyncio.run(launch_lab())
    _serve_evidence(options.directory)


def _serve_evidence(directory: Path) -> None:
    """On each machine but the first, for the `lab run` there."""
    if (description := load_description(directory)).machine:
        from hitless_lab.probes.evidence_server import start_evidence_server

        start_evidence_server(description)


@lab.command("resume")
@_directory_option
def resume_lab(directory: Path) -> None:
    """Boot this machine's nodes again from their disks, after the machine lost power."""
    asyncio.run(lifecycle.resume_lab(LaunchOptions(directory, detach=True)))
    _serve_evidence(directory)


@lab.command("declare-fault")
@_directory_option
@click.argument(
    "action", type=click.Choice(["power_loss", "partition_network", "sigstop", "sigkill"])
)
@click.argument("nodes", nargs=-1, required=True)
@click.option(
    "--duration", "duration_s", type=click.FloatRange(0, 86400), required=True, help="Seconds."
)
def report_fault(directory: Path, action: Any, nodes: tuple[str, ...], duration_s: float) -> None:
    """Tell a running `lab run` of a fault that you are about to make from outside."""
    _check_running(directory)
    declare_fault(load_description(directory), DeclaredFault(action, nodes, duration_s))


@lab.command("down")
@_directory_option
@click.option("--keep-files", is_flag=True, help="Keep the directory, with its logs.")
def stop_lab(directory: Path, keep_files: bool) -> None:
    """Stop the lab and remove its directory."""
    asyncio.run(lifecycle.stop_lab(directory))
    if not keep_files:
        lifecycle.remove_directory(directory)


def _check_running(directory: Path) -> None:
    if get_supervisor_pid(directory) is None:
        raise LabError(f"no lab runs in {directory}; start one with `hitless lab up`")


@lab.command("exec", context_settings={"allow_interspersed_args": False})
@_directory_option
@click.option("--node", help="Use this node's network namespace instead of the client's.")
@click.argument("command", nargs=-1, required=True)
def execute_command(directory: Path, node: str | None, command: tuple[str, ...]) -> None:
    """Run COMMAND as a client, with HITLESS_CONFIG, CLOUD_API_URL and CLOUD_API_TOKEN set."""
    _check_running(directory)
    description = load_description(directory)
    prefix = (description.get_node(node) if node else description.client).command_prefix
    os.execvpe(prefix[0], [*prefix, *command], get_client_environment(description))


@lab.command("inventory")
@_directory_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def print_inventory(directory: Path, as_json: bool) -> None:
    """List the lab's guests and components, from the process table."""
    _check_running(directory)
    inventory = get_inventory(load_description(directory))
    if as_json:
        sys.stdout.buffer.write(encode_json(inventory) + b"\n")
        return
    click.echo(f"{'NODE':<12}{'PID':>8}  PROCESS")
    for process in inventory.processes:
        release = f" (release {process.release})" if process.release else ""
        click.echo(f"{process.node:<12}{process.pid:>8}  {process.component}{release}")
    for guest in inventory.guests:
        click.echo(f"{guest.host:<12}{guest.pid:>8}  guest {guest.id} at {guest.address}")


_report_option = click.option("--report", "report_path", type=_FILE, help="Write the report here.")
_run_directory_option = click.option(
    "--directory",
    type=_DIRECTORY,
    help="Keeps the lab's logs and history. Default: a temporary one, kept unless the run passes.",
)


def _check_report_path(report_path: Path | None) -> None:
    if report_path and not os.access(report_path.absolute().parent, os.W_OK):
        raise LabError(f"cannot write the report: {report_path.parent} is not a writable directory")


def _finish_run(report: Report, report_path: Path | None) -> NoReturn:
    if report_path:
        write_report(report, report_path)
    click.echo(format_report(report))
    sys.exit(0 if report.result == "pass" else 1)


def _run_and_report(
    scenario: Scenario, report_path: Path | None, directory: Path | None, **arguments: Any
) -> NoReturn:
    # Imported here, so that `lab exec` starts quickly.
    from rich.console import Console
    from rich.live import Live

    from hitless_lab.display import render_progress
    from hitless_lab.run import run_scenario

    _check_report_path(report_path)
    temporary_directory = _DEFAULT_DIRECTORY.with_name(f"hitless-run-{secrets.token_hex(4)}")
    options = _create_options(directory or temporary_directory, **arguments)
    console = Console(stderr=True)
    with Live(console=console, transient=True, auto_refresh=False) as live:

        def show_status(*figures: Any) -> None:
            live.update(render_progress(*figures), refresh=True)

        try:
            display = show_status if console.is_terminal else None
            report = asyncio.run(run_scenario(scenario, options, display))
        except KeyboardInterrupt:
            lifecycle.remove_directory(temporary_directory)
            raise
    if report.result == "pass":
        lifecycle.remove_directory(temporary_directory)
    _finish_run(report, report_path)


@lab.command("run")
@_scenario_argument
@_report_option
@_run_directory_option
@_seed_option
@_add_bundle_options
@_add_machine_options
def run_lab(scenario_path: Path, seed: int | None, **arguments: Any) -> None:
    """Start SCENARIO, upgrade it under load and faults, check the promises, and stop it.

    Exits with 0 only if the result is "pass".
    """
    scenario = _apply_bundle_options(_read_scenario(scenario_path, seed), arguments)
    _run_and_report(scenario, **arguments)


@lab.command("demo")
@_report_option
@_run_directory_option
@_add_bundle_options
def run_demo(report_path: Path | None, directory: Path | None, **arguments: Any) -> None:
    """Upgrade a small cloud under load, and check that no guest noticed."""
    with resources.as_file(resources.files("hitless_lab") / "demo.toml") as path:
        scenario = _apply_bundle_options(load_scenario(path), arguments)
    _run_and_report(scenario, report_path, directory, machines="", machine=0, credentials=None)


@lab.command("simulate")
@_scenario_argument
@_report_option
@_seed_option
@click.option("--directory", expose_value=False, help="Ignored: a simulation has no state.")
def simulate_lab(scenario_path: Path, report_path: Path | None, seed: int | None) -> None:
    """Run SCENARIO with the production planner and executor on a virtual clock and fleet."""
    from hitless_lab.simulator.run import simulate_scenario

    _check_report_path(report_path)
    scenario = _read_scenario(scenario_path, seed)
    bar: Any = click.progressbar(
        length=scenario.fleet.host_count,
        label="Hosts",
        show_pos=True,
        item_show_func=lambda time_s: time_s and f"at {time_s / 3600:.2f} simulated hours",
        file=sys.stderr,
        hidden=not sys.stderr.isatty(),
    )
    with bar:
        report = simulate_scenario(
            scenario, report_progress=lambda time_s, count: bar.update(count - bar.pos, time_s)
        )
    _finish_run(report, report_path)


@lab.command("time-table")
@click.argument("report_path", metavar="REPORT", type=_FILE)
def print_time_table(report_path: Path) -> None:
    """Show where the time went in the run that wrote REPORT."""
    from hitless_lab.time_table import format_time_table

    try:
        click.echo(format_time_table(load_report(report_path)))
    except (OSError, msgspec.DecodeError) as error:
        raise LabError(f"{report_path} is no readable report: {error}") from None


@lab.command("build-guest")
@click.argument("output_directory", metavar="DIRECTORY", type=_DIRECTORY)
def build_guest_program(output_directory: Path) -> None:
    """Compile the lab's guest program, for the hosts of a cloud outside the lab."""
    click.echo(build_guest(output_directory))


@lab.command("credentials")
@click.argument("output_path", metavar="FILE", type=_FILE)
def write_credentials(output_path: Path) -> None:
    """Write new keys and tokens to FILE, for a lab that spans several machines."""
    save_credentials(create_credentials(), output_path)
