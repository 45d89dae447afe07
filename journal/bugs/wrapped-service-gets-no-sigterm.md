# A service that a shell script starts gets SIGKILL without SIGTERM

**Open.** Found by a model-run test, `clients/18`.

**How it showed.** No old service ran its SIGTERM handler, although `stop_timeout_s` was 30. The upgrade reported
nothing.

**Cause.** `stop` in `node/supervision/process.py` signals only the main process. The shell exits at once, and its exit
sends SIGKILL to the process group.

**The fix left to try.** When the main process exits during a stop, send SIGTERM to its group, and wait for the rest of
`stop_timeout_s`. No fix has been tried, for lack of time.

**Test.** `test_service_that_a_shell_script_starts_gets_sigterm`, in `tests/drivers/test_static_known_issues.py`.
