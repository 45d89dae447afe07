# Network nodes' agents missed pings and heartbeats on a busy machine (partly open)

**Found by** model runs of `morrow.toml` (K39), and seen again in small labs that ran beside many others.

**Symptom.** Only network nodes' agents fell silent ("did not answer ping in 2 s", "sends no heartbeat"). Upgrades paused,
and at 9,000 guests the watchdog killed the agents.

**Likely cause, not proven by a trace.** They renewed their health addresses every 2 s and wrote each route on the event loop.
Both wait for the RTNL, which all namespaces of a lab share, and which the creation of guests holds. An idle host's agent
makes no such call. The first guess, the cause of [rule-starvation.md](rule-starvation.md), was wrong: network nodes load no
security rules.

**Fix.** A thread with its own socket does the renewals and the route changes. A revision counts as applied only after it.

**Second fix.** A successor's start had one write left, the renewal of addresses that it already held. That goes to the thread too, so
neither an upgrade nor a restart within the addresses' 6 s needs the RTNL to start.

**Open.** A withdrawal, a return and a repair still wait for it on the event loop. A thread would keep the heartbeats going, but not the node in
service: the addresses expire after 6 s without the RTNL, and a withdrawal would queue behind the thread's route changes. A first start must create
the overlay, for which the kernel has no other way. All [nine later runs](pauses-at-full-size.md#the-trace) of `morrow.toml` created their guests and upgraded
every host, but their agents' logs were not read.

**Cost.** One thread, and a thread switch for each batch of routes.

**Tests.** `tests/agents/test_blocked_kernel.py`; its last test, of a withdrawal, is the expected failure.
