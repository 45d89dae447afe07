# A step of the leader's clock ended a soak, and dropped a notification

**Found by** a model-run check of the clients' record (record4/01, 02).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a step of 10 minutes, a short pause ended a soak of 300 s after 30 s. | Each pass measured the soak's earlier part by the wall clock. | A pass inherits the monotonic start from its leader's previous one. | `test_pause_after_a_jump_of_the_wall_clock_does_not_shorten_a_soak` |
| After a step of 2 hours, one failed delivery dropped a webhook's event. | Only the event's age by the wall clock counted. | Deliveries must also have failed for an hour of monotonic time. | `test_jump_of_the_wall_clock_drops_no_event` |

At first each success restarted that hour, so a receiver that refuses one kind of event would have delayed the others by an hour for each
(a lead of fixes-12). Now only a page of the journal without a failure does (`test_refused_events_between_accepted_ones_share_one_hour`).

**Cost.** A new leader repeats a failing delivery for another hour, and later events wait behind it.

**A new leader** whose clock was ahead still shortened a soak, to the 60 s that it observes itself. A standby now notes on its monotonic
clock when it reads a soak's start, and counts from there (`test_standby_whose_clock_is_ahead_does_not_shorten_a_soak`). That needs no
record of the elapsed time, and can lengthen a soak by the standby's lag.

**Limit.** A server that starts during the soak, and then leads, has only its wall clock.
