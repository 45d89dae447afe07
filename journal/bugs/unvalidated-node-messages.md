# One host's message stopped all routes, or ended the conductors

**Found by** model-run tests, `routes/01` and `routes/02`, and a lead of the same run.

**How it showed.** A host registered `tunnel_address = "host-0.tenant"`, and no network node got another route. One
heartbeat with a long incarnation, a NUL or an epoch of 2⁶³ ended each conductor. A host could also acknowledge a lowered
cap for another node's member.

**Cause.** The conductor passed those fields unchecked to statements and replies that all nodes share. The driver stored
an acknowledgement for whatever incarnation a node's reply named.

**Fix.** `compat/validation.py` bounds each field of a registration and a heartbeat, and the incarnations of one node. An
invalid address that an older conductor has stored withdraws only that host's routes. The driver accepts only the
incarnation that it asked about. The configuration is not refused at loading, since a hypervisor that exits over an
address would harm its guests; the agent logs the refusal.

**Cost.** A set lookup for each heartbeat. No format changes.

**Left.** A host can register any number of valid members, slowly filling that table.

**Tests.** `tests/control/test_untrusted_hosts.py`, which also sends every kind of message with each field at its boundaries.
