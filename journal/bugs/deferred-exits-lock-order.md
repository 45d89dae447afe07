# A report of an exit took the ledger's locks out of order

**Found by** a model-run review, by reading.

**How it showed.** It was not seen in a run. The new test shows a batch of reports that holds a deferred exit while it waits
for that exit's guest. A migration's switch locks the two in the opposite order, so they could deadlock after lost commits.

**Cause.** A batch with an exit confirms all verified exits, but had locked only the guests that it reports.

**Fix.** Such a batch includes the guests of the deferred exits in its ordered lock. An exit that is deferred between that
read and the confirmation is still locked late; the agents repeat a batch that loses a deadlock.

**Cost.** One read for a batch with an exit.

**Test.** `test_report_of_an_exit_locks_the_guests_of_other_exits_first`.
