# A delayed report ended a later placement of its guest

**Found by** a model-run test, `followup/05`.

**How it showed.** A conductor was paused with an `absent` report. The agent repeated it elsewhere, and the guest was
placed on the same host again. When the conductor continued, the running server became `exited`, and lost its route. A
delayed `start_failed` likewise withdrew the next start, which the new test shows.

**Cause.** A report names no placement, and a request continues after its caller has abandoned it.

**Fix.** An agent sends its guests' reports one at a time, so only an abandoned attempt can be outdated. For an event or an
exit, the conductor reads the guest's placement, and then makes a round trip on the agent's connection. An ABANDON frame
precedes that reply, so a request that is still awaited has had no successor yet. The transaction applies the report only
if the locked guest has [the same placement](rule-updates-block-host-reports.md); otherwise the agent gets a retryable error.
Released agents answer the round trip, with a refusal.

**Rejected.**

- A revision in each event, as the find suggests. It needs a new message and a column, and so would not help below that cap.
- Dropping the requests of a closed connection. A process that continues has not yet read the close, and can stall again.
- The round trip while the row is locked. One slow host would hold up a shared batch.

**Cost.** Two reads and one round trip for a report with an event or an exit. Other reports are unchanged.

**Tests.** `tests/control/test_delayed_reports.py`.
