"""`hitless release`."""

from collections.abc import Iterator
from pathlib import Path

import click

from hitless.cli.client import OperatorClient
from hitless.cli.formatting import format_names, format_table
from hitless.cli.groups import LazyGroup
from hitless.cli.options import json_option, report_errors
from hitless.cli.session import pass_client, print_json, print_lines
from hitless.linux.files import write_file
from hitless.protocol.bundle import MAX_BUNDLE_BYTES, extract_bundle, load_bundle, pack_bundle

INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)
key_option = click.option(
    "--key", type=INPUT_FILE, required=True, help="The Ed25519 private key, as PEM."
)


@click.group(cls=LazyGroup, entry_point_group="hitless.commands.release")
def release() -> None:
    """Build, upload and list signed bundles."""


def _list_files(directory: Path, ancestors: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Follow symbolic links. Raises ValueError for an entry that a bundle would lack."""
    if (resolved := directory.resolve()) in ancestors:
        raise ValueError(f"{directory} is a link to {resolved}, which contains it")
    for path in directory.iterdir():
        if path.is_dir():
            yield from _list_files(path, (*ancestors, resolved))
        elif path.is_file():
            yield path
        else:
            raise ValueError(f"{path} is neither a file nor a directory, nor a link to one")


@release.command("pack")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@key_option
@click.option("--output", type=OUTPUT_FILE, required=True)
def pack_directory(directory: Path, key: Path, output: Path) -> None:
    """Pack and sign a directory that has a manifest.toml."""
    with report_errors(ValueError, TypeError):
        # Neither the signing key nor an earlier bundle may end up in the bundle.
        excluded = {key.resolve(), output.resolve()}
        files = {
            path.relative_to(directory).as_posix(): path.read_bytes()
            for path in _list_files(directory)
            if path.resolve() not in excluded
        }
        write_file(output.absolute(), pack_bundle(files, key.read_bytes()), mode=0o644)
    click.echo(output)


@release.command("unpack")
@click.argument("bundle_path", metavar="BUNDLE", type=INPUT_FILE)
@click.argument("directory", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.option(
    "--release-key", type=INPUT_FILE, required=True, help="The Ed25519 public key, as PEM."
)
def unpack_bundle(bundle_path: Path, directory: Path, release_key: Path) -> None:
    """Verify BUNDLE, and write its files into DIRECTORY, which must be missing or empty."""
    with report_errors(ValueError):
        if directory.exists() and any(directory.iterdir()):
            raise click.ClickException(f"{directory} is not empty")
        if directory == Path.cwd():
            raise click.ClickException(f"{directory} is the working directory; name a new one")
        bundle = load_bundle(bundle_path, release_key)
        extract_bundle(bundle, directory)
    print_lines([f"Unpacked release {bundle.manifest.release} into {directory}."])


@release.command("upload")
@click.argument("bundle_path", metavar="BUNDLE", type=INPUT_FILE)
@click.option("--replace", is_flag=True, help="Replace another upload of the same release.")
@json_option
@pass_client
async def upload_bundle(
    client: OperatorClient, bundle_path: Path, replace: bool, as_json: bool
) -> None:
    """Give BUNDLE to every server, through the journal's database."""
    with open(bundle_path, "rb") as file:
        content = file.read(MAX_BUNDLE_BYTES + 1)
    if len(content) > MAX_BUNDLE_BYTES:
        raise click.ClickException(f"{bundle_path} exceeds {MAX_BUNDLE_BYTES} bytes")
    status = await client.upload_release(content, replace=replace)
    if as_json:
        print_json(status)
    else:
        print_lines([f"Uploaded release {status.release}, with digest {status.digest[:12]}."])


@release.command("remove")
@click.argument("name", metavar="RELEASE")
@pass_client
async def remove_upload(client: OperatorClient, name: str) -> None:
    """Delete the upload of RELEASE. An upgrade keeps its own copy."""
    reply = await client.remove_upload(name)
    print_lines([f"Removed release {name}." if reply.was_uploaded else f"{name} is not uploaded."])


@release.command("list")
@json_option
@pass_client
async def list_releases(client: OperatorClient, as_json: bool) -> None:
    """Show the bundles that the leader has, and its unusable files."""
    releases = await client.list_releases()
    if as_json:
        print_json(releases)
        return
    rows = [
        (
            item.release or "?",
            ",".join(item.upgrades_from),
            format_names(item.reboot_nodes),
            item.digest[:12],
            item.file or ("(upload)" if item.is_uploaded else "(journal)"),
        )
        for item in releases
    ]
    print_lines(format_table(("RELEASE", "UPGRADES FROM", "REBOOTS", "DIGEST", "FILE"), rows))
    print_lines(f"Unusable: {item.error}" for item in releases if item.error)
