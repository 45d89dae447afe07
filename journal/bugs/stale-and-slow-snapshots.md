# A snapshot outlived a fix of the replay, and a slow one blocked every server (fixed)

**Found by** a model's review of the code. Neither was shown on a running system.

**Cause.** A snapshot's key had the version and the state's types, so a corrected replay under the same version kept the wrong state. A read that always timed out was
repeated for ever, and a failed save was repeated silently each second.

**Fix.** The key covers the sources of `orchestrator/model`. After five failed reads the server replays the journal. A failed save is logged, and repeated after 30 s.

**Cost.** A server that starts during an outage of the database may replay the whole journal.

**Tests.** `test_snapshot_whose_read_always_times_out_is_ignored`, `test_format_depends_on_the_code_of_the_replay`.
