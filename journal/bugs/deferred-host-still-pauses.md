# A deferred host still pauses the upgrade

**Open.** Found by model-run tests, `core/09` and `libvirt/13`.

**How it showed.** A host had lost its tenant link in its maintenance. After `host defer`, each `resume` ended in
`step_failed` for it about 7 s later. A deferred host whose libvirtd was down kept the upgrade paused with
`member_unreachable`.

**Cause.** Two sources of blockers ignore deferrals. A deferred host's maintenance is repeated, and its gate reports
each failure separately from the returned blockers, which are dropped. `check_health` passes on all blockers of
`check_cloud`.

**The fix left to try.** Drop a deferred host's reports and failures, and the cloud's blockers whose subject is
deferred. No fix has been tried, for lack of time.

**Tests.** `test_failing_gate_of_a_deferred_host_does_not_pause` and
`test_drivers_finding_about_a_deferred_host_does_not_pause`, in `tests/orchestrator/test_known_pause_issues.py`.
