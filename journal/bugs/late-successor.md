# One late wake-up failed a good release

**Found by** a model's review of 0.3.0, and before that by tests that failed on a busy machine.

**How it showed.** A successor that got no CPU for 80 ms made its predecessor resume. The switch failed, the host was
restored, and a canary's failure paused the upgrade until a `resume`, although neither process had a defect.

**Cause.** A switch had one handoff, and did not tell a missed deadline from a failure.

**Fix.** If the predecessor keeps the state only because a deadline has passed, the node agent starts another successor
half a second later, for up to three attempts. A successor that exits or raises an error still fails the switch at once.

| Option | Why not |
|---|---|
| A longer deadline | The 110 ms leave the other process time to recover within G4's 200 ms. |
| Wait for the late successor's reply, and retry only if it comes | It tells "late" from "hung", but leaves a second process with every guest's descriptors while the predecessor serves. |
| Leave it to the orchestrator's retry | That restores the host, waits for 10 s, and excludes canaries. |

**Cost.** A release that is always late delays a host's disk requests three times instead of once, and fails about a
second later, plus two starts.

**Tests.** `test_switch_succeeds_although_one_successor_stalls` stops one successor at each of four points, under load.
`test_only_a_late_successor_gets_further_attempts` counts the attempts.
`test_predecessor_serves_after_its_successor_fails` now stops every successor, and asserts what it did before.
