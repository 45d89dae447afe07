# Own code against libraries

No replacement was built or timed; these decisions come from reading the code.

| Code | Candidate | Decision |
|---|---|---|
| Nine backoff loops | tenacity | Six now use `rpc.backoff.Backoff`. tenacity wraps a call, but three of them wait on a timer, an event or a process's exit. The orchestrator's three keep their fixed delays: it runs in the simulator, whose runs must repeat for a seed, and one leader has no peers to spread |
| `TaskSet` | `asyncio.TaskGroup` | Kept, and [a failure now ends the process](background-tasks.md) |
| Netlink and routes | pyroute2 | Kept. Each new network agent would import it while it warms up, and the nftables reader, which shares the netlink code, [is on a measured path](../measurements/cpu-scheduling.md#the-api) |
| Two HTTP operation tables | Litestar | Kept. The tenant API selects its operations and row formats by the version state that each request pins, and both APIs' errors are released behaviour that a port would have to reproduce |
| The lab's HTTP client | aiohttp | Kept. The checker must know whether a failed request was sent, and the load limits its own handshakes |
| Descriptor store, supervision | systemd's store | Kept. It belongs to one unit and is passed only at that unit's start, while a handoff runs two processes at once. The lab's nodes have no systemd. The [descriptor holder](descriptor-holder.md) outlives the node agent instead |
| Database pool, RPC framing, NBD client | | Kept: a late commit must end its connection, and a handoff passes their state |

Two unclear names stay because released formats contain them: the column `spare_host`, and `sole` in the
registration message and in `Service.register`, which users implement.
