# Two webhooks of one name shared a cursor

- **Found by:** a model-run test of the connectors (connectors/27).
- **Symptom:** One of the receivers missed an event.
- **Cause:** The name keys the durable cursor, and was not checked.
- **Fix:** A configuration that repeats a name is refused.
- **Cost:** Such a server no longer starts, so rename one webhook before the upgrade.
- **Tests:** `tests/server/test_side_tasks.py`.
- **Reruns:** The script stops at the refusal. A copy that accepts it passes.

A cursor for each position was rejected, since reordering the tables would swap them.
