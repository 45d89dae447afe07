# Patroni could not fail over between the two rendezvous

**Found by.** Reading (K18), and a model-run test of the operator's tools

**How it showed.** When the primary's machine died there, no standby was ever promoted.

**Cause.** The script had stopped the failure detector and moved the link `current`, through which Patroni runs its
`pre_promote` script.

**Fix.** Both now follow the second rendezvous. The other two nodes still wait for the third, but with a working
database.

**Test.** The same test as in [wrong-file-leaving-patroni.md](wrong-file-leaving-patroni.md). The tester's script
kills the node when the link moves, which is now [the remaining window](node-lost-while-leaving-patroni.md).
