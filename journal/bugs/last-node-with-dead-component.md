# A role's last node was cordoned because one of its components was dead

**Found by** a model-run test of the operator's tools (tools2/02).

**Symptom.** With a crashed exporter, `host cordon` and a rollback took the last web server out of its balancer.

**Cause.** The check of the peers applied only to a node all of whose components served.

**Fix.** It applies if any does. A peer counts if it serves those components, or all of its own, so a release that breaks one
component everywhere can still be rolled back.

**Cost.** None.

**Test.** `test_node_with_a_dead_component_still_counts_as_the_last`.
