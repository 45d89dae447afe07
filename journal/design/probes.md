# Evidence that no tenant controls

**Problem.** The gates pinged tenants' guests. Guests without an ICMP rule left the baseline, an empty baseline passed,
and one tenant's flood paused a good upgrade. Nothing tested the API's tenant routes, restarts or leaks.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| What to probe | Guests of the driver's own tenant, placed by SQL where the scheduler is the released one | Tenants' guests: their rules and load decide the result |
| Which network node lost a probe | A capture in each node agent | Loss against the past: six nodes dilute 0.5% to 0.17%. The network agent's trace, now deleted: the release under test reported on itself |
| Which scheduler works | The probe guest's pool names the one that may place it | Ordinary creates: any healthy scheduler hides a broken one |
| Which conductor works | A query that runs its codec and handlers | Agents' own requests: they leave a conductor that restarts |
| The gate with `--soak 0s` | A TCP ACK to an ephemeral port, which the reply rule admits | A probe guest on each host: a boot takes 50 to 100 ms |

With httpx for the API probes, the prober of a 3-host lab used 0.58 cores. It now uses the lab's small HTTP client; the gain was not measured.

## What the catalogue found

The first full run had two labs on each 8-core machine, which saturated them.

- All three leaks before activation passed their canaries, and were found after 85 to 167 s on every node. The analysis compared a canary's
  growth with the other nodes' *level*.
- A busy loop reached a second host. An allowance of 40 µs for each packet left only 0.37 cores of it; it is now 15 µs.
- A trigger that adds 80 ms to each update was missed, and one run paused in the expansion's soak, before its defect ran: read latency rose from 29 to 134 ms.
- With two hardware classes, each canary is restored on its own evidence. In two runs the second still ran the release 12 s after the pause.
- The checker passed a run whose defect never ran, and took a canary's restoration for maintenance during a pause. Both are fixed.

## What independent defects found

Eight of the first eleven passed their canaries, and a ninth in the next round. Nearly all had one cause: each probe used one default value of a feature.

| Defect | Now probed |
|---|---|
| A constraint rejects long labels | Empty, longest and non-ASCII values |
| Volumes over 2 GiB do not attach | Volumes of 5 GB, and offsets beyond 32 bits |
| A conductor truncates port ranges | Ranges and source networks; the driver compares the conductor's reply |
| The scheduler ignores groups | A placement that must be refused |
| Lists omit their next page | Two pages; also volumes, groups, idempotency keys and an invalid token |
| Fragments, or packets between guests, are dropped | Both. No capture shows their network node, so the role's past is the only comparison |
| Guests freeze for 400 ms every 5 s | Stalls, in blocks of 10 s: under a fifth of the 1 s blocks were worse |
| Old guests are deleted | Guests that the hypervisor no longer knows |

The catalogue then ran on saturated 4-core machines, and missed three:

- Dropped packets between guests reached all network nodes. Probably the residents' few flows were hashed past the canary; this was not verified. Each short-lived guest now adds a flow,
  and two further runs stopped the defect.
- A busy loop got less CPU time than the allowance for its node's packets. Counting an always runnable service as a whole core found it only after its soak.
  Capping the allowance at ten times the service's kernel time found it in 23 s. A lower minimum effect was rejected: a good API rose by 0.14 cores in a run at Morrow's size.
- A trigger that fails 1% of updates passed the expansion's soak, and was found after 341 s. A soak now lasts while a required ratio's last two blocks are worse.
  Simulated with five writes a second, that finds 97% instead of 39%. One further run stopped it after 53 s.

## The built-in driver's probes

| Metrics | Probe | Rate |
|---|---|---|
| `api.*` | Writes through each replica, read back through all, with empty, longest and non-ASCII values; each tenant `GET` route in its OpenAPI document | 60 reads and 30 writes a second for each replica |
| `api.resource_errors` | A volume or group is created twice with one idempotency key, read with a valid and an invalid token, and deleted. Servers are listed in two pages | 1 a second for each replica |
| `conductor.*` | An agent's requests, through that conductor's codec and handlers. The reply must have the guest's memory, volume size and rules | 10 a second |
| `scheduler.*`, `guest.*`, `rules.change_failures` | A guest with a volume of 1 or 5 GB is placed by one chosen scheduler, boots, gets other rules and is deleted | 3 a second in all |
| `scheduler.violations` | A guest that asks for the host of a member of its group must stay pending | Continuous |
| `guest.losses` | Any guest that should run on the host, and that its hypervisor no longer knows. A guest that exits does not count | 1 query a second |
| `packets.*`, `connections.*`, `rules.denied_passed` | SYNs, and full-size TCP, UDP and ICMP packets, to a guest that stays through the host's handoff. Its 71 rules have port ranges and source networks | 300 a second for each host, 2,000 in all |
| `packets.stalls` | Half a second in which one of those packets takes 200 ms longer than on most hosts, or a fifth are lost | |
| `peers.*`, `fragments.*` | Probe guests send each other datagrams, to private and floating addresses, and echo fragmented ones. Losses that no single host explains count for all network nodes | 40 and 5 a second for each host |
| `volume.*` | That guest writes a block, and reads the previous one, 4 GiB away | 20 a second for each host |

Each latency is also tested at its 10th percentile, as `NAME_p10` with a factor of 1.5, where a delay of every request shows even on a saturated machine.

The network nodes' node agents record each probe that enters and leaves, so a loss or delay counts for one node. The
schedulers and conductors of version 0.1.0 cannot be probed singly, so a canary's failures are then compared with zero.
