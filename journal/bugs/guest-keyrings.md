# Guests of different tenants shared a keyring

**Found by** a model-run test of the guests (guests/07): one guest read another's key.

**Cause.** The session keyring is inherited across namespaces and user IDs.

**Fix.** A seccomp filter makes `add_key`, `request_key` and `keyctl` fail with ENOSYS, in each ABI of x86, Arm and RISC-V. A new session keyring was
rejected: the user keyring outlives a guest, and its user ID is reused.

**Cost.** Guests have no keyrings, which could not migrate anyway. A running process guest keeps its access until it migrates or ends.

**Test.** `test_guest_has_no_keyring`. guests/07 expects the first guest to hold its key, so an adapted copy also accepts ENOSYS.
