# An abort after the checkpoint could wait without a cause, and block a handoff

**Found by** a model-run review of [the power-loss fix](migration-fault-after-decision.md), by reading.

**How it showed.** With a failed disk and no conductor, the guest stayed paused behind one warning. A disk that recovered did not end the wait. A handoff then waited for the abort, and
meanwhile admitted no `AdvanceMigration`, which alone could end it.

**Fix.** The source repeats the disk write twice a second. After 2 s it names the guest, the directory and the disk's error in its log and in the hypervisor's check. A handoff fails with that
text, and admits requests again. Any other cancellation that takes 15 s is reported in the same way. Deleting a migration's files delays a request by at most 5 s each.

**Why the guest still waits.** While neither the disk nor the conductor has the abort, a power loss would start the destination's checkpoint. A guest that had resumed would then repeat its work.
Asking the destination to discard that checkpoint would be a third way, but most such aborts mean that it does not answer; that was not built.
`test_guest_resumes_although_neither_disk_nor_conductor_takes_its_abort` is expected to fail.

**Cost.** Such a host's upgrade step fails until the wait has ended.

**Tests.** `test_abort_that_the_disk_refuses_ends_once_the_disk_works` and `test_handoff_names_an_abort_that_waits_and_admits_the_conductor`.
