# A former primary's PostgreSQL was restarted once more, from a crash

**Found by.** CI: `test_released_cloud_moves_to_this_checkout_and_to_release_4` saw no write for 5.1 s (limit 5 s).
Two earlier runs of its module, on a starved machine, had 6.9 and 7.6 s.

**How it showed.** While leaving Patroni, the former primary's agent stopped PostgreSQL with SIGQUIT 80 ms after its
start. The next start synced every file, which took 1.8 s, and the election waited for it. The test then killed the
new primary before a write had succeeded, and the same restart happened again.

**Cause.** `has_split_record` took the segment's last page for current if its address lay anywhere in that segment.
At a promotion, PostgreSQL's `XLogFileCopy` means to fill the rest of the segment with zeros, but compares a negative
`int` with a `size_t`, and so repeats the page of the fork. Every primary whose log was still in that segment
therefore seemed to have a split record. No data was at risk: only bytes after the log's end were erased.

**Fix.** The last page is current only if it has its own address. It costs nothing.

**Test.** `tests/failover/test_wal.py`. In `switchover_needs_no_clone`, two of three former primaries had that
restart before the fix, and none after it.

**Wrong guesses.** Stolen CPU time, and the proxy's closing of connections. The pages could not be seen afterwards,
because the agent had erased them.
