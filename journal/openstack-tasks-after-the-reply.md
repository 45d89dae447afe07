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

**Still open.** cinder-backup resets each `creating` backup of its host at its start, also one that was assigned while
it was down. Disabling the service meanwhile would fail the backup where it is the only one. This is read from
Cinder's source. No test shows it, since neither the mock nor the real lab has a cinder-backup.

**Tests.** `tests/drivers/test_openstack_tasks.py` runs the SQL on SQLite, and `test_openstack_release.py` checks the
manifest. The real lab has no cinder-backup.

**Reruns.** The script ends its download only after the switch, which now waits for it, so it was interrupted. A copy
that ends the download 75 s after the drain passed once on the real lab. Cinder's wait ran there only while idle.
