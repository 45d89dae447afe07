# An upgrade hung in the hold, because a probe had lost its cancellation (fixed)

**Seen** once, in `all-lost-and-one-late.toml`: the journal ended at the start of `hold`, no blocker was reported, and the probe guests were
never deleted. The scenario's faults had ended 35 s earlier, and the first guess, a scheduler that had not recovered from them, was wrong.

**Cause, by reading.** The hold waits until the probes have stopped. The API probe awaited each reply with `asyncio.wait_for`, which in Python 3.11
returns the result and drops a cancellation that arrives in the same iteration of the loop. A probe that sends 90 requests a second
then ran for ever. No stack of the hung leader was taken.

**Fix.** `asyncio.timeout` replaces `asyncio.wait_for`. `test_cancellation_that_coincides_with_the_reply_is_not_lost` fails without that.
