# Refusing early in overload

**Problem.** At twice its peak the API served 773 requests/s of 8,800, and stayed there while clients kept their connections. 4,500 idle connections for each proxy
did the same without any overload. A request was refused only after 2.3 s in HAProxy's queue.

## The collapse

Above 20 to 25% of its descriptors, HAProxy stops keeping idle backend connections, so every request paid for a TLS handshake with an API. With
`tune.pool-low-fd-ratio 90` and `tune.pool-high-fd-ratio 95` alone, five times the peak was served at 9,737 requests/s, but each answer took about 7 s and
the recovery 8.5 s (one run, on 9 to 12 CPUs).

## Telling overload from a stall

The queue exists for stalls: a planned move of the primary holds every request for up to 2 s, and none may be refused. So a short queue or a short timeout is wrong.

| Option | Verdict |
|---|---|
| A queue timeout of 200 ms, or a fixed short queue | Refuses requests in every switchover. |
| Refuse in the API process | The queue is in HAProxy, which gives each API 32 connections. A refusal there also costs the CPU that is short. |
| Refuse once the queue has been long for some time, as CoDel does | The time must outlast a stall and its backlog, about 4 s. So the first seconds of an overload end in late refusals. |
| The same, with a grace period after a time without responses | Needs clock arithmetic in HAProxy's variables, and a saturated proxy looks stalled. |
| A rate limit | The peak depends on the hardware and on the mix of requests. |
| **Two queue lengths** | Chosen. |

No request is queued for over 2.3 s, so at 1,000 requests/s for each proxy (the target of 2,000 with one proxy lost), no stall can queue 2,400. That length therefore
means overload, and five times the peak reaches it within a quarter of a second. From then on only 64 are queued. A stick table's rate of refusals keeps that state
until 1 to 2 s after the last one. While the queue is short, the rules cost one comparison each.

**Costs.** The first 2,400 requests are served late, by about a second. Above 1,000 requests/s for each proxy, a long stall can cause refusals. Clients with fewer than
2,400 connections to a proxy are never refused, and wait instead. The refusals do not distinguish tenants.

## Result

`benchmarks.scale overload`, three runs on an idle machine with 32 CPUs and 2,000 hollow hosts. Each proxy has 4,500 connections, and one thread.

| Peak, requests/s | Served at five times that | Refusal p50, p99, ms | Served request p50, p99, ms | Recovery, s |
|---|---|---|---|---|
| 8,052 | 7,601 | 512, 672 | 562, 894 | 3.2 |
| 8,331 | 8,015 | 320, 457 | 372, 791 | 3.4 |
| 7,859 | 8,056 | 265, 436 | 313, 664 | 2.6 |

Throughput and recovery meet their targets of 85% and 5 s. **Refusals miss 200 ms.** A served request takes only 50 ms longer than a refused one, so the delay precedes the
proxy's queue: it is in the proxy's one thread or in the load generator, and these runs do not tell which. [It was the thread](leader-speed.md#the-ledger-and-the-api). On 8 shared CPUs, two runs served 63 and 57% of the peak, with
refusals after 1.6 and 1.5 s.
