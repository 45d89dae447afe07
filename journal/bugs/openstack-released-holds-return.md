# A power failure of HAProxy's machine brought released holds back

**Found by** a model-run test of [the holds](openstack-holds-and-reboots.md) (openstack4/02).

**Symptom.** After the boot, the writes to the servers of a host whose switch had ended were held for up to 79 minutes.

**Cause.** Since the state is on a disk, the file can have a hold but not its later release. The leader restored only holds.

**Fix.** The leader also repeats its own releases, after it has confirmed its epoch. A release of every hold that it does
not know was rejected: a new leader does not know those of a switch that is still running.

**Cost.** None measured. The lost release of an earlier leader or of a Cinder node
[is still open](openstack-holds-and-reboots.md).

**Tests.** `tests/drivers/test_openstack_proxy_faults.py`, on a real HAProxy with a simulated power failure.
