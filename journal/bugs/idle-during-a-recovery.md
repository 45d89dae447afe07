# A slow recovery read `idle`, and a stalled disk hung it (fixed)

**Found by** a model-run test, `recovery/04`, and by two lab tests that failed on a saturated machine.

**Got.** While the first attempt of a recovery ran, the status was `idle`, and `rollback` answered "no upgrade is in progress". With one node's disk stalled,
that lasted as long as the stall; `apply` hung, and `pause` behind it.

**Cause.** The leader served requests after 1 s, and had a blocker only once an attempt had failed. Header calls had the 24 h timeout of a step, and ran on the
node agent's only worker thread. `apply` waited for the recovery inside the command lock.

**Fix.** A restored journal always has a blocker, which refused commands name too. The leader waits up to 15 s for the first attempt. A header's read times out after
10 s and its save after 30 s, and both have a thread of their own. `apply` waits before it takes the lock.

**Cost.** On a restored or empty journal with a silent node, the first answer comes up to 15 s later. Other takeovers do not wait.

**Tests.** `test_slow_recovery_is_never_reported_as_idle`, `test_stalled_disk_times_out_and_delays_no_other_request`.
