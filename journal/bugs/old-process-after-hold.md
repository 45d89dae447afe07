# An old process once remained after the hold (open, not reproduced)

**Found by** a model-run check for wrong answers (K28, [wrong-answers-check.md](../measurements/wrong-answers-check.md)).

**Symptom.** One run broke S1 after a host was reverted and an old one added before `finalize`. Six further runs passed.

**Cause.** Unknown. It may have been [an idle successor](idle-successors-outlive-rollback.md), which is fixed.

**Test.** `tests/lab/test_open_bugs.py`, `test_no_old_process_remains_...`, with `hold-old-hosts.toml`. The scenario passed 4 of 4 runs
on a busy machine, and so did one run each with the second host added 0.3, 1, 2 and 4 s later. The seeded model test, which
returns hosts with old disks at any time, has not shown it either.

**Later attempt.** In the simulator, one host reverted in the hold, and another was added at 46 times from 0 to 18 s after `finalize`.
Each that was added before `finalized` was switched before it. A later one ran the old release until the next scan, for up to 5.7 s
(simulated). A run that ends in that time would break S1 as this one did, but nothing shows that it was the cause.
