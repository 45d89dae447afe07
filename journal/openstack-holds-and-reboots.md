# A reboot of HAProxy's machine ended the holds

**Found by** a model-run review of [the holds](openstack-restart-and-accepted-actions.md).

**Symptom.** An HAProxy that returned during a restart of nova-compute or cinder-backup forwarded writes that the service
then lost. It had also forgotten [the fence](openstack-superseded-leader.md).

**Cause.** The script kept its state in `/run`.

**Fix.** The state is in `/var/lib/haproxy`, with the boot ID. It is not synced, so a power failure can lose its latest
changes. An HAProxy that finds another boot ID therefore holds the writes to every server for 10 s. The leader polls each
HAProxy every second, and adds its own holds again when it sees that one. A release that was lost ends by
[the hold's expiry](openstack-holds-without-expiry.md).

| Option | Verdict |
|---|---|
| A sync for each change | Rejected: Lua has no `fsync`, and with `chattr +S` a slow disk would block HAProxy under Lua's global lock |
| The leader renews its holds all the time | Rejected: it would undo an operator's `hitless release` |
| The leader replays every hold that it saw last | Rejected: a node repeats its release until HAProxy is back, so the replay would follow the release, and stop all backups for 23 minutes |

**Cost.** Writes to servers wait for up to 10 s after a boot, and each change is an unsynced write to a disk.

**Still open.** A hold on backups belongs to a node, which runs no process between its pre-stop command and its readiness
command. So nothing restores one that a power failure has lost. That needs a failure before the kernel's writeback, and
a boot that is shorter than the rest of Cinder's restart. The backup then ends in `error`. The same holds for servers if
no leader reaches HAProxy within the 10 s.

**Tests.** `tests/drivers/test_openstack_proxy_faults.py` and `test_openstack_known_issues.py`, on a real HAProxy. They
simulate a boot by a new boot ID, and a power failure by an earlier copy of the file.
