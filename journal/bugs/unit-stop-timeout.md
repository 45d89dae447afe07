# `stop_timeout_s` killed no unit

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** A release that ignored SIGTERM failed its rollback on every node.

**Cause.** The timeout ended only `systemctl`.

**Fix.** A unit that is still stopping then gets SIGKILL. With `KillMode=process` or `none`, only its main process
does.

**Test.** `tests/deployment/test_systemd_switch.py`:
`test_unit_that_ignores_sigterm_is_killed_after_its_stop_timeout`.

**Rerun.** The script that showed the bug passes.
