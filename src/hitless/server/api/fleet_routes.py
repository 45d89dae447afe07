"""The routes for single hosts, members and nodes."""

import msgspec

from hitless.orchestrator.driver import IncompleteGuestIds, Member
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.selectors import SelectorText
from hitless.orchestrator.model.status import HostStatus
from hitless.orchestrator.runtime import host_rollback
from hitless.orchestrator.runtime.survey import list_hosts as list_inventory
from hitless.placement.model import Host
from hitless.protocol.installation import InstallationStatus
from hitless.protocol.logs import DEFAULT_LINE_COUNT, LOGS_QUERY, LineCount, LogReply, LogRequest
from hitless.protocol.node_api import NodeRefusedError, NodeStatus
from hitless.protocol.usage import NODE_AGENT
from hitless.server.api.messages import (
    CheckReply,
    HostsRequest,
    LabelsRequest,
    ReleaseRequest,
    RemoveHostReply,
    RemoveHostRequest,
    Text,
)
from hitless.server.api.routing import Call, Endpoint


async def list_hosts(call: Call) -> list[HostStatus]:
    """Every host, or those that match `selector`, with its labels and its state."""
    if selector := call.get_query_parameter("selector", SelectorText, ""):
        return await call.term.manual.select_hosts(selector)
    return await call.term.manual.list_hosts()


async def label_nodes(call: Call) -> None:
    """Set or remove labels. A running operation follows them at once."""
    await call.term.manual.label_nodes(call.body.nodes, call.body.labels, actor=call.actor)


async def roll_back_hosts(call: Call) -> None:
    """Have the upgrade restore the hosts, each with its reboot and gate, and then skip them."""
    environment = call.term.orchestrator.environment
    await host_rollback.roll_back_hosts(
        environment, call.body.hosts, is_undo=False, actor=call.actor
    )


async def undo_host_rollback(call: Call) -> None:
    """Let the upgrade change the hosts again."""
    environment = call.term.orchestrator.environment
    await host_rollback.roll_back_hosts(
        environment, call.body.hosts, is_undo=True, actor=call.actor
    )


async def get_inventory(call: Call) -> list[Host]:
    """Every host with its guests and their measured dirty rates."""
    return list((await list_inventory(call.term.orchestrator.environment)).values())


async def cordon_host(call: Call) -> None:
    """Keep new guests off the host."""
    host = call.get_path_parameter("host")
    await call.term.manual.cordon_host(host, actor=call.actor, observed=call.get_observed())


async def uncordon_host(call: Call) -> None:
    """Remove the operator's cordon."""
    host = call.get_path_parameter("host")
    await call.term.manual.uncordon_host(host, actor=call.actor, observed=call.get_observed())


async def drain_host(call: Call) -> None:
    """Cordon the host, and reply once its guests have migrated."""
    host = call.get_path_parameter("host")
    await call.term.manual.drain_host(host, actor=call.actor, observed=call.get_observed())


async def rebalance_hosts(call: Call) -> None:
    """Reply once guests have migrated from each pool's fullest hosts to its emptiest."""
    await call.term.manual.rebalance_hosts(actor=call.actor)


async def defer_host(call: Call) -> None:
    """Let the other hosts go on. The deferred host still blocks activation."""
    host = call.get_path_parameter("host")
    await call.term.manual.defer_host(
        host, deferred=True, actor=call.actor, observed=call.get_observed()
    )


async def undefer_host(call: Call) -> None:
    """Return a deferred host to the plan, or update it if no plan will. It has to answer."""
    host = call.get_path_parameter("host")
    await call.term.manual.defer_host(
        host, deferred=False, actor=call.actor, observed=call.get_observed()
    )


async def postpone_reboot(call: Call) -> None:
    """Have the operation, or else the next upgrade, switch the host in place."""
    await call.term.manual.postpone_reboot(call.get_path_parameter("host"), actor=call.actor)


async def unpostpone_reboot(call: Call) -> None:
    """Undo a postponement before its upgrade has started."""
    host = call.get_path_parameter("host")
    await call.term.manual.postpone_reboot(host, actor=call.actor, postponed=False)


async def reboot_host(call: Call) -> None:
    """Drain the host, and reply once its pending reboot is done."""
    await call.term.manual.reboot_host(call.get_path_parameter("host"), actor=call.actor)


async def remove_host(call: Call) -> RemoveHostReply:
    """Fence the host's members, and list its guests."""
    guest_ids = await call.term.manual.remove_host(
        call.get_path_parameter("host"), powered_off=call.body.powered_off, actor=call.actor
    )
    listing_error = guest_ids.cause if isinstance(guest_ids, IncompleteGuestIds) else ""
    return RemoveHostReply(tuple(guest_ids), listing_error)


async def list_members(call: Call) -> list[Member]:
    """Every registered member, reachable or not."""
    return await call.term.driver.list_members()


async def remove_member(call: Call) -> None:
    """Deregister the member and fence its incarnations."""
    node, component = call.get_path_parameter("node"), call.get_path_parameter("component")
    await call.term.manual.remove_member(node, component, actor=call.actor)


async def get_node_status(call: Call) -> NodeStatus:
    """What the node agent has staged and runs."""
    return await call.term.manual.get_node_status(call.get_path_parameter("node"))


async def get_installation(call: Call) -> InstallationStatus:
    """The versions of hitless that the node has and runs."""
    await call.term.manual.get_node_status(node := call.get_path_parameter("node"))
    return await call.term.nodes.get_installation(node)


async def read_node_log(call: Call) -> LogReply:
    """The last `lines` of the node agent's log, or of that of the `component`'s systemd unit."""
    request = LogRequest(
        call.get_query_parameter("lines", LineCount, DEFAULT_LINE_COUNT),
        call.get_query_parameter("component", Text, ""),
    )
    await call.term.manual.get_node_status(node := call.get_path_parameter("node"))
    argument = msgspec.msgpack.encode(request)
    try:
        reply = await call.term.nodes.query(node, NODE_AGENT, LOGS_QUERY, argument)
    except NodeRefusedError as error:
        raise RefusedError(str(error)) from None
    return msgspec.msgpack.decode(reply, type=LogReply)


async def stage_node(call: Call) -> NodeStatus:
    """Copy a bundle to the node."""
    node = call.get_path_parameter("node")
    return await call.term.manual.stage_node(node, call.body.release, actor=call.actor)


async def switch_node(call: Call) -> NodeStatus:
    """Switch the node's components, under a cordon and with no gate."""
    node = call.get_path_parameter("node")
    return await call.term.manual.switch_node(node, call.body.release, actor=call.actor)


async def update_node(call: Call) -> NodeStatus:
    """Bring an outdated node to the cloud's release, also after a failed attempt."""
    return await call.term.manual.update_node(call.get_path_parameter("node"), actor=call.actor)


async def check_node(call: Call) -> CheckReply:
    """Run the checks of a gate once. Guests that answered before `switch` must answer again."""
    return CheckReply(tuple(await call.term.manual.check_node(call.get_path_parameter("node"))))


ENDPOINTS = (
    Endpoint("GET", "/v1/hosts", "viewer", list_hosts, list[HostStatus]),
    Endpoint("GET", "/v1/inventory", "viewer", get_inventory, list[Host]),
    Endpoint("POST", "/v1/labels", "operator", label_nodes, dict, LabelsRequest),
    Endpoint("POST", "/v1/rollback/hosts", "operator", roll_back_hosts, dict, HostsRequest),
    Endpoint("POST", "/v1/rollback/hosts/undo", "operator", undo_host_rollback, dict, HostsRequest),
    Endpoint("POST", "/v1/rebalance", "operator", rebalance_hosts),
    Endpoint("POST", "/v1/hosts/{host}/cordon", "operator", cordon_host),
    Endpoint("POST", "/v1/hosts/{host}/uncordon", "operator", uncordon_host),
    Endpoint("POST", "/v1/hosts/{host}/drain", "operator", drain_host),
    Endpoint("POST", "/v1/hosts/{host}/defer", "operator", defer_host),
    Endpoint("POST", "/v1/hosts/{host}/undefer", "operator", undefer_host),
    Endpoint("POST", "/v1/hosts/{host}/postpone-reboot", "operator", postpone_reboot),
    Endpoint("POST", "/v1/hosts/{host}/unpostpone-reboot", "operator", unpostpone_reboot),
    Endpoint("POST", "/v1/hosts/{host}/reboot", "operator", reboot_host),
    Endpoint(
        "POST",
        "/v1/hosts/{host}/remove",
        "operator",
        remove_host,
        RemoveHostReply,
        RemoveHostRequest,
    ),
    Endpoint("GET", "/v1/members", "viewer", list_members, list[Member]),
    Endpoint("DELETE", "/v1/members/{node}/{component}", "operator", remove_member),
    Endpoint("GET", "/v1/nodes/{node}", "viewer", get_node_status, NodeStatus),
    Endpoint(
        "GET", "/v1/nodes/{node}/installation", "viewer", get_installation, InstallationStatus
    ),
    Endpoint("GET", "/v1/nodes/{node}/logs", "oncall", read_node_log, LogReply),
    Endpoint("POST", "/v1/nodes/{node}/stage", "operator", stage_node, NodeStatus, ReleaseRequest),
    Endpoint(
        "POST", "/v1/nodes/{node}/switch", "operator", switch_node, NodeStatus, ReleaseRequest
    ),
    Endpoint("POST", "/v1/nodes/{node}/update", "operator", update_node, NodeStatus),
    Endpoint("POST", "/v1/nodes/{node}/check", "operator", check_node, CheckReply),
)
