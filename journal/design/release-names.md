# Release names and format versions

## Problem

`int(release)` stood in for the format version in the registry, the schema steps, the handoff and the
flow prefix. Release 2's code named `2.1` passed `check` and its conductor exited. Named `3`, which was
the manual's recipe for a kernel, it registered as format 3, the cap rose, and every request got 500.
`2.0.1` failed in expand, and its rollback failed on the same line.

Constraints: the `Registration` message, the `members` and `version_state` tables and the code in
existing bundles are frozen, and that code must be both predecessor and rollback target.

## Decisions

**A process takes its format version from its code**, as the newest version of its codec. The
manifest's `cloud_format_version` is for those who cannot import the code: the planner, the schema
runner and the node agent. `check` compares the two.

**The name travels in the incarnation**, `NODE:RANDOM:RELEASE`. Options:

| Option | Why not |
|---|---|
| A field in `Registration` | Conductors of releases 1 to 3 decode it strictly |
| Join the registry with each node agent's status | An unreachable member would have no name, and unreachable members count |
| A table that the driver fills at each switch | It records the planned release, not the running one |

The node agent creates the incarnation, so this also names processes from old bundles. One without a
name comes from an old node agent, which runs only bundles that are named after their format.

**The names of the cap, floor and contracted release are in `release_names`**, a table that the driver
creates. Each row has the format version that it was written for, so an old server that moves
`version_state` alone leaves no wrong name. The journal was the alternative, but it can be restored
from a backup, and the cloud must decide what has committed.

**Registration is decided by format, activation by name.** Refusing a `2` process in a `2.0.1` cloud
would need a change to the frozen `register_member`, and would silence a compatible process.

**The node agent tells a handoff's predecessor the successor's format**, in the field that had its
name. An old hypervisor calls `int()` on it, so no other choice lets `2` hand off to `2.0.1`.

**Old code cannot be renamed.** It parses its name whatever the manifest says. `check` recognizes it by
a module that it lacks.

## Wrong guesses

- Keying schema progress by the version in the components' commands looked more truthful than the
  manifest. But 0.1.0 recorded it under the name, and such a rollback must find its rows.
- Undo used to reset a step's progress row. The contract waits for every unfinished row, so a corrected
  release without the failed step could never finalize. Undo now deletes it.
- No lab had started from release 2: its seeded rows were never converted. The initial schema now
  replays the backfill too.
