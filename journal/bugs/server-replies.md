# A guest with a rule for ephemeral ports lost replies to its own traffic

**Found by** a model-run test of the network (network/11). The overflow is also a part of K11.

**Symptom.** After 24,000 short connections the guest's pings went unanswered. An upload to a peer that had half-closed
stalled after 120 s. By reading: an overflow made the filter forget a served port, whose connections then outlived their rule.

**Cause.** Pings and connections shared the 16,384 `exceptions`. A FIN shortened a record to 2 minutes, and no pure
acknowledgement renewed it.

**Fix.** A fourth set for each guest, `exceptions_extra`, holds a server's pings, a flag for each closing connection, and
the peer's address and port of a connection from a served port that no longer fits. Acknowledgements renew a flagged record.
A served port is never forgotten. In a migration these travel as ordinary exceptions, at most 16,384, so hypervisors of
earlier bundles accept them.

**Cost.** A connection that was opened during an overflow may be idle for 5 days, and its replies stop if the guest
moves to an agent of an earlier bundle. For those days its peer's address and port can reach the guest's served ports with
ACK segments. A half-closed connection from a served port may be idle for 2 minutes.

**Tests.** `test_full_exceptions_lose_no_reply_and_reopen_no_port` and
`test_acknowledgements_renew_a_half_closed_connection` in `tests/agents/test_guest_sets.py`.

**A mistake**, found by a model-run review: at first the flag alone admitted a segment, so an inbound connection with the
ports of a closed outbound one outlived its rule.

**Rejected.** Renewing on every segment without the flag: the last ACK of each closed connection would keep its record for
years. A larger `exceptions`: a destination of an earlier bundle could not import it.

**Reruns.** network/11 passed. With this set and the other changes to the filter, a new port on a host with 440 took 168 ms of
CPU time instead of 113 ms (one run each, on a busy machine).
