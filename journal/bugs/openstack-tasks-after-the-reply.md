# The switch of glance-api lost an accepted import

**Found by** a model-run test of the OpenStack driver (openstack/12), whose leads named Cinder too.

**Symptom.** The image stayed `importing`, and the upgrade went on.

**Cause.** "No HAProxy session" was taken for "no work". Glance imports in threads after its reply. cinder-volume and
cinder-backup had no wait at all, and oslo.service ends every RPC server 60 s after its stop signal.

**Fix.** Their pre-stop commands wait for the tasks in the project's database, and name one that outlasts the timeout.
RPC servers get `stop_timeout_s` as `graceful_shutdown_timeout`, and the preflight requires that `TimeoutStopSec`.

Glance's own wait at exit was rejected: it depends on the WSGI server's settings, and ends in a kill instead of a
pause. The APIs were rejected because a service user need not be an administrator.

**Cost.** A task does not name its Glance replica, so each replica also waits for the others' earlier imports. A
cinder-volume that is never idle pauses the upgrade, and a rollback queues behind a wait. A stuck row blocks for a day, unless it is reset. The pre-stop
command is that of the running release, so it protects only a bundle that this version has generated.

**Backups.** That wait left a window. cinder-backup resets each `creating` backup of its host at its start, also one
that was assigned while it was down. Cinder's source shows two more: a scheduler that has just started knows no backup
service, and a backup service's first report can say that it does not work yet. The scheduler then fails the backup.
Disabling the service was rejected, since the scheduler's `_list_backup_services` ignores that. So around each
restart of either service, HAProxy [delays](openstack-restart-and-accepted-actions.md) the writes to `/backups`. The
hold begins once the service is idle, and ends after it has reported its capabilities again.

That delays the whole cloud's backups for each restart. If the node fails meanwhile, they get HTTP 503 until the hold
expires (23 minutes by default). A backup backend whose check at the start takes over 5 s is reported a minute late.

**Tests.** `tests/drivers/test_openstack_tasks.py` runs the SQL on SQLite, `test_openstack_backups.py` adds a real
HAProxy, and `test_openstack_release.py` checks the manifest. The real lab now has cinder-backup, and its clients
create backups throughout the rollback and the upgrade.

**Reruns.** The script ends its download only after the switch, which now waits for it. A copy ends the download 75 s
after the drain. See [the lab's runs](../design/openstack-lab.md#runs-after-the-fixes-of-021).
