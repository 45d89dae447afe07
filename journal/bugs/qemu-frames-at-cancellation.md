# A cancelled replacement or migration lost frames inside QEMU, and then repeated too many

**Found by** reading QEMU's source (K7), and then reproduced by the tests below.

**Cause.** At its stop, QEMU purges the frames that found the guest's receive queue of 1,024 full. The hypervisor's log of 8,192 frames was also shorter
than QEMU's two queues of 10,000. The first fix sent every unreceived frame again, including those that the `filter-buffer` had kept, so they arrived twice.
QMP does not tell how many it holds.

**Fix.** The log holds 32,767 frames. A `filter-dump` after the buffer writes 17 bytes to a memfd for each frame that passes, so that file's size at the stop counts them.
After a cancellation the hypervisor repeats only those that passed and that the guest did not receive.

Not built: discarding the buffer's frames through a `filter-redirector` and repeating them all. A crash would then lose the kept frames too, and a filter that it left
behind would drop every later frame.

**Cost.** The repeated frames come late. During a move, the log takes up to 50 MB, and each frame costs QEMU a write and 17 bytes. If 0.2.0 recovers from a crash
during a move, the counter stays until that QEMU is replaced.

**Wrong guesses.** The test first counted replies, and got 964 of 2,000 with or without the fix. The guest itself drops them, in its socket and its transmit
queue. It now checks the guest's memory. The test of the duplicates showed them in only 1 of 3 runs, because the guest read a burst as fast as it was relayed.
The buffer now releases the burst at once. The two pings that `qemu.toml` once lost are still not explained.

**Tests.** `test_cancelled_replacement_keeps_more_frames_than_the_receive_queue`, `test_cancelled_replacement_delivers_no_frame_twice` and `test_frame_log.py`.
Without the counter, the second got 50 duplicates in 3 of 3 runs.
