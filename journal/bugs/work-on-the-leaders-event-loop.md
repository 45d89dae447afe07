# Large bundles and many reports depose the leader

**Open.** Found by model-run tests, `stress/04` and `stress/05`.

**How it showed.** A copy of 900 MiB caused three to five changes of the leader. With 14,000 entries in the journal, 180
clients of one viewer caused one.

**Cause.** Both delay the lease's renewal. `BundleDirectory.__getitem__` loads each changed file on the event loop.
`load_reports` reads and decodes the whole journal for each request, through the connections that the lease uses.

**The fix left to try.** Let lookups read a cache that one thread refreshes. Share one read among the requests, and give
the lease its own connection. No fix has been tried, for lack of time.

**Tests.** `test_lookup_loads_no_bundle_on_the_event_loop` and `test_concurrent_reports_share_one_read_of_the_journal`,
in `tests/server/test_known_server_issues.py`.
