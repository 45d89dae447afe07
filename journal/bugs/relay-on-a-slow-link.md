# On a slow link the relay delivered no large state, and its members fell silent

**Found by** model-run tests, `routes/03` and `stress/06`, and a model-run review.

**How it showed.** With a reply that took over 30 s, a removed rule stayed open. During any reply of over 5 s, all of the
host's members were unreachable. They were also while the compute agent repeated a registration.

**Cause.** The relay forwards only complete replies, so the member saw no progress, and asked again behind the first
reply. The next heartbeats waited for the previous one's reply, which queued behind the large one, or for the registration.

**Fix.**

- A relayed call has a timeout of an hour. The relay's own call has the usual one, and heartbeats detect a stalled relay.
- While a slow frame advances, the connection's owner sends the heartbeats again every 1.25 s, and ignores their replies.
  A plain timer would instead add load to a conductor that is slow because it is overloaded.
- A repeated registration runs beside the heartbeats.

The relay now also abandons the calls of a member that has disconnected, and drops a heartbeat that is older than 5 s.

**Cost.** One small frame for each member every 1.25 s of a slow transfer. Released conductors accept them.

**Tests.** `test_slow_reply_arrives_through_the_relay_and_silences_no_member`,
`test_relayed_call_outlasts_the_timeout_of_a_direct_one` and `test_relay_forwards_heartbeats_while_its_own_registration_fails`.
