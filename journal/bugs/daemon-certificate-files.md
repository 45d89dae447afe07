# Invalid certificate files of a database agent or standby server went unreported

**Found by** a model-run test of the operator's tools (operator/05). The upgrade then rebooted that node, whose daemons did not start.

**Cause.** Those daemons were judged by a handshake, which presents the last valid certificate from memory.

**Fix.** The node agent reads `server.toml`, `server/server.toml` and `database/database.toml` beside its own certificate, and verifies the files that they
name, for `hitless check` and the metrics. No message changes, and it also covers a stopped daemon.

**Cost.** Configurations in other places than those of `hitless deploy` are not found.

**Test.** `test_invalid_certificate_file_of_another_daemon_is_reported`. operator/05 passes.
