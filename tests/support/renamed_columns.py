"""A release for tests: release 4, with a column of each table of the drain planner replaced."""

import io
import re
import zipfile

import msgspec

from hitless.protocol.bundle import MANIFEST_PATH, pack_archive
from hitless_cloud.driver import interface
from hitless_cloud.releases.build import CODE_ARCHIVE, collect_bundle_files, list_schema_steps

# By table: the old column, the new column and its type.
RENAMES = {
    "guests": ("spare_applied_rules_revision", "peer_rules_revision", "bigint"),
    "node_state": ("drain_route_revision", "drained_at_revision", "bigint"),
    "migrations": ("source_finished", "is_source_clean", "boolean"),
}
_DEFAULTS = {"guests": "0", "node_state": "NULL", "migrations": "false"}
_EXPAND_SQL = """
ALTER TABLE {table} ADD {new} {type} DEFAULT {default};
UPDATE {table} SET {new} = {old};
CREATE FUNCTION copy_{new}() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.{new} IS DISTINCT FROM OLD.{new} THEN NEW.{old} = NEW.{new};
    ELSE NEW.{new} = NEW.{old};
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER copy_{new} BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION copy_{new}();
CREATE SCHEMA IF NOT EXISTS driver_v1;
CREATE VIEW driver_v1.{table} AS SELECT {columns} FROM {table};"""
PIN_FUNCTIONS_SQL = """
ALTER FUNCTION set_cordon SET search_path FROM CURRENT;
ALTER FUNCTION advance_revisions SET search_path FROM CURRENT;
ALTER FUNCTION record_node_change SET search_path FROM CURRENT;
ALTER FUNCTION register_member SET search_path FROM CURRENT;
ALTER FUNCTION allocate_address_offset SET search_path FROM CURRENT"""
_UNDO_SQL = """
DROP VIEW driver_v1.{table}; DROP FUNCTION copy_{new} CASCADE; ALTER TABLE {table} DROP {new}"""
_CONTRACT_SQL = "DROP FUNCTION copy_{new} CASCADE; ALTER TABLE {table} DROP {old}"
_SET_CORDON_SQL = """
DO $$BEGIN
    EXECUTE replace(pg_get_functiondef('set_cordon'::regproc), '{}', '{}');
END$$""".format(*RENAMES["node_state"])


def list_interface_columns(table):
    return [name for relation, name, *_ in interface.list_columns() if relation == table]


def rename_columns(text):
    for old, new, _ in RENAMES.values():
        text = re.sub(rf"\b{old}\b", new, text)
    return text


def format_schema_files():
    files = {"schema/contract_set_cordon.sql": _SET_CORDON_SQL}
    for table, (old, new, type_name) in RENAMES.items():
        columns = ", ".join(list_interface_columns(table)).replace(old, f"{new} AS {old}")
        values = {"table": table, "old": old, "new": new, "type": type_name, "columns": columns}
        expansion = _EXPAND_SQL.format(**values, default=_DEFAULTS[table])
        files[f"schema/expand_{table}.sql"] = expansion + PIN_FUNCTIONS_SQL
        files[f"schema/expand_{table}_undo.sql"] = _UNDO_SQL.format(**values)
        files[f"schema/contract_{table}.sql"] = _CONTRACT_SQL.format(**values)
    return {path: sql.encode() for path, sql in files.items()}


def collect_renaming_release():
    """Return the bundle's files. Its services name only the new columns."""
    files = collect_bundle_files(4) | format_schema_files()
    archive = zipfile.ZipFile(io.BytesIO(files[CODE_ARCHIVE]))
    code = {name: archive.read(name) for name in archive.namelist()}
    for name, source in list(code.items()):
        if name.endswith(".py") and (renamed := rename_columns(source.decode()).encode()) != source:
            code[name] = renamed
            del code[f"{name}c"]
    manifest = msgspec.toml.decode(files[MANIFEST_PATH])
    manifest["schema_steps"] = list_schema_steps(files)
    files[CODE_ARCHIVE] = pack_archive(code, zipfile.ZIP_STORED)
    return files | {MANIFEST_PATH: msgspec.toml.encode(manifest)}
