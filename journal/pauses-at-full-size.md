# Handoffs pause guests for over 200 ms at Morrow's size (open)

**Found by** model runs of `morrow.toml` (K1).

**Symptom.** Pauses of 252 to 459 ms in 3 of 3 runs on one machine, where 0.1.0 passed 3 of 4. With cheaper probes, on two
idle machines of 32 cores, 4 of 5 runs failed (261 to 429 ms). 400 and 2,000 hosts on separate machines had 805 and 658 ms.
One run of 72 hosts and 800 guests had 201 ms.

**Cause.** Not established. Most runs broke first early in the hosts' phase, while network nodes were switching too. The
suspects are the kernel's packet path, and locks of the one kernel that the lab's hosts share ([lab.md](lab.md),
[bulk-load.md](bulk-load.md)). Two failures had no stolen CPU time.

**Tried.** Cheaper probes, and `prepare_concurrency` 4 (248, 382 and 273 ms). Neither helped. No trace of a paused guest's
packet has been taken, and the scenario has not run since the network agents' [fix](blocked-network-node.md).

**Test.** `tests/lab/test_open_bugs.py`, `test_handoffs_at_morrows_size_...`. **It has not been run**, because the machine was overloaded; its scenario loads.
