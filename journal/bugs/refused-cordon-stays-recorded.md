# A refused `host cordon` stays recorded

**Open.** Found by a model-run test, `clients/13`.

**How it showed.** `web.cordon` failed once. `host list` showed the node as cordoned. A later upgrade ran `web.cordon`
on it, never `web.uncordon`, and exited with 0.

**Cause.** `Cordons.cordon` saves the owner before the command, so that a new leader can complete it, and keeps the
owner after a failure.

**The fix left to try.** After a failed command, run `ROLE.uncordon` and remove a new owner. No fix has been tried, for
lack of time.

**Test.** `test_refused_cordon_is_not_recorded`, in `tests/drivers/test_static_known_issues.py`.
