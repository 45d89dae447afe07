# Full accept queues made the pause exceed its limit

**Found by** `test_accept_queue_moves_with_its_data` on a machine with 45% steal: 80 connections took over 350 ms. Before the changes to sockets they took 175 to 323 ms there.

**Cause.** A replayed segment of 8,192 bytes takes 16 KiB in the kernel, so the replay needed a buffer of twice its data, and reserved four times. The peer then filled the rest, and
the next migration had more to move. The new checks added 5 to 10 ms.

**Change.** Segments have 15,800 bytes, which halves their number. They need 1.1 times their data (measured from 40 KB to 2 MB, with four buffer sizes), and the replay reserves twice.
The machine was too noisy to measure the gain in time.
The test still missed the limit on that machine afterwards, in 2 of its 3 cases, so it remains marginal there.
