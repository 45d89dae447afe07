# Full accept queues made the pause exceed its limit

**Found by** `test_accept_queue_moves_with_its_data` on a machine with 45% steal: 80 connections took over 350 ms. Before the changes to sockets they took 175 to 323 ms there.

**Cause.** A replay reserves more buffer than its data needs. The peer fills the rest, so each migration had more to move than the last: 1.3, 2.4 and 4.2 MB in that test, even after the first change.

**Changes.** Segments have 15,800 bytes, where 8,192 took 16 KiB in the kernel too. They need 1.1 times their data (measured from 40 KB to 2 MB, with four buffer sizes). The destination, which checks its queues,
now reserves 1.4 times, and the source twice. The three migrations move 1.3, 2.0 and 2.4 MB. The third took 125 ms, and 150 and 156 ms in two runs before, all at a load of about 50 on 32 cores.

**Wrong guess.** The streams' threads are not real-time, but six busy processes on the test's two CPUs added at most 35 ms. The rest is about 100 ms of CPU and link time, so a host that takes the CPU away
for 250 ms still aborts the migration.

## A ping that seemed late
`test_stalled_system_disk_of_the_source_does_not_lengthen_the_pause` saw round trips of 0.7 to 1.4 s, once with a switchover of 60 ms. The test runs `ip route` in the event loop that also receives the pings,
and `ip` waits for the kernel's global RTNL: 3.5 ms at the median, and up to 335 ms in 1,172 calls on a busy machine. That is the probable cause; ten runs on contended CPUs did not reproduce the failure. The pings now use the kernel's
arrival time. Stalls of the file system under the runtime directory were another guess, and did not show (at most 9 ms).
