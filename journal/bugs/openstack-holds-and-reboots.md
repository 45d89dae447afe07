# A reboot of HAProxy's machine ended the holds

**Found by** a model-run review of [the holds](openstack-restart-and-accepted-actions.md).

**Symptom.** An HAProxy that returned during a restart of nova-compute or cinder-backup forwarded writes that the service
then lost. It had also forgotten [the fence](openstack-superseded-leader.md).

**Cause.** The script kept its state in `/run`.

**Fix.** The state is in `/var/lib/haproxy`, with the boot ID. It is not synced, so a power failure can lose its latest
changes. An HAProxy that finds another boot ID therefore holds the writes to every server for 10 s. The leader polls each
HAProxy every second, and adds its own holds again when it sees that one.

| Option | Verdict |
|---|---|
| A sync for each change | Rejected: Lua has no `fsync`, and with `chattr +S` a slow disk would block HAProxy under Lua's global lock |
| The leader renews its holds all the time | Rejected: it would undo an operator's `hitless release` |
| The leader replays every hold that it saw last | Rejected: a node repeats its release until HAProxy is back, so the replay would follow the release, and stop all backups for 23 minutes |

A hold on backups belongs to a node, which runs no process between its pre-stop command and its readiness command, and
the driver is not told of a control node's switch. But every HAProxy has that hold. So a booted one also holds backups for
10 s, and the leader renews those 10 s while it sees a Cinder node's hold in any HAProxy. It never copies the node's
hold, so it cannot undo a release, and a new leader needs no history.

**Cost.** Writes to servers and backups wait for up to 10 s after a boot, or after the end of such a renewal. Each change
is an unsynced write to a disk.

**Still open.** The hold on backups is lost if no other HAProxy has it, and any hold if no leader reaches HAProxy within the
10 s. That needs a failure before the kernel's writeback, and a boot that is shorter than the rest of the service's
restart. The accepted request then fails. And only the current leader's [releases are repeated](openstack-released-holds-return.md):
any other hold that returns stays until its expiry or `hitless release OWNER`.

**Tests.** `tests/drivers/test_openstack_proxy_faults.py` and `test_openstack_known_issues.py`, on a real HAProxy. They
simulate a boot by a new boot ID, and a power failure by an earlier copy of the file.
