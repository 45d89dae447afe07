# A closed relay keeps a member

**Fixed.** An upgrade of 1,200 hollow hosts paused for good with `member_unreachable`. One host's network agent sent heartbeats, and its other three members were reachable.

**Cause.** The event loop accepts a connection one to three iterations before its protocol joins the listener's set. A listener that closed in between served that connection from then on.
Here it was the old compute agent's relay, which went on answering the member and forwarded nothing, so the member never reconnected. A real predecessor exits and so closes
the connection. A hollow one does not, and neither does a fenced compute agent, which closes its relay too.

**Fix.** A connection that joins a closed listener is closed. `test_closed_listener_serves_no_connection_that_it_was_accepting` failed on both event loops.

The earlier pause of 4,000 hollow hosts fits this: it began after the first thousand hosts and never ended. Its blocker was not recorded, so that is not proven.
