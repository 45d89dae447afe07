# Own code against libraries

The decisions in this table come from reading the code. The sections below it have measured ones.

| Code | Candidate | Decision |
|---|---|---|
| Nine backoff loops | tenacity | Six now use `rpc.backoff.Backoff`. tenacity wraps a call, but three of them wait on a timer, an event or a process's exit. The orchestrator's three keep their fixed delays: it runs in the simulator, whose runs must repeat for a seed, and one leader has no peers to spread |
| `TaskSet` | `asyncio.TaskGroup` | Kept, and [a failure now ends the process](background-tasks.md) |
| Two HTTP operation tables | Litestar | Kept. The tenant API selects its operations and row formats by the version state that each request pins, and both APIs' errors are released behaviour that a port would have to reproduce |
| Descriptor store, supervision | systemd's store | Kept. It belongs to one unit and is passed only at that unit's start, while a handoff runs two processes at once. The lab's nodes have no systemd. The [descriptor holder](descriptor-holder.md) outlives the node agent instead |
| Database pool, RPC framing, NBD client | | Kept: a late commit must end its connection, and a handoff passes their state |

Two unclear names stay because released formats contain them: the column `spare_host`, and `sole` in the
registration message and in `Service.register`, which users implement.

The timings below are CPU times from a shared machine with a load average of 40 to 90, alternated. Every run is listed.

## Routes and links: pyroute2 0.9.8 is too slow, and lacks the tunnel

`python -m benchmarks.route_libraries`, with the 60,000 routes of a region's network node.

| Three runs each | Own code | pyroute2 |
|---|---|---|
| Import and first socket, ms | 6.0, 5.9, 4.7 | 113, 115, 79 |
| Private memory after that, MiB | 0.7 | 11.6 |
| Write the routes, s | 1.36, 1.40, 1.29 | 15.8, 15.3, 14.7 |
| First dump, s | 0.60, 0.43, 0.56 | 4.0, 2.5, 3.5 |
| Repeated dump, as in each audit, s | 0.23, 0.20, 0.20 | 4.8, 3.4, 4.4 |
| Look up 200 links, ms | 1.6, 1.5, 1.6 | 207, 182, 211 |

**Kept.** The comparison favours pyroute2, whose routes had no tunnel: it names `LWTUNNEL_ENCAP_IP`, but its `rtmsg` has
codecs only for MPLS, SEG6 and BPF, and the request ended in a `KeyError`. So the overlay's routes would still need their own
packing. An audit every 15 s would block a network node's loop for 4 s. A host has two processes that would import it, the
network agent and the hypervisor: 22 MiB more, or 43 GiB in a lab of 2,000 hosts, and 0.1 s more for each successor's start.
The own code's cache of parsed routes costs 20 MiB more than pyroute2 at this size, on network nodes only.

## HTTP clients

The product had a client of 196 lines on httptools, for the API probes and the lab's load.

| CPU time for one GET over TLS, µs | Three runs |
|---|---|
| Own, 8 at a time | 72, 32, 28 |
| aiohttp 3.14, 8 at a time | 166, 98, 94 |
| httpx, 8 at a time | 1,543, 1,204, 1,277 |
| Own, one at a time (nine runs) | 56 to 134 |
| `http.client` in a thread, one at a time (nine runs) | 208 to 345 |

**The probes now use `http.client`.** They send about 270 requests a second, one at a time for each replica, so this costs
7% of a core where httpx needs a third. aiohttp would cost 3%, but adds nine packages, five of them native, which every
operator would have to pack into the upgrade from 0.2.1. It also repeats an idempotent request on a lost connection, which hides
what a probe is looking for.

**The lab's load generator keeps the own client,** which has moved to `hitless_lab/load`. A replacement on aiohttp was built
(110 lines: a middleware against the repeats, and trace hooks for the limit of 8 handshakes). An open load ran for 7 s against a
trivial server that was stopped for 2 s:

| Requests/s | Client | CPU for a request, µs | Slowest request, s | Failed requests |
|---|---|---|---|---|
| 2,000 | Own | 174, 135, 144 | 2.00, 2.00, 2.01 | 0, 0, 0 |
| 2,000 | aiohttp | 296, 380, 357 | 3.59, 4.24, 3.63 | 0, 117, 0 |
| 6,000 | Own | 116, 119, 109 | 2.01, 2.01, 2.01 | 0, 0, 0 |
| 6,000 | aiohttp | 280, 340, 273 | 6.82, 8.01, 6.04 | 40,592; 27,122; 22,807 of 42,000 |

At the region's rate aiohttp reports an outage of 2 s as one of 4 s, and A1's limit is 5 s. It would make the checker blame
the cloud for the client's backlog. An earlier run of this experiment kept only its last lines, which agree.

## The HTTP server uses only uvicorn's public interface

It subclassed `HttpToolsProtocol`, overrode `_start_asgi_task` and the parser's callbacks, and changed the requests' state.

| Option | Server's CPU for a trivial request, µs | |
|---|---|---|
| The subclass | 75, 39, 45 | Breaks silently when uvicorn changes |
| **A protocol in front of uvicorn's, with a second parser, and a wrapper of the application** | 77, 45, 37 | Chosen; the difference is below the noise |
| uvicorn's h11 protocol behind it, which would limit headers and pipelines by itself | 130, 146, 163 | Triples the cost, on the tenant API's path |

What remains of uvicorn is its constructor and the methods of `asyncio.Protocol`. The limits' code has grown by about 100 lines.
One cost: if a client pipelines a request behind a stream and then disconnects, uvicorn logs the stream as an incomplete response.
