# `host rollback` in a pause released other hosts, or never started

**Found by** a model-run test, `features/01`, `features/02`, `features/05` and `features/08`.

**Symptom.** A halted host rebooted into the defective release. With one slot, or a reboot to undo, the restore never
started. Without spare memory it lost its blocker and was not repeated. After the rollback of a chosen canary, drained
hosts stayed cordoned.

**Cause.** A restore lifts the halt of all drains, which is safe only if the other hosts have left. Harm withdrew them;
an operator's request did not. A failed restore was repeated only by a resume.

**Fix.** `soaks.revert_regression` withdraws every node that has not begun its change, for an operator's request and for
any restore in a pause. The restore starts once they have left, and nothing else starts until it ends. A restore that
cannot drain keeps its blockers, and is repeated every 15 s. The failure of a migration check that the restore
interrupts is ignored. The test of that showed another host starting between the end of a chosen canary's restore and
its next observation, so a rolled-back host now keeps its turn until then.

**Cost.** A withdrawn host is drained again later. Each repetition runs the `before_host` hooks.

**Test.** `tests/orchestrator/test_withdrawals.py`.

**Rejected.** A halt for each maintenance. The halted host would keep its slot and its reservations, which the restore
needs.

**Open.** Seed 115 of `run_campaign` in `tests/orchestrator/test_random_host_rollbacks.py` fails before and after this
fix. In a full fleet, one restored host stays cordoned after an outage, while a second restore needs its memory. The
upgrade stays paused with `insufficient_capacity`. `test_two_restores_in_a_full_fleet_complete_after_an_outage` shows it.
