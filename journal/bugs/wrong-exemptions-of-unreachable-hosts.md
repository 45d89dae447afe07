# A rollback and a correction exempt the wrong unreachable hosts

**Open.** Found by model-run tests, `core/05` and `core/14`.

**How it showed.** A rollback paused for a host that had only ever run release 1. A correction from the hold drained and
rebooted three more hosts after another was cut off.

**Cause.** `is_exempt` in `control/pauses.py` decides by the member's release. A rollback exempts the rejected release,
and so no unchanged host. A correction exempts every replaced release, and in the hold that is every member.

**The fix left to try.** In a rollback, exempt the hosts that have nothing to change. In a correction, exempt a member
only while its node agent answers. No fix has been tried, for lack of time.

**Tests.** `test_unreachable_host_without_a_change_does_not_block_a_rollback` and
`test_corrected_release_pauses_for_a_dead_host`, in `tests/orchestrator/test_known_pause_issues.py`.
