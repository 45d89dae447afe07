# Journal format 4 and the cloud's release 6

## Problem

The failure budget, schedules and copies ahead were written while journal format 3 and release 5 were open, and 0.3.0 was then
published without them. A comparison of the two trees' fingerprints showed what had changed in place:

| Format | Change | Now |
|---|---|---|
| Journal 3 | Record types, 12 policy fields and two blocker reasons | Format 4 |
| Release 5 | `HostState.ahead_migration_ids`, and two indexes | Release 6 |
| Process record 1 | It embeds a component, whose `switch` may be `command` | Unchanged for manifests 1 and 2. 0.3.0 cannot stage a manifest 3. |
| Static guests 1 | New fields | A version 2 |

A fingerprint cannot show behaviour that is tied to a version. A search for the cap found one more: a migration ends without its
unreachable host only if every compute agent asks for the outcome later, which 0.3.0's release 5 does not. That moved to cap 6 too.

## Decisions

- The limit during an upgrade of hitless follows from the source version, and no longer from the leader's own. A leader that was
  replaced by hand is newer than the version to which a rollback returns.
- The recovery was skipped under any limit below the current format. With format 4 that would have turned it off in every upgrade
  from 0.3.0, so it now asks for format 3, which has the headers.
- 0.2.1 remains a supported predecessor beside 0.3.0. Its documented path has to keep working, and the code for it was there.

## Cost

Copies ahead, and the end of a migration without its lost host, need one more upgrade of the cloud. The failure budget's and the
retries' records are not written while hitless itself is upgraded from 0.3.0.

## Tests

`tests/upgrade/test_released_cloud.py` runs both of its labs from each predecessor. `stored/aa2cc6d2` has what 0.3.0's own code
wrote, with a snapshot and headers. `test_released.py` pins release 5 and the product's other formats of 0.3.0.

The first lab from 0.3.0 failed only in the checker, which had no columns for release 6.
