# QEMU guests without a running network driver failed a good release's gate

**Found by** a model-run test of the core (core3/02): with ten such guests on one host, each `resume` paused again.

**Cause.** A replacement waits 8 s for a guest that may be booting, and did so in one of the host's few replacement slots. A second batch then ended after the gate's check.

**Fix.** All guests wait at the same time, before they take a slot. An attempt waits again only if its guest has begun to receive since.

**Cost.** About 10 ms and three monitor queries before each replacement. The check still gives all of a host's replacements about 17 s; hosts with more QEMU guests than fit that time were not tested.

**Test.** `test_machines_that_never_receive_wait_outside_their_slot`.
