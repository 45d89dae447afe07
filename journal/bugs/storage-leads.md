# Two suspected faults of the NBD client that lose nothing

**Found by** model-run reviews of the data path, by reading.

**A link cut in the handshake** ends the client's connection after 2 s, while the server has the export's lock. It did not keep the lock for 20 s: its reply is unacknowledged, and the first retransmission
after the outage gets a RST. `test_link_cut_in_the_handshake_leaves_no_lock` shows this with a server timeout of 900 s.

**Keepalives can end a connection without the fence.** That reproduced on a bare socket: after 40 s of silence and 22 probes, a write without a route ended it. Slower probes would only delay this, since the kernel
counts them until an ACK arrives. The server has ended its side after 20 s, so the client would get a RST anyway. In both cases the server's lock orders the old writes before the new ones. Only a comment changed.
