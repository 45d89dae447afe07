# A delayed uncordon removed a later cordon

**Found by.** A model-run test of the database (record/06).

**Cause.** A cordon was one autocommit statement. The kernel retransmitted an abandoned one after a partition,
and the fence checks only the epoch.

**Fix.** COMMIT follows the statement's reply. A delayed statement therefore never commits, and a delayed
COMMIT holds the ledger's lock, for which the retry waits.

**Cost.** Two more round trips for each batch of cordons, one of them under the ledger's lock.

**Test.** `test_abandoned_uncordon_does_not_commit` in `tests/control/test_delayed_requests.py`.

**Reruns.** record/06 passes.
