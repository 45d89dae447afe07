"""The queries that a node agent answers itself, whatever release its services run."""

import msgspec

from hitless.protocol.node_api import NodeApi, NodeRefusedError

NODE_AGENT = ""  # The `component` of these queries.
USAGE_QUERY = "usage"
# The argument is a prober's IPv4 address. The first query starts a capture of its probes, and each
# later one returns the ProbeTrace since the previous one.
TRACE_QUERY = "trace"
PING_QUERY = "ping"  # Returns the cause for each component whose process does not answer.


class ServiceUsage(msgspec.Struct, frozen=True):
    """A serving process and its descendants. Guests are in other PID namespaces, and excluded."""

    release: str
    incarnation: str
    memory_bytes: int = 0  # Anonymous and swapped. A guest's mapped RAM is neither.
    descriptor_count: int = 0
    cpu_s: float = 0
    cpu_wait_s: float = 0  # Of its current threads, runnable without a CPU.
    system_cpu_s: float = 0  # The part of `cpu_s` in the kernel.


class NodeLoad(msgspec.Struct, frozen=True):
    """What tenants make a node do: their work arrives as packets, and a guest has an interface."""

    monotonic_s: float
    packet_counts: dict[str, int]  # Received and sent, by interface.
    byte_count: int


class NodeUsage(msgspec.Struct, frozen=True):
    hardware_class: str
    boot_id: str
    services: dict[str, ServiceUsage]  # By component.
    load: NodeLoad | None = None  # None from a node agent that measures no resources.
    restart_counts: dict[str, int] = {}  # By component: exits that no step has asked for.


class ProbeTrace(msgspec.Struct, frozen=True):
    is_complete: bool  # The capture has missed no packet since the previous query.
    # The prober's port, is_reply, is_outgoing and the node's real time in nanoseconds.
    packets: list[tuple[int, bool, bool, int]]


async def fetch_usage(nodes: NodeApi, node: str) -> NodeUsage:
    """Raises NodeUnreachableError. A node that refuses the query reports only incarnations."""
    try:
        reply = await nodes.query(node, NODE_AGENT, USAGE_QUERY)
    except NodeRefusedError:
        status = await nodes.get_status(node)
        services = {
            process.component: ServiceUsage(process.release, process.incarnation)
            for process in status.processes
            if process.phase == "serving"
        }
        return NodeUsage("", status.boot_id, services)
    return msgspec.msgpack.decode(reply, type=NodeUsage)


async def ping_services(nodes: NodeApi, node: str) -> dict[str, str]:
    """Raises NodeUnreachableError. A node that refuses the query reports no component."""
    try:
        reply = await nodes.query(node, NODE_AGENT, PING_QUERY)
    except NodeRefusedError:
        return {}
    return msgspec.msgpack.decode(reply, type=dict[str, str])
