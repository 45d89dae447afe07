"""`hitless certificate`: a small authority in a directory, kept off the cloud's nodes."""

import datetime
import hashlib
import secrets
from pathlib import Path

import click
import msgspec

from hitless.cli.options import json_option, report_errors
from hitless.linux.files import write_file
from hitless.node import certificates
from hitless.node.certificates import CertificateSummary, Credential
from hitless.protocol.configuration import Name
from hitless.protocol.escaping import encode_json

_NODE_STEM = "node"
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


def _issue(directory: Path, name: str, role: str, addresses: list[str], days: int) -> Path:
    authority = Credential(
        (directory / "authority.crt").read_bytes(), (directory / "authority.key").read_bytes()
    )
    credential = certificates.issue_certificate(authority, name, role, addresses, days)
    output_directory = directory / "issued" / name
    certificates.write_credential(output_directory, _NODE_STEM, credential, authority.certificate)
    write_file(
        output_directory / "release.pub", (directory / "release.pub").read_bytes(), mode=0o644
    )
    return output_directory


def _list_issued(directory: Path) -> list[CertificateSummary]:
    (directory / "authority.crt").stat()
    paths = sorted(directory.glob(f"issued/*/{_NODE_STEM}.crt"))
    return [certificates.summarize_certificate(path.read_bytes()) for path in paths]


@click.group()
def certificate() -> None:
    """Issue and renew certificates, release keys and tokens."""


@certificate.command("init")
@_directory_option
def create_authority(directory: Path) -> None:
    """Create the certificate authority and the key pair that signs releases."""
    with report_errors(ValueError):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise click.ClickException(f"{directory} is not empty; its keys would be overwritten")
        authority, keys = certificates.create_authority(), certificates.create_release_keys()
        write_file(directory / "authority.key", authority.key)
        write_file(directory / "authority.crt", authority.certificate, mode=0o644)
        write_file(directory / "release.key", keys.private)
        write_file(directory / "release.pub", keys.public, mode=0o644)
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
    with report_errors(ValueError):
        if any(item.name == name and item.role != role for item in _list_issued(directory)):
            raise click.ClickException(f"{name} already has a certificate with another role")
        click.echo(f"Copy {_issue(directory, name, role, list(addresses), days)}/* to {name}.")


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
    with report_errors(ValueError):
        expiring = [item for item in _list_issued(directory) if item.expires_at <= limit]
        for name, role, addresses, _ in expiring:
            click.echo(f"Copy {_issue(directory, name, role, addresses, days)}/* to {name}.")
    click.echo(f"Renewed {len(expiring)} certificates.")


@certificate.command("list")
@json_option
@_directory_option
def list_certificates(as_json: bool, directory: Path) -> None:
    """Show each certificate's identity and expiry date."""
    with report_errors(ValueError):
        summaries = _list_issued(directory)
    if as_json:
        click.echo(encode_json([summary._asdict() for summary in summaries]))
        return
    for name, role, addresses, expires_at in summaries:
        click.echo(f"{name:24} {role:14} expires {expires_at:%Y-%m-%d}  {' '.join(addresses)}")


@certificate.command("token")
@click.argument("path", type=click.Path(dir_okay=False, path_type=Path))
def create_token(path: Path) -> None:
    """Write a new token to PATH, and print its token_sha256 for the server's configuration."""
    if path.exists():
        raise click.ClickException(f"{path} exists; its token would be overwritten")
    token = secrets.token_urlsafe(32).encode()
    with report_errors(ValueError):
        write_file(path, token + b"\n")
    click.echo(hashlib.sha256(token).hexdigest())
