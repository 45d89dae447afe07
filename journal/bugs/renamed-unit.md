# A release with another unit left the old one serving

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** After `finalize`, release 1 still gave half of the responses.

**Cause.** A supervisor was replaced only if the switch method changed.

**Fix.** It is replaced whenever the unit changes, which stops the previous one.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_release_with_another_unit_stops_the_previous_one`.

**Rerun.** The script that showed the bug passes.
