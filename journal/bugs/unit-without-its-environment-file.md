# A unit on the old release counted as upgraded

**Found by** a model-run test, `clients/06`.

**Symptom.** Without a `daemon-reload`, a unit restarted on release 1, was reported on release 2, and the contract ran
beside it.

**Cause.** The node agent took the header of the environment file for the release of every later invocation, and never
checked that the unit reads the file.

**Fix.** Before it stops anything, a switch compares the loaded unit's `EnvironmentFiles` with that path, and looks for
later files that set the same variables. A component without `environment` is exempt, since its file changes nothing.

The preflight makes the same check for the running units.

**Cost.** One `systemctl show` for each switch.

**Tests.** `test_unit_is_switched_only_if_it_reads_its_file`.

**Limit.** A unit that reads the file and ignores its variables is found only by a `readiness_command` that checks the
version.
