# A reload of HAProxy lost holds and releases

**Found by** a model-run test of [the holds](openstack-holds-and-reboots.md) on a real HAProxy (openstack4/01).

**Symptom.** With a hold every 5 ms, 20 reloads lost 152 of 1,624 and 159 of 1,527 confirmed holds, and none without a
reload. A release could be lost in the same way, which left a host's servers held for 79 minutes. A request that waited in
the old process never saw its release.

**Cause.** The new process read the state once, when it loaded the script. The old one answers commands until the new one
has started. The tests had missed it because their "reload" stopped the old process first.

**Fix.** Each command and each check of a request first loads the file, if it has changed. A write that fails therefore
still takes effect in memory. Three reruns lost 0 of 3,981 holds.

A second load at the new process's start was rejected: the old one can answer a command after it.

**Cost.** One read from the page cache for each write request, and every 100 ms for a held one. Lua has no file lock, so two
commands that reach both processes at the same instant can still overwrite each other.

**Tests.** `tests/drivers/test_openstack_proxy_faults.py` stops a real reload between the script's load and the handover.
