"""`hitless certificate`: a small authority in a directory, kept off the cloud's nodes."""

import datetime
from pathlib import Path

import click
import msgspec

from hitless.cli.options import json_option, report_errors
from hitless.node.certificates.authority import Authority, create_token, hash_token
from hitless.protocol.configuration import Name
from hitless.protocol.escaping import encode_json

_directory_option = click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="authority",
    show_default=True,
    help="The authority's directory.",
)
_days_option = click.option("--days", type=click.IntRange(1, 3650), default=365, show_default=True)


def _check_name(_context: click.Context, _parameter: click.Parameter, value: str) -> str:
    try:
        return str(msgspec.convert(value, Name))
    except msgspec.ValidationError:
        raise click.BadParameter(f"{value!r} is not 1 to 63 letters, digits, _ . or -") from None


@click.group()
def certificate() -> None:
    """Issue and renew certificates, release keys and tokens."""


@certificate.command("init")
@_directory_option
def create_authority(directory: Path) -> None:
    """Create the certificate authority and the key pair that signs releases."""
    with report_errors(ValueError):
        Authority(directory).create_keys()
    click.echo(f"Created the authority and the release key in {directory}.")


@certificate.command("issue")
@click.argument("name", callback=_check_name)
@click.option(
    "--role", required=True, callback=_check_name, help='The node\'s role, or "orchestrator".'
)
@click.option("--address", "addresses", multiple=True, help="An IP address that clients use.")
@_days_option
@_directory_option
def issue_certificate(
    name: str, role: str, addresses: tuple[str, ...], days: int, directory: Path
) -> None:
    """Issue a certificate for the node or server NAME."""
    authority = Authority(directory)
    with report_errors(ValueError):
        if any(item.name == name and item.role != role for item in authority.list_issued()):
            raise click.ClickException(f"{name} already has a certificate with another role")
        click.echo(f"Copy {authority.issue_certificate(name, role, addresses, days)}/* to {name}.")


@certificate.command("renew")
@click.option(
    "--within-days",
    type=click.IntRange(0, 3650),
    default=60,
    show_default=True,
    help="Renew what expires within this many days.",
)
@_days_option
@_directory_option
def renew_certificates(within_days: int, days: int, directory: Path) -> None:
    """Replace the certificates that expire soon, with new keys and the same identities."""
    limit = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=within_days)
    authority = Authority(directory)
    with report_errors(ValueError):
        expiring = [item for item in authority.list_issued() if item.expires_at <= limit]
        for name, role, addresses, _ in expiring:
            output_directory = authority.issue_certificate(name, role, addresses, days)
            click.echo(f"Copy {output_directory}/* to {name}.")
    click.echo(f"Renewed {len(expiring)} certificates.")


@certificate.command("list")
@json_option
@_directory_option
def list_certificates(as_json: bool, directory: Path) -> None:
    """Show each certificate's identity and expiry date."""
    with report_errors(ValueError):
        summaries = Authority(directory).list_issued()
    if as_json:
        click.echo(encode_json([summary._asdict() for summary in summaries]))
        return
    for name, role, addresses, expires_at in summaries:
        click.echo(f"{name:24} {role:14} expires {expires_at:%Y-%m-%d}  {' '.join(addresses)}")


@certificate.command("token")
@click.argument("path", type=click.Path(dir_okay=False, path_type=Path))
def write_token(path: Path) -> None:
    """Write a new token to PATH, and print its token_sha256 for the server's configuration."""
    if path.exists():
        raise click.ClickException(f"{path} exists; its token would be overwritten")
    with report_errors(ValueError):
        click.echo(hash_token(create_token(path)))
