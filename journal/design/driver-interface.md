# The driver's interface to the cloud's database

## Problem

The built-in driver runs in `hitless server`, which no release replaces, and its SQL named the columns of
`guests`, `node_state` and `migrations`. A contract that dropped one would have broken cordons and drains just
after rollback had ended. Releases 1 to 4 change only `servers`, so no test could notice.

## Options

| Option | Outcome |
|---|---|
| An RPC to the conductors | Rejected. A failing release could then block its own rollback, and the conductors of released bundles lack the calls |
| SQL functions for each operation | Not built. The migration state machine and the placement rules would exist in Python and in PL/pgSQL, and the frozen schemas would need the server to install them |
| Statements that the bundle carries | Not built. A drain between upgrades has no bundle, and the statements must change in the contract's transaction, so they would be rows that each operation reads first |
| **Views in a versioned PostgreSQL schema, first in the driver's search path** | Kept. A missing schema in a search path is ignored, so the frozen schemas are version 1 as they are. No statement changed, and a cordon still takes one round trip |

## Details

- **The interface is verified, not declared.** A number in the manifest could be wrong. Each step reads the catalog
  before its commit, in one statement, and a violation undoes the step.
- **Functions inherit the search path.** A trigger that the driver fires would read the view where its author meant the
  table. The verification therefore refuses a function that names a hidden table and has no `SET search_path`.
- **The path is set after connecting**, not in the startup message. That keeps a role's own `search_path`, and lets
  `SET LOCAL search_path TO DEFAULT` return to the tables for a release's SQL. It costs one round trip for each new
  connection, and one for each schema transaction.
- **Not covered:** the meaning of values (the phases of a migration, the order of locks, the two notification
  channels), and the registry's tables other than `nodes`.

`tests/control/test_interface.py` runs the driver on views that have only the listed columns.
`tests/lab/test_renamed_columns.py` upgrades a running cloud to a release that replaces one column in each of the
three tables, rolls back, finalizes and drains a host.
