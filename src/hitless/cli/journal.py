"""`hitless journal`. It uses the database directly, so it also works when no server can start."""

import asyncio
import contextlib
import datetime
from collections.abc import AsyncIterator
from pathlib import Path

import asyncpg
import click

from hitless.cli.options import config_option, get_config_path, report_errors, yes_option
from hitless.cli.release import INPUT_FILE, OUTPUT_FILE
from hitless.cli.session import confirm, print_lines
from hitless.database.client import Database
from hitless.orchestrator.model.state import JournalError
from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless.server.config import OperatorConfig, ServerConfig
from hitless.server.storage import backup as backups
from hitless.server.storage.backup import Backup, BackupError
from hitless.server.storage.store import JournalStore

_ERRORS = (BackupError, ConfigurationError, JournalError, asyncpg.PostgresError)


def _load_server_config() -> ServerConfig:
    path = get_config_path()
    if (config := load_toml(path, OperatorConfig).server) is None:
        raise ConfigurationError(f"{path} has no [server] table; pass a server's configuration")
    return config


@contextlib.asynccontextmanager
async def _open_database() -> AsyncIterator[Database]:
    database = Database(_load_server_config().journal)
    try:
        await JournalStore(database).create_tables()
        yield database
    finally:
        await database.close()


async def _fetch_journal() -> Backup:
    async with _open_database() as database:
        return await backups.fetch_backup(database)


def _describe_backup(backup: Backup) -> str:
    time = datetime.datetime.fromtimestamp(backup.time, datetime.UTC)
    bundle_count = len({digest for _, digest, _ in (*backup.bundles, *backup.uploads)})
    return f"{len(backup.entries)} entries and {bundle_count} bundles of {time:%Y-%m-%d %X} UTC"


@click.group()
def journal() -> None:
    """Back up and restore the step journal, with a server's configuration."""


@journal.command("backup")
@click.argument("path", metavar="FILE", type=OUTPUT_FILE)
@click.option("--overwrite", is_flag=True, help="Replace FILE if it exists.")
@config_option
def back_up_journal(path: Path, overwrite: bool) -> None:
    """Write the journal, its bundles and the driver's state to FILE.

    The servers may be running."""
    if path.exists() and not overwrite:
        raise click.ClickException(f"{path} exists; pass --overwrite to replace it")
    with report_errors(*_ERRORS):
        backup = asyncio.run(_fetch_journal())
        backup.verify_entries()
        backups.write_backup(path, backup)
    print_lines([f"Wrote {_describe_backup(backup)} to {path}."])


@journal.command("verify")
@click.argument("path", metavar="FILE", type=INPUT_FILE)
def verify_backup(path: Path) -> None:
    """Check that this version of hitless can restore FILE. It needs no configuration."""
    with report_errors(BackupError):
        print_lines([f"{path} has {_describe_backup(backups.read_backup(path))}."])


@journal.command("restore")
@click.argument("path", metavar="FILE", type=INPUT_FILE)
@yes_option
@config_option
def restore_journal(path: Path, yes: bool) -> None:
    """Replace the journal by the backup FILE. Stop every server first."""

    async def replace_journal(backup: Backup) -> None:
        async with _open_database() as database:
            lease = await backups.wait_for_idle_lease(store := JournalStore(database))
            current = await backups.fetch_backup(database)
            documents = backup.select_documents(
                current,
                _load_server_config().driver,
                is_restore_pending=await store.is_restore_pending(),
            )
            missing_count = backup.count_missing_entries(current)
            if missing_count or (current.documents and set(documents) - set(current.documents)):
                time = datetime.datetime.fromtimestamp(current.time, datetime.UTC)
                copy_path = path.with_name(f"{path.name}.replaced-{time:%Y%m%dT%H%M%SZ}")
                backups.write_backup(copy_path, current)
                lost = (
                    f"{missing_count} entries" if missing_count else "changes of the driver's state"
                )
                print_lines([f"The backup lacks {lost}; {copy_path} has them."])
            replaced = backup.build_replaced_header(current)
            await backups.restore_backup(database, backup, lease, documents, replaced)

    with report_errors(*_ERRORS):
        backup = backups.read_backup(path)
        confirm(f"Replace the journal by {_describe_backup(backup)}?", yes=yes)
        asyncio.run(replace_journal(backup))
    print_lines([f"Restored {_describe_backup(backup)}. Start the servers; see `hitless status`."])
