# Typed reports, the control tables, and why revisions stay one number

## Problem

0.2.1 could change no format, so its fixes put seven kinds of report into `MigrationReport.migration_id`, with JSON in `detail`, and
seven tables were created by whichever service started first. A review listed both as the cause of most special cases.

## Reports

`ReportGuests` now has `events`, `unlisted_guests`, `volume_usage` and `unlisted_copy`. Only `releases/v1/messages.py` knows the reserved
IDs, and a test pins them to the strings of the released code. Release 5 needs that conversion for as long as the cap is 4.

| Option | Why not |
|---|---|
| A request type for each kind | A request's class name is its method, so the codec would have to rename methods and split one request into several |
| A field on `GuestReport` | The hypervisor's listing has that type too, and never needs the field |

A released conductor reads one kind for each request and ignores the rest, so the old format raises on a mix, and the agent still sends them apart.
Release 6 can merge the three loops of the compute agent into one inventory.

## Tables

`expand_control_tables.sql` has all seven, and no service runs DDL. It is an unusual step in two ways: the tables may exist, and it has no undo,
because release 4 as 0.2.1 built it uses them. For the same reason `release schema` includes it for every release. The one row of
`database_history` is still inserted by the first service, since it names the server that runs the database and not the one that printed the SQL.

With 0.2.0's agents unsupported, every reachable host reports after lost commits. That removed the 15 s timeout and its four queries, and closed
three expected failures. With `unverified_exits` in every schema, the claim's SQL can read it, which closed a fourth.

## Not built: revisions as (history ID, counter)

A rebase sets every revision to the clock in microseconds plus 2^32, so a revision already is a history's base plus a counter. The agent infers
a new history from a jump of 2^16. A typed ID would replace only that inference:

- Tenants see `revision` and `rules_revision` as single increasing numbers, so the rebase itself stays.
- A host's own higher revision rebases only that host, since a host is trusted only with its own guests. The ID would therefore be a column of `node_state`,
  read by the conductor's most frequent statement in one variant for each schema, and set by a trigger for conductors of release 4.
- While the cap is 4 the agent needs the inference anyway.

The holds of volumes and exits would stay too: they cover the time until every host has reported, whatever asks for the report. So the change would
add code now. It pays once release 4 is no longer built.
