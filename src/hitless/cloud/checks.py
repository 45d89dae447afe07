"""Queries that agents answer through the node agent. The same in every release; MessagePack."""

from hitless.protocol.configuration import Strict

FLOWS_QUERY = "flows"  # network_agent: the kernel's active rules and routes are the desired ones.
ATTACHMENTS_QUERY = "attachments"  # storage_agent: its attachments are adopted and consistent.
# compute_agent: each guest that should run here does, and has its attachment and its port.
GUESTS_QUERY = "guests"


class CheckReply(Strict, frozen=True):
    problems: tuple[str, ...]
