# The password in a health URL reached logs and viewers

**Found by** a model-run test of the connectors (connectors/14).

**Symptom.** It was in the server's log, `/v1/status` and `/v1/history`.

**Cause.** The blocker of a failed probe quoted the URL, in the static and in the built-in driver.

**Fix.** Blockers name only the setting, since a path or a query can hold a token too. An invalid `health_url` is
refused at the start without being quoted. The probe's timeout now covers the whole response, which could be endless.

**Cost.** Journals and backups that were written earlier keep the password: change it.

**Test.** `tests/drivers/test_static_traffic.py` and `tests/drivers/test_builtin_health.py`.

`tests/lab/test_control_reboots.py` still expected the URL in the one of its two outcomes that is rare, and failed when that
occurred. It now expects the key's name.
