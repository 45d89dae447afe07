# A migration could lose flows that the kernel was rehashing

**Found by** a model-run review of the data path, by reading.

**Symptom.** Just after a guest's set had grown past a resize, 19 of 160 exports omitted flows, up to 3,082 of 12,300. The destination would
drop their replies. The saved copies of a server's sets are read in the same way.

**Cause.** The kernel resumes a dump at an index, and a resize changes the order. The dump then repeats as many elements as it omits.

**Fix.** `list_expiring_keys` dumps again if a key repeats, three times at most, and returns the union. Then 0 of 160 exports omitted a flow.
Flows that expired during a dump displaced none in 8 tries.

**Cost.** Another dump in such a pause, about 25 ms for 12,300 flows on a busy machine.

**Test.** `test_export_repeats_a_dump_that_a_resize_has_reordered` in `tests/agents/test_udp_flows.py`, which plants the repeats.
