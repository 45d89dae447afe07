# QEMU guests miss the pause limits (open)

**Found by** model runs of `qemu.toml` (K8, [qemu-runtime.md](qemu-runtime.md)).

**Symptom.** On 8 cores every run paused a guest for 473 to 764 ms. On 32 cores some did: 319 ms, and 543 ms in a migration.

**Likely cause.** The guests are emulated, and a replaced QEMU process needs CPU time before its guest answers again. KVM was
never available, so nothing is known about it. No fix was tried since.

**Test.** `tests/lab/test_open_bugs.py`, `test_qemu_guests_keep_their_pause_limits_on_8_cpus`. It failed as expected in one run on a shared machine.
