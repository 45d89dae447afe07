# One server's full temporary directory leaves the cloud without a leader

**Open.** Found by a model-run test, `stress/01`.

**How it showed.** A server had 30 MiB free, and an unused upload had 40 MiB. It won 37 elections in 60 s beside two
healthy servers.

**Cause.** `bundle_chunks.fetch_content` raises `OSError`, and the start of a term retries only `ConnectionError`. The
restarted server retakes its own lease before the standbys may.

**The fix left to try.** Treat a bundle that cannot be copied as unusable. After a term that never became ready, wait
longer than the lease. No fix has been tried, for lack of time.

**Test.** `test_term_starts_although_an_unused_upload_cannot_be_copied`, in `tests/server/test_known_server_issues.py`.
