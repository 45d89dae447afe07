# Slow is not dead: liveness, staging and large bundles

## Problem

A bundle of 10 MiB never reached a host behind 5 Mbit/s: the upgrade paused ten times with `member_unreachable`. The
bundle was one frame, the ping that guards a call waited behind it for over 4 s, and each retry started from zero. A host whose
syncs took 2.5 s was also called unreachable, because the node agent synced its state on the loop that answers pings. A bundle
was limited to 15 MiB, since it had to fit a frame and a row, and every process held it twice in memory.

## Decisions

**A call's timeout restarts while a slow frame advances** (`rpc/progress.py`). This is in `Peer`, so a conductor's large reply
gains it too. Inbound, the evidence is a frame that has been arriving for over 0.25 s. Outbound, it is `tcpi_bytes_acked`, polled
only after a frame of over 64 KiB and until the send queue is empty, so an ordinary call pays nothing. Rejected:

- *Any acknowledgement.* The kernel of a stopped process acknowledges pings. It stops acknowledging bulk data once its buffer is full.
- *Any received byte.* On a busy connection, a handler that hangs would never time out.
- *The transport's buffer size.* With TLS, asyncio reports only the upper of two buffers, and neither includes the kernel's.
- *A second connection for pings.* It doubles the handshakes, shares the congested link, and does nothing for other callers.

This alone lets a node agent of 0.2.1 receive a slow bundle, in one frame.

**The node agent syncs in a thread.** One writer keeps the records in order. A step is registered before its intent is written, so a
repeat or a cancellation that arrives during the sync waits for the same task.

**Bundles travel in chunks, and resume.** The node appends to one unsynced file, named by the digest, and checks the digest at the
end, so damage from a power loss costs one more transfer. The node's byte count is the only state: a new leader asks for it.

**One window for all transfers** (`node/transfers.py`). It has 2 to 32 chunks in flight, of 128 KiB to 2 MiB. It halves when a chunk is
slower than 1 Mbit/s, and grows by one for each other chunk. `python -m benchmarks.bundle_staging --bundle-mib 0.5 --mbit-per-s 2`
stages on 32 real node agents behind one link with a queue of 50 ms, whose bound is 67 s. One run each, side by side:

| Window | Last node, s | Failed stagings | Failed status requests | Slowest status request, s |
|---|---|---|---|---|
| 32, as before | 119.5 | 29 | 85 | 85.5 |
| 8 | 73.4 | 0 | 0 | 21.1 |
| Adaptive | 73.6 | 0 | 0 | 4.8 |

With 32 flows on that link, TCP starves some for over 4 s, so progress alone is not enough. A small fixed window fails elsewhere.
These are **simulated** times in seconds for 32 nodes, with each link as a FIFO queue:

| Links | Fixed at 32 | Fixed at 4 | Adaptive |
|---|---|---|---|
| 10 MiB/s each, 100 MiB; one other node at 0.5 Mbit/s (time of the fast ones) | 10.0 | 102 | 10.3 |
| 5 Mbit/s each, 10 MiB | 16.7 | 133 | 19.6 |
| 0.5 Mbit/s each, 10 MiB | 160 | 1,280 | **2,556** |

The last row is the cost: a fleet whose separate links are all below 1 Mbit/s looks like one congested link. It is slow, and finishes.

**A large bundle is a mapped file, and its entries are inflated on demand.** Verification releases the interpreter's lock (0.7 s for
500 MiB, with a longest gap of 15 ms in another thread), so it runs in a thread. An operator's file is copied before it is mapped,
since it could be overwritten after its verification.

**The database holds a bundle of over 15 MiB in chunks of 1 MiB,** each in its own commit, and [paced by the standbys](standby-lag.md).
The journal shares its PostgreSQL cluster with the tenants' database, where one commit of 500 MiB would delay all others and the leader's
lease. Uploads and operations share chunks by digest, so `apply` copies nothing. A smaller bundle stays in its row, where 0.2.1 reads it.

## Results

Single runs on 8 CPUs of a shared machine.

| Case | Before | After |
|---|---|---|
| 10.2 MiB to a host behind 5 Mbit/s (bound 17 s) | Never; ten pauses | Ready to finalize after 20 s; no pause; 10.4 MiB sent |
| A host with syncs of 2.5 s | A false `member_unreachable` | Ready after 15 s; the guest's longest gap was 0.03 s |
| 501 MiB to five nodes, one behind 500 Mbit/s | Refused | Ready after 34 s; no pause; that host received 506 MiB |

`python -m benchmarks.large_bundle` runs 500 MiB through three control nodes under load and the promise checker, which found no
violation. The upload took 13 s and the staging on eight nodes 16 s, before the chunks were paced by the standbys. Afterwards the servers had
59 to 73 MiB of anonymous memory, and the node agents 24 MiB.

## Wrong guesses

- That progress would make a window unnecessary, as TCP shares a link fairly. See the first table.
- That the test of the shared link would show chunks of under 15 s. The window overshoots once at its start, to 17 s.

## Not solved

- The leader sends every copy. 500 MiB to 2,000 hosts is 1 TB, or 14 minutes of a 10 Gbit/s link, and more through one Python
  process. Node agents could fetch from their rack's neighbours, since the signature makes any source safe.
- A node agent verifies each staged bundle at its start, while crashed services wait. With two of 500 MiB a restart took 4.4, 3.5 and
  3.9 s, and takes 1.8, 2.0 and 1.7 s now that it verifies them in parallel. Trusting the extracted files would remove the rest,
  and with it the guarantee that only a verified manifest runs.
- A server that has just started reads every stored bundle before it can lead.
- `release pack`, `release upload` and a backup hold whole bundles in memory, and a restore writes them in one transaction.
