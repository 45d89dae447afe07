# A guest that stopped during `host drain` kept its reservation

**Found by** a model-run test, `public/04`.

**How it showed.** A later drain of that guest was refused "without a cause".

**Cause.** A manual drain released its reservations only after a failure, and the static driver does not cancel that of a stopped guest by itself.

**Fix.** It releases them after a success too, as an upgrade does.

**Test.** `test_guest_that_stops_during_a_drain_keeps_no_reservation`.
