# Copy ahead

## Problem

In `morrow-drain.toml` a host holds its maintenance slot for about 290 s of copying and 300 s of rebooting, and its link idles for the
second half. With 12 slots no planner beats 5.55 h. The host limit exists because few hosts may be *down* or cordoned, and a copy needs
neither. The reboots alone take 2.78 h. The engine's side is in [the page path](page-path.md#copy-ahead).

## Decisions

**A copy ahead is a reservation whose first round has been sent.** The driver keeps reporting it as "reserved". So the code that admits,
starts, cancels and adopts a reservation also does that for a copy, and a switchover needs the same `start_migration` that only a drain
calls. The first proposal was the state "running" with a flag. Every timeout, adoption and clean-up would then have needed a case for it.

**The journal has the hosts, and the ledger the rest.** `CopyAheadStarted` adds a host, and its drain or `CopyAheadDropped` removes it. Every
2 s one pass drops hosts, reserves what is missing and adds hosts. The same pass handles a deleted guest, a new one, an aborted copy and
a new leader. The plan was to drop all copies at a takeover, but with this state keeping them cost less code than dropping them.

**No cordon.** A host counts against the limit from its cordon on. The planner only hides the host as a destination, and a guest
that the scheduler places there is copied by the next pass.

**One long copy of a host at a time, with the whole link, behind all drains.** A drain cannot preempt a copy, so it waits for whatever holds its
destination's link. Four copies at a quarter of the rate would each hold it four times as long. Only copies of up to 2 s share the link, to hide their set-up.
Drains then waited for a link in 0.2 to 0.3% of the slots' time.

**A slot takes the host with the least left to copy, finished or not.** So too small an N costs only what it fails to hide.

**Creates get memory back from the planner, not from the scheduler.** A copy starts only with the whole reserve for creates free, and is dropped once
half is used. A create that aborted copies itself would have to wait for two other hosts inside the scheduler's path. The price: a burst that uses the whole reserve within
about 2 s, or one guest larger than any free space, is refused, as it is beside a drain.

**Cap 4 has no copy ahead.** The cap rises only after the last host, so it stays 4 throughout the upgrade from 4 to 5, and the sources run release 4. `plan` says so.
Refusing the option would have broken a script that passes the same flags to every upgrade.

**A pause drops the copies only after 30 s.** Most pauses end by themselves within seconds, and N hosts' copies are 5 minutes of work.

## Results

[docs/performance.md](../../docs/performance.md#copy-ahead) has the tables, from `69d03d38`. The design was tuned on seeds 1 and 2. Seeds 101 to 110 took 3.47, 3.48, 3.49, 3.47, 3.50, 3.46,
3.50, 3.47, 3.45 and 3.52 h with limit 12 and 16 ahead, against the target of 3.6 h. With 12 ahead it is just missed (3.62 to 3.68 h).

- **Against a higher limit it gains only the peak.** Limit 22 is about as fast, holds less memory and sends 15% less. The mean count of hosts that are down is equal, as it must be:
  400 reboots in the same time. Copy ahead keeps the peak at 12 instead of 21 or 22, and the cordoned hosts at 12 instead of 22. That is why it is off by default.
- **A larger N buys little.** Before the ramp replaced the waves, seed 1 took 4.17, 3.96 and 3.89 h with 12, 16 and 24 ahead, and sent 1.25, 1.32 and 1.48 times the guests' memory:
  the copies wait longer, and their idle rounds add up. The ramp alone then took 16 ahead from 3.96 to 3.55 h.
- **Where a slot's time goes** (seeds 1 and 2, 16 ahead): rebooting 91%, last rounds 7%, guests that were not copied 1.4%, unfinished copies 0.3%, waiting for a link 0.2%.
- The forecast was 1 and 2% short on seeds 1 and 2.
- With the faults of `morrow-drain-faults.toml`, seed 1 ended paused with `insufficient_capacity`: two hosts of the pool of 20 never return, and it then has no room. Without copy ahead the
  second of them happened to come late, and all eligible hosts finished. No other seed was run with faults.
- One more real run, with soaks of 4 s at a load average of 90, failed: a pause of 521 ms in a switchover, and nine probe guests on one host. It was not repeated.

## What failed

- **Copied hosts starved the pool that decides the end.** At first a free slot always took a copied host. A full pool needs evictions or early starts, so it never
  had one, and waited until all others were done. At 92% (seed 1, limit 12, 12 ahead) that took 7.99 h, against 6.43 h *without* copy ahead. Now a pool whose chain outlasts
  the slots' work goes first: 5.35 h. At 85% the first form of that rule took the small pool's hosts uncopied too often (3.52 h against 3.48), because it left out the last rounds.
- **Idle rounds kept busy guests from converging.** They are not counted against the links. A drain starts its largest guests first, so a guest that needs the whole link
  ran beside the idle rounds of 20 others, and lost its whole copy: 15 and 17 aborts in the first 2 hours of two seeds. With such guests last there were none in those two, and a drain
  took 27 and 29 s in its slot instead of 31 and 33. Other hosts' copies to the same destination still cause up to 10 in a whole run.
- **A slow verdict cancelled copies that had nowhere better to go.** On an overloaded machine a host's copies were thrown away twice. They now follow the drains' rule for
  a restart, which needs a better destination and a measured gain.
- **An empty host was chosen in an endless loop.** The selector skips a hidden host only if it has guests. The 16th random crash schedule found it.
- **Two new fields of `Migration` changed a released format,** because the OpenStack driver stores that type. They became the subclass `MigrationAhead`.
- The lab's first run was invalid: its checker wants fast pings for as long as a guest has two processes. The guests of a copied host are now probed from the start, and
  before the drain their pauses have the limit of a handoff.

## Open

- The last rounds are what is left in a slot. Most of that is the working sets of the busy fifth of the guests, which no earlier round can save.
- A QEMU guest is not copied ahead, and the static and OpenStack drivers lack the capability.
