# The bugs of 0.3.0, and those found since

All were found by model-run tests of the unchanged programs. "Fixed" means that the find's script passes, or an adapted copy that
another model has compared with it, and that a test covers it. Each open bug has its file in `bugs/`, unless a row says otherwise.

## Found in 0.3.0

| Area | Fixed | Open |
|---|---|---|
| `migration` | 01 to 06 | |
| `outside` | 01 to 03, 08 | |
| `libvirt` | 01 to 13; 07 except for local disks | |
| `public` | 01, 02, 04, 05, 08, 16 | 07 |
| `clients` | 01 to 08, 10, 11, 20 | 09, 12 to 19 |
| `core` | 02 to 04, 10 to 12 | 01, 05 to 09, 13, 14 |
| `recovery` | 01 to 19 | |
| `history` | 01, 02, 04, 05 | 03 loses nothing now, but fails one assertion: five or six requests in the newer format are refused before the recovery begins |
| `followup` | 01 to 06 | |
| `stress` | 02, 06 | 01, 03 to 05, 07 |
| `routes` | 01 to 04 | |
| `nova` | 06, by reading only | 01 to 05, shown on the mock |
| `dashboard` | 7, without a browser test | The other eight were not checked again, and have no test or file |

| Known bug | Now |
|---|---|
| K19, K71 to K73, K75 | Fixed. K75's `invalid` verdict for a paused run stays, since such a run does not pass. |
| K3, K4, K5, K16, K23, K28, K76 | Fixed in part |
| K10, K26 | Tried, and open |
| K6, K9, K13, K15, K22, K41, K42 and the others | Not tried yet |

## Found in what followed 0.3.0

| Tester's part | Finds | Of them caused by a fix | Open |
|---|---|---|---|
| Schedules, selection, `host rollback` (`features`) | 12 | | |
| Users, hooks, playbooks, `switch = "command"` (`tools`) | 9 | | |
| Clients' requests under faults (`record2`): 19 runs, 297 faults, no loss | 3 | | 01 |
| Both versions side by side (`versions`) | 5 | 1 | |
| The fixes of migration and the static driver (`guests2`) | 4 | 2 | |
| The fixes of the rollback's end and of the recovery (`boundary2`) | 9 | 6 | 01, for steps with a `file` |
| The fixes of the ledger and of sockets (`cloud2`) | 3 | 3 | |
| The fixes of selection (`selection2`) | 6 | 4 | |

The fixes of the last five rows' finds have had no independent tester, except those of `boundary2`.

## Leads that nobody has tried

Read or seen once. Those that could lose data or answer wrongly come first.

- The static driver's record of crashes, deletions and permitted boots is only in the leader's memory, so a takeover loses it.
- With libvirt, an `observe` between a killed `start` and its job removes the markers for autostart and checkpoints.
- A restore between a correction's `commit_contract` and its first contract command could skip that command.
- `host remove` of the kept last node leaves no old node, while the status still offers the rollback.
- A component that changes from `systemd` to `command` loses its unit's links, so nothing starts it after a boot.
- `finalize` committed 1.5 s after a `command` component had returned to its old version, since its probe can be 5 s old.
- A read error of `server.toml` keeps a revoked token valid until the file changes again.
- A host can register any number of valid members, and a migration's stream outlives its certificate.
- The migration check has one peer, passes without any, and does not hold a manual drain.
- `list_journaled_cordons` counts a refused `host cordon`, so a recovery may cordon that host.
- A corrected release does not inherit `--notice`, and the notice of a switch also admits the postponed reboot.
- All hosts that join have one hardware class, and no `pool` for up to 60 s.
- `rules_applied` once went from true to false for one revision during a drain. No denied packet passed.
- Two tracebacks had no visible effect: asyncpg's `InternalClientError` in `primary.py`, and uvloop's closed handler in a TLS read.
