# A renamed component that kept its unit was stopped

**Found by.** A model-run test of the operator's tools, on real systemd.

**How it showed.** The gate failed, and so did every restore. The canary stayed down.

**Cause.** A switch removed the old name last, which stopped the unit that the new name had just started.

**Fix.** A component whose unit another one takes over is removed first.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_renamed_component_keeps_its_unit`.

**Rerun.** The script that showed the bug passes (1 run).
