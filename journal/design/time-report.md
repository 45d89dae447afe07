# Where an operation's time went

## Problem

`hitless report` said "host-8 1m51s reboot completed". Finding two slow hosts of 40 meant opening 40 histories, and the table of
the first full-size drain came from a script outside the product.

## Decision

One timer (`model/timing.py`) takes journal entries, in constant time for each. The report, the dashboard, the simulator, the lab and
the forecast all feed it, so they cannot disagree, and it works with every driver and with stored journals.

| Option | Why not |
|---|---|
| Spans in the leader's memory, or traces | Lost at a change of leader, which is when an operator asks |
| Durations in the replayed state | Every snapshot would carry them, and the decisions need none |
| Computing it from all entries for each refresh of the dashboard | A region's drain has over 140,000 entries |

These were reasoned, not timed.

- A node's *slow phase* is the one that exceeds its role's median by most, not its longest. The longest is nearly always the reboot.
- `copying` is the time with an open migration, at any rate, because the journal does not know a link's real rate. So it reads higher
  than "copying at the link's rate" in the first full-size measurement, where these were 41% and 13%.
- The slots are counted from the first host's start to the last one's end, and never exceed the number of hosts.

## Wrong guesses

- An intent's time was taken for the action's start. To save a commit, the intent of a switch is written together with the
  maintenance's start, so a static fleet's 4 s drain command read as a slow switch. `PhaseStarted` now marks the request.
- The first summary advanced the timer's own clock to the present. The dashboard's follower lags by up to 0.5 s, so later entries
  would have lost that time. A summary works on a copy.

## The forecast

A static fleet's finish was always "in 1.0 s": the forecast assumed 0.15 s for each host and never looked at those that were done. It now
takes the mean time without migrations and pauses of the completed nodes of each role and strategy, and is renewed whenever their count
has doubled. [The dry run](forecast.md) has since replaced the rest.
