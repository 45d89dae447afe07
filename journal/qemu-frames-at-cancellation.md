# A cancelled replacement or migration lost frames inside QEMU

**Found by** reading QEMU's source (K7), and then reproduced by the test below.

**Cause.** At its stop, QEMU purges the frames that found the guest's receive queue of 1,024 full. The hypervisor's log of 8,192 frames was also shorter
than QEMU's two queues of 10,000.

**Fix.** After a cancellation with a full queue, the hypervisor sends every unreceived frame again. The log holds 32,767.

**Cost.** In that case a frame that QEMU had kept arrives twice, and the repeated ones come late. The log takes up to 50 MB during a move.

**Wrong guess.** The test first counted replies, and got 964 of 2,000 with or without the fix. The guest itself drops them, in its socket and its transmit
queue. It now checks the guest's memory. The two pings that `qemu.toml` once lost are still not explained.

**Test.** `test_cancelled_replacement_keeps_more_frames_than_the_receive_queue`. `test_frame_log.py` expects the new length.
The duplicates are still open, and no fix was tried: `test_cancelled_replacement_delivers_no_frame_twice` is expected to fail. It showed them in 1 of 3 runs.
