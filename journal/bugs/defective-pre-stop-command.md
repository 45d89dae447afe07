# A defective `pre_stop_command` blocked the rollback

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** It passed every gate, and then failed the rollback and the corrected release.

**Cause.** The command first runs when its release ends, and nothing could replace it.

**Fix.** After a failure the target release's command runs, unless this is an upgrade with the same command. A
rollback to a release without one goes on.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_defective_pre_stop_command_does_not_block_the_rollback`.

**Rerun.** The script that showed the bug passes.

**Later.** A model's reading found that a correction which drops the command, or its component, was still blocked, since it
lists the defective release in `upgrades_from`. It now goes on if the two releases have a source in common. The node cannot tell
that from a later release with several sources, which then also goes on. Test: `test_only_a_correction_can_drop_a_failing_pre_stop_command`.
