# A starved peer, link or thread in a migration

**Problem.** In the drain of 400 hosts on 31 machines, six migrating guests answered pings after 90 to 115 s, while a control had stalled for at most
5 s. Their sources had lost 46% of their CPU time or had an overloaded link. Five of those migrations aborted. That run left no trace of the cause.

## What did not reproduce it

Four hosts, two of them drained, with 48 or 80 guests of 1 to 16 MiB, pinged at 100 Hz on links of 18 MiB/s. One run each, on 8 shared CPUs.

| Fault, for 60 or 90 s | Slowest answered ping |
|---|---|
| `slow_host` at 0.04 on the sources; on the destinations | 0.78 s; 0.56 s |
| The same at 0.015, where a third of the pings is lost | 1.9 s; 1.8 s |
| Sources at 0.4, with 30% of their inbound packets dropped | 0.93 s |
| Sources at 0.3, 45% dropped, two syncs a second, and four busy loops for each CPU | 0.73 s |

So an evenly slow host or link is not enough, and **the 115 s were not reproduced**. My guess that a slow destination holds the guest before the
decision was wrong for the network: that wait already ended after 350 to 450 ms. I then read each wait between the hold and the resume, and
gave each one without a bound a test that stalls it (`tests/migration/test_slow_peers.py`).

## Forwarding took a slow link for a dead one

The source probed the destination with a TCP connect, with 250 ms to answer. On a slow link that probe waits behind the stream's own batches, so
the source left a stream that was delivering, and sent the same batches again. With 1,000 held packets of 1 kB on a link of 100 kB/s, the last
arrived after 25.6 s and 256 arrived twice. Now that takes 11.3 s, of which the link needs 10.3, with no duplicate. One run each.

- A stream whose acknowledged bytes grow is alive, whatever the probe says. A dead link is still left after about 350 ms.
- Each failed probe doubles the next one's timeout, up to 4 s, so a round trip of over 250 ms cannot prevent every connection.
- The stream ends after 10 s without an acknowledgement, and no longer after 10 s for one batch.
- A first batch of over 64 KiB follows an empty one, because the destination starts the guest only after a whole `Forward`.
- Each reconnection also queued an nftables transaction in the default thread pool, which the sync of an abort shared. It is now queued once.

Rejected: leaving only if the other address answers. With both links slow, each looks better while the other carries the batches.

## An abort waited for threads

Cancelling a call on a stream's thread waits for that thread, since it may have a socket in repair mode. Two calls that change nothing ran
there with the guest paused: the listing of its connections, which had no deadline at all, and the export of its flows from nftables. Closing an
nftables socket can wait for that table's lock and for an RCU grace period, which a starved machine delays. The sync of an abort waited in
the default thread pool's queue. With each of the three stalled, the old code kept the guest paused for as long as the test waited (30 s), and
would then have reported an abort. That fits the five aborted migrations, but **it is a guess that one of them was the cause.**

They now run in `detached.py`, whose cancellation returns at once, and the pause's deadline starts at the hold. `ExportSize` and `UdpFlows` share
one round trip.

Two waits still have no bound. Reading the sockets must end before the guest resumes; it checks the deadline after each one. And an abort after the
checkpoint needs [the disk or the conductor](../bugs/abort-waits-without-a-cause.md). Without that sync, the decision would need one instead, in every pause.

## A slow volume server aborted 48 migrations

The destination required an NBD greeting within 10 s before it attached. That check is for a host that cannot reach the server, and the TCP handshake
already shows that. A server that greets late is no faster for the source, so the destination now waits 1 s for a wrong greeting, and then goes on.

The source had the same flaw. It gave a guest 0.7 s to park, and each retry began just after the guest's next request, so a guest whose writes took
1.2 s could not migrate at all. It now waits while the server answers, and lets the held connection requests pass after 0.7 s. The cost: it keeps
the host's switchover lock meanwhile, so the other switchovers wait too, with their guests running.
