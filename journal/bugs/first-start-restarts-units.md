# A node agent's first start restarts the running units

**Open.** Found by a model-run test, `clients/14`.

**How it showed.** The node agents of a role's two nodes were started together, and both units restarted at once.

**Cause.** `SystemdSupervisor._start_selected` restarts a unit whose release is unknown.

**The fix left to try.** Adopt a ready unit as the initial release if no state directory exists. No fix has been tried,
for lack of time.

**Test.** `test_first_start_adopts_a_running_unit`, in `tests/node/test_known_systemd_issues.py`.
