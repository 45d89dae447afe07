# Faults between a migration's checkpoint and the delivery of its decision (partly open)

**Found by** reading (K5), and shown by a model-run test of the core: a power loss of the source lost the guest in 3 of 5 runs, and cut links paused it for all of their 15 s.

## The source loses power
**Cause.** The decision reached the disk in the background. After a reboot without it, the source could not tell that it had never resumed the guest, and so reported an abort.

**Fix.** The disk says "prepared" before the pause, and a rebooted source reports that as a switch. The destination then continues the guest, or reports it as exited if it has no
checkpoint. In return, an abort after the checkpoint must be durable before the guest resumes, also in a crash recovery. Otherwise a later power loss would run the guest again from its checkpoint.
The disk or the conductor, whichever is first, makes it durable.

**Rejected.** Syncing the decision in the pause: a stalled disk then lengthens each pause, and the window stays. A timeout for the abort's sync: it could repeat the guest.

**Cost.** One more sync before the pause, and one inside a pause that is aborted after its checkpoint. If the disk fails and no conductor answers, that guest [waits](abort-waits-without-a-cause.md).
A migration whose source loses power in its last round, or at any time with QEMU, ends as switched, with an exited guest. A host must not return with a disk image from the middle of a migration.

## The migration link fails
**Cause.** The source knew one address of the destination, and the conductor's frozen messages have no field for another.

**Fix.** The destination also listens on its tenant address, and names it in the stream, under a new ALPN name. If a reply is overdue and a bare TCP connection gets no answer in 250 ms, the source
changes to the other address. A timeout on the reply alone was rejected, since a slow destination would then get packets twice.

**Cost.** The tenant network must pass TCP port 7004 between hosts, and both ends need this version. Otherwise the conductor delivers the decision, as before.

## Still open
- **The guest stays paused while no network at all reaches its destination.** No bound is possible. The destination cannot tell a lost decision from a lost abort, and the source cannot tell whether
  its decision arrived. Either one acting on a timeout could run the guest twice.
- A source that never returns takes the guest along, since only it knows whether the guest resumed.

## A lead that is no bug
A switched migration's route stays on a dead source until the destination's network agent has the guest's current rules. Moving it earlier would admit denied traffic, and the wait ends with that agent's report.

**Tests.** `tests/migration/test_decision_faults.py` and `tests/hypervisor/test_qemu_power_loss.py`. The script of K5 passed in all three of its cases, in one run.
