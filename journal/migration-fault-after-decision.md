# Faults between a migration's decision and its delivery (open)

**Found by** reading (K5), and shown by a model-run test of the core. `tests/migration/test_open_bugs.py` has a test for each case. None was fixed.

**The guest stays paused while neither the link nor the conductor reaches the destination.** No bound is possible. The destination cannot tell a lost
decision from a lost abort, and the source cannot tell whether its decision arrived. Either one acting on a timeout could run the guest twice.

**Packets held on the source are lost if the link stays down.** They need a second path. The source knows only the destination's migration address, and
the message that carries it is frozen.

**The guest is lost if the source loses power before the decision has reached its disk or the destination.** A power loss at any earlier moment loses
it too, so a fix moves that boundary by a few milliseconds. The design that was worked out, and not built: the source's disk says "switched" from the start, and each abort
after the checkpoint syncs "aborted" before the guest resumes. A stalled disk would then pause the guest without a bound. And a source that came back with
an old disk would start a stale copy on a newer volume, which is worse than a guest that is reported as exited.
