# HAProxy dropped a state that lacked its last line

**Found by** a model-run test of [the holds](openstack-holds-and-reboots.md) (openstack4/03).

**Symptom.** After a boot, HAProxy had no fence and no hold, not even that of the boot. So the leader restored none.

**Cause.** The state grows in place. If a power failure leaves the new data with the old size, the line `end` is missing,
and the script took the file for an empty one.

**Fix.** The end of the file also ends the state. A partial last line holds nothing. There is no cost.

**Test.** `tests/drivers/test_openstack_proxy_faults.py`, on a real HAProxy with a file that the test truncates.
