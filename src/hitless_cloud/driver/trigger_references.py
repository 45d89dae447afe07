"""Finds the triggers that a schema step would break.

PostgreSQL records no dependency of a function's body on a column. It drops the column, and every
write that reaches the function fails from then on: through a trigger, a constraint, an index or
the like, and through any number of other functions and views.
"""

import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from hitless.database.client import Connection
from hitless_cloud.compat.schema import SchemaStepError

_COLUMNS_SQL = """
SELECT relname::text, attname::text FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND attnum > 0 AND NOT attisdropped"""
# What a write evaluates: its description, its table, its text and a trigger's arguments.
_WRITE_HOOKS_SQL = """
SELECT format('%s on %s', description, relname), relname::text, definition, arguments FROM (
    SELECT 'trigger ' || tgname, tgrelid, pg_get_triggerdef(oid),
        replace(encode(tgargs, 'escape'), '\\000', ' ') FROM pg_trigger
    WHERE NOT tgisinternal AND tgenabled <> 'D'
    UNION ALL SELECT 'constraint ' || conname, conrelid, pg_get_constraintdef(oid), ''
    FROM pg_constraint WHERE contype = 'c'
    UNION ALL SELECT 'index ' || indexrelid::regclass, indrelid,
        concat_ws(' ', pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid)), ''
    FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
    UNION ALL SELECT 'rule ' || rulename, ev_class, pg_get_ruledef(oid), '' FROM pg_rewrite
    WHERE ev_type <> '1'
    UNION ALL SELECT 'default of a column', adrelid, pg_get_expr(adbin, adrelid), '' FROM pg_attrdef
    UNION ALL SELECT 'policy ' || polname, polrelid,
        concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), ''
    FROM pg_policy
) hooks (description, table_oid, definition, arguments) JOIN pg_class ON oid = table_oid
WHERE relnamespace <> 'pg_catalog'::regnamespace ORDER BY 1"""
# What such a text can name: its kind, its name and its own text.
_ROUTINES_SQL = """
SELECT kind, name::text, source FROM (
    SELECT 'function', proname, pronamespace, concat_ws(
        ' ', oidvectortypes(proargtypes), prosrc, pg_get_function_sqlbody(oid)) FROM pg_proc
    UNION ALL SELECT 'view', relname, relnamespace, pg_get_viewdef(oid) FROM pg_class
    WHERE relkind = 'v'
) routines (kind, name, namespace, source)
WHERE namespace NOT IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)"""

_Identifiers = dict[str, set[str]]  # By the description of the text that has them.
# An INSERT without a column list, of a trigger's whole row. `to_jsonb(NEW.*)` is one value.
_ROW_COPY = re.compile(
    r'\binsert\s+into\s+(?:[\w"]+\.)?"?(\w+)"?\s+'
    r"(?:select\s|values\s*\()(?:[^;]*?,)?\s*(?:\((?:new|old)\)|new|old)\.\*"
)


@asynccontextmanager
async def verify_triggers(connection: Connection) -> AsyncIterator[None]:
    """Raise SchemaStepError if a write would reach a column that the block has removed."""
    previous_columns = await _list_columns(connection)
    yield
    removed_columns = sorted(previous_columns - await _list_columns(connection))
    if not removed_columns:
        return
    routines: dict[str, _Identifiers] = {}  # By name, as `_split_identifiers` returns it.
    for kind, name, source in await connection.fetch(_ROUTINES_SQL):
        overloads = routines.setdefault(name.lower() + "(" * (kind == "function"), {})
        overloads.setdefault(f"{kind} {name}", set()).update(_split_identifiers(source))
    for hook, hook_table, definition, arguments in await connection.fetch(_WRITE_HOOKS_SQL):
        reached = _find_reached_texts(_split_identifiers(definition), routines)
        # PostgreSQL itself tracks the columns that a definition or a view names.
        reached = {text: names for text, names in reached.items() if not text.startswith("view ")}
        reached["an argument"] = _split_identifiers(arguments)
        tables = {hook_table}.union(*reached.values())
        for text, identifiers in reached.items():
            for target in sorted(name[:-1] for name in identifiers if name.endswith("*")):
                _verify_row_copy(f"{text} of {hook}", hook_table, target, removed_columns)
            for table, column in removed_columns:
                if column in identifiers and table in tables:
                    raise SchemaStepError(
                        f"{text} of {hook} names column {column} of table {table}, which this"
                        f" step removes; change it, or drop the {hook.partition(' ')[0]}"
                    )


def _verify_row_copy(
    description: str, source: str, target: str, removed_columns: list[tuple[str, str]]
) -> None:
    """The values are assigned by position, so both tables must lose the same columns."""
    lost = ({column for table, column in removed_columns if table == t} for t in (source, target))
    if columns := sorted(set.symmetric_difference(*lost)):
        raise SchemaStepError(
            f"{description} copies the rows of {source} into {target} by position, and this step"
            f" removes the columns {columns} from only one of them; name the columns in its INSERT"
        )


def _split_identifiers(text: str) -> set[str]:
    """Return the words outside comments, also in strings.

    A called name is also there with "(", and the target of a `_ROW_COPY` with "*".
    """
    code = re.sub(r"('[^']*')|--[^\n]*|/\*.*?\*/", r"\1 ", text.lower(), flags=re.DOTALL)
    calls = re.findall(r'(\w+)"?\s*\(', code)
    targets = (f"{name}*" for name in _ROW_COPY.findall(code))
    return {*re.findall(r"\w+", code), *(f"{name}(" for name in calls), *targets}


def _find_reached_texts(identifiers: set[str], routines: dict[str, _Identifiers]) -> _Identifiers:
    """Return the functions and views that a text with `identifiers` leads to."""
    reached: _Identifiers = {}
    unvisited = sorted(identifiers)
    while unvisited:
        for description, names in routines.get(unvisited.pop(), {}).items():
            if description not in reached:
                reached[description] = names
                unvisited += sorted(names)
    return reached


async def _list_columns(connection: Connection) -> set[tuple[str, str]]:
    return {(table, column) for table, column in await connection.fetch(_COLUMNS_SQL)}
