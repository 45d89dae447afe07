# HAProxy ran as root

**Found by.** a model-run test of what the code assumes about outside software, as a lead

**How it showed.** The public listener had every capability, beside the database's passwords.

**Cause.** The generated configuration replaced Debian's, which names the user.

**Fix.** `user`, `group` and `chroot`, as in Debian's. Renewed certificates arrive through the admin socket, so they
need no file.

**Test.** `test_proxy_has_no_privileges_and_sees_no_secret` in `tests/security/test_listener_limits.py`.
