# Schema steps run on a deferred or cordoned node

**Open.** Found by a model-run test, `clients/09`.

**How it showed.** The command failed on web-1, which was cordoned and deferred. All three attempts ran there.

**Cause.** `StaticSchema._find_reachable_node` sees neither deferrals, cordons nor earlier failures.

**The fix left to try.** Skip such nodes while the role has another. No fix has been tried, for lack of time.

**Test.** `test_schema_step_avoids_a_cordoned_node`, in `tests/drivers/test_static_known_issues.py`.
