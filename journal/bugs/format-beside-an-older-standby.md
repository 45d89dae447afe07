# A new leader wrote a format that its standbys cannot read (fixed)

**Found by** a model-run test, `recovery/02`.

**Got.** After `self replace` on one machine in a hold, the new leader registered the fleet, and each server of 0.2.1 exited in a loop. Beside 0.3.0, any entry of
format 4 would have done the same.

**Cause.** Only an upgrade of hitless itself limited the format, and a replacement by hand is none. A takeover also repeats the backfills, which counted as an effect
that needs the fleet's ID.

**Fix.** Each server publishes the format that it reads, in the transaction that publishes its URL. A row of an older server lacks that, also after a return by hand. While
such a server accepts connections, the leader limits the format. In a hold, a step of an unregistered fleet waits.

**Cost.** A query every 2 s on each server, and the table `server_formats`. Beside an older server, an operation has no retries and no early drains. An older server
that is down for over 60 s counts as retired, since nothing deletes its row. While such a row exists, a restore keeps no header of the replaced journal.

**Rejected.** Asking the node agents for their daemons misses a server on a machine without one, and costs a request for each node.

**Tests.** `tests/server/test_older_servers.py`, `test_takeover_in_the_hold_of_an_unregistered_fleet_writes_no_newer_format`.
