# A deferred host did not count as done

**Found by.** a model-run test of the dashboard in a browser (dashboard/05)

**How it showed.** The page showed one host fewer than the CLI.

**Cause.** A node has one state, and `deferred` hid `completed`.

**Fix.** The snapshot has `is_completed`.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_deferred_host_still_counts_as_done`.
