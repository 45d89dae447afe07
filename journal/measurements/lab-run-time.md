# How long a `lab run` takes

The whole run of `morrow.toml` took about 500 s on an idle machine with 32 cores, for an upgrade of 58 s. The aim was half of that. **It was missed on one machine.**

| Stage, s | One machine, `dd99678f` | 39 machines, `morrow-handoff.toml`, the first table's run 2 |
|---|---|---|
| Seed the database; boot the nodes | 10; 36 | 15 together |
| Create the guests, until all answer | 168, of which the API's calls 27 | 53 |
| Connect the probes, and warm up for 20 s | 33 | 32 |
| Upgrade | 94 | 49 |
| Final evidence and check | 50, of which the watcher's 31 | 14 |
| Stop | Over 38: a time limit ended the run at 430 s | Not timed |

Each is one run. The first lost its verdict to that limit. In it a network node's agent was killed for missed pings while the guests started, and a hypervisor near the end, when
the CPUs waited for the disk a third of the time. An earlier run of `8e8b3d18`, under a profiler on a machine with four CPUs stolen, did not end within 560 s and left no output.

## What changed

- **`nft list ruleset` read all of `/proc`.** It names the owner of a table by reading every descriptor of every process, so 406 listings took 60 s: the square of the size.
  The earlier guess, that starting the program was slow, was wrong; `strace -c` showed 2,900 calls of `readlink` for a host with four guests. It now runs with the node's own `/proc`.
  The watcher's last step, which also decodes the captured messages, took 31 s afterwards.
- The initial creates use the load's HTTP client, and tenants and groups are created side by side. The calls took 27 s, but the guests started no sooner.
- A starting lab is polled every 30 ms at first, in place of 200.

## What stands in the way

While the guests start, at 55 a second, 63% of the CPUs are idle. The same guests on 20 kernels start in 53 s with the same storage and database, so the limit is probably a lock of the one kernel. Stopping leaves 85% idle.

Samples of the blocked tasks' kernel stacks, in a lab of 80 hosts and 1,800 guests on a shared machine, name it: the global lock for network configuration (RTNL). Starting guests wait in
`rtnl_newlink`, `__tun_chr_ioctl` and `inet_rtm_newroute`. The stop, of 12.7 s, waits in `rtnl_newlink` and `tun_chr_close`. Real hosts do not share that lock, so only the lab would gain from fewer
netlink requests for each guest. Not tried: making the taps persistent before the stop, so that the kernel deletes many namespaces' devices together; and booting the hosts while the database is seeded, for 10 s.

A small lab has little left. Of `smoke.toml`'s 16 s, the database's seed and the bundles take 1.4 s side by side, the services 2.2 s, the network nodes' delay before their first traffic 2 s, the scenario's
warm-up 3 s, the upgrade 2.5 s, and the final checks 2.5 s, of which one probe of a closed port waits for 1 s.

## Dense hosts

A fleet with two hosts of over 120 guests was `invalid`, because 136 guests lacked fast probes. That scenario was not kept, and the result was not reproduced on idle CPUs. `uneven-hosts.toml`, with two hosts of 125,
passed once on eight shared CPUs before any change. With two consecutive hosts of 135 it failed twice there, and all guests of one lacked pings from another guest, because the CPUs were saturated.

Two possible causes were read from the code:

- **The number of shards followed the mean guests of a host.** It now follows the densest hosts. Its gain by itself was not measured.
- **A host's fast probes begin only one maintenance before its own.** Beginning 2 ms earlier for each guest made things worse, and was reverted. The probes of a dense host then loaded the
  CPUs during several other hosts' handoffs. Alternated on eight CPUs of a busy machine, where a time limit cut off the third pair:

| `uneven-hosts.toml` | Result | Makespan, s | Median host, ms | Pings |
|---|---|---|---|---|
| One maintenance ahead (kept) | pass, pass | 10.6, 9.6 | 92, 93 | 159,000, 135,000 |
| 2 ms for each guest (`c95f577d`) | invalid, fail | 21.9, 26.2 | 594, 787 | 477,000, 592,000 |

A single run before these also failed with that change. The one-machine runs above, and run 5 of [the second table](time-table-2.md), still had it. It affects hosts of over 25 guests, so their upgrades may be slower for it.
