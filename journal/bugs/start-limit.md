# HAProxy and nbdkit stayed down if their address appeared late

**Found by.** a model-run test of what the code assumes about outside software (assumptions/04)

**How it showed.** Both units were `failed` after five starts.

**Cause.** systemd's default start limit.

**Fix.** `StartLimitIntervalSec=0` and `RestartSec=1`. HAProxy's are in a drop-in of their own, because a change of
the existing one restarts it.

**Test.** `test_systemd_never_gives_up_on_a_unit` in `tests/deployment/test_generation.py`. The find's script names
each file that it installs, so a copy with the new files was run.
