# The OpenStack driver's state is outdated after a restore

**Open.** Found by model-run tests, `nova/04` and `nova/01`.

**How it showed.** After the runbook's restore, two servers refused `os-start`, and three reservations kept their
allocations. With a backup from `activate`, the driver disabled a healthy host again whenever it was enabled, and `host
uncordon` did not help.

**Cause.** The recovery restores only the version and the cordons. Only `State.migrations` records a cold move or a
reservation. `restore_cordons` keeps the backup's owner `unpin`, which nothing removes once `activate` counts as
finished.

**The fix left to try.** After a restore, delete the allocations without a record, and confirm the driver's finished
cold migrations. In `restore_version`, remove the owner `unpin` if the cap is contracted. No fix has been tried, for
lack of time.

**Tests.** `test_restore_releases_a_reservation_that_the_backup_lacks` and
`test_restore_of_a_finalized_version_removes_the_unpins_cordon`, in `tests/drivers/test_openstack_known_move_issues.py`.
