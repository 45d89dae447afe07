# The repair after `nft flush ruleset` readmitted closed connections

**Found by** a model-run test of the network (network/06).

**Symptom.** After a flush and its repair, a connection to port 40000 worked again although its rule had been removed.

**Cause.** Only the kernel's set `served_ports_ADDRESS` said that the connection was inbound, and the repair created it empty.

**Fix.** `SavedFlows` copies a server's served ports and exceptions to the runtime directory: every second, and before a
rule change is reported. Sets that lack the server's marker are restored from the copy before any rule refers to them.

**Cost.** Three dumps and one write a second for each guest that ever had a rule for an ephemeral port. Large sets are
copied less often, in at most 5% of the agent's time.

**Second fix.** A port that accepted its first connection after the last copy was forgotten. The guard's table, which
no flush deletes, now records each interface's ports that sent SYN+ACK in the last hour, and the restore adds them. A
server gets its first copy before any rule admits a connection. This costs one test of the TCP flags for each packet.

**Limits.** A guest's own UDP flows are not copied, and resume with its next datagram. The guard holds 1,048,576 ports
for all guests. It ends with its agent's sockets, so only the copy is left if the node agent dies too.

**Tests.** `test_directions_of_connections_outlast_a_flushed_ruleset` and
`test_connection_from_after_the_last_copy_ends_with_its_rule` in `tests/agents/test_guest_sets.py`.

**Rejected.** `tcp_diag` in the guest's namespace sees no socket of a QEMU guest.

**Reruns.** network/06 passed.
