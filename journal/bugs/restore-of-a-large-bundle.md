# Restoring a backup with a large bundle deposes the database's primary

**Open.** Found by a model-run test, `stress/07`.

**How it showed.** With 300 MiB on links of 200 Mbit/s, writes stopped for 2 to 5 s, and the command failed. With 900
MiB at 1 Gbit/s, it hung.

**Cause.** `bundle_chunks.split_rows` writes all chunks in the journal's transaction, without pacing, so every other
commit waits behind their WAL.

**The fix left to try.** Commit the chunks singly and paced before that transaction, as an upload does, and bound the
transaction with a timeout. No fix has been tried, for lack of time.

**Test.** `test_restore_commits_each_chunk_separately`, in `tests/server/test_known_server_issues.py`.
