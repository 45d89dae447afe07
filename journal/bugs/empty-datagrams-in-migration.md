# A second attempt to migrate dropped empty datagrams

**Found by** a model-run test of the guests (a lead).

**Cause.** A peek with an offset skips an empty datagram that any earlier peek has returned.

**Fix.** The source remembers the queues in which it saw one. If such a queue still begins with the same datagrams, it adds the hidden ones.
If the guest has read only a part, the switchover waits for the rest. Emptying and refilling the queue was rejected: a crash would lose all of it.

**Limits.** The memory ends with the hypervisor's process; afterwards only the queue's first datagram is found. A repeated sequence of identical datagrams can duplicate an empty one.

**Tests.** `test_empty_datagrams_move_after_an_aborted_attempt`, `test_migration_waits_while_an_empty_datagram_may_be_hidden`.
