# A patch release was refused for a schema step that it would not run

**Found by** a model-run test of the operator's tools (tools2/04).

**Symptom.** The static driver refused a release of the same `cloud_format_version` whose step named a role without nodes.

**Cause.** Its check lacked the preflight's exemption.

**Fix.** It has that exemption.

**Cost.** None.

**Test.** `test_patch_release_needs_no_node_for_its_steps`.
