# A deferred host still pauses the upgrade

**Open.** Found by a model-run test, `core/09`. The similar `libvirt/13` is [fixed](static-deferred-listing.md).

**How it showed.** A host had lost its tenant link in its maintenance. After `host defer`, each `resume` ended in
`step_failed` for it about 7 s later.

**Cause.** A deferred host's maintenance is repeated, and its gate reports each failure separately from the returned
blockers, which are dropped.

**The fix left to try.** Drop a deferred host's reports and failures. No fix has been tried, for lack of time.

**Test.** `test_failing_gate_of_a_deferred_host_does_not_pause`, in `tests/orchestrator/test_known_pause_issues.py`.
