"""A guest that a current view omits keeps its traffic, and delays no other guest's rules."""

import errno

import pytest
from msgspec.structs import replace

from hitless_cloud.services.messages import ReportPorts, Route
from hitless_cloud.services.network import agent as network_agent
from tests.agents.overlay import DENIED_PORT, assert_no_loss, list_paths
from tests.support.waiting import block_until


@pytest.mark.parametrize("revision_step", [0, 1])
def test_successors_keep_the_guests_that_their_view_omits(overlay, revision_step):
    """cilium/cilium#5290: a restarted agent receives half of the ports."""
    with assert_no_loss(*list_paths(overlay)):
        for node in *overlay.gateways, overlay.hosts[0]:
            field, state = "routes" if node in overlay.gateways else "ports", node.conductor.state
            changes = {"revision": state.revision + revision_step, field: getattr(state, field)[:1]}
            node.conductor.state = replace(state, **changes)
            for release in 2, 3:
                node.switch_agent(node.prepare_agent(release))
                node.assert_no_problems()
                block_until(lambda node=node: len(node.list_generations()) == 1)
    assert not overlay.client.is_answered(overlay.guests[1].floating_address, DENIED_PORT)

    overlay.hosts[0].conductor.update_state(ports=(overlay.guests[0].build_port((), 2),))
    block_until(lambda: ReportPorts({"guest2": 2}) in overlay.hosts[0].conductor.reports)
    assert not overlay.client.is_answered(overlay.guests[0].floating_address)
    assert overlay.client.is_answered(overlay.guests[1].floating_address, timeout_s=5)


def test_omitted_guest_without_a_current_record_receives_only_replies(overlay):
    """The saved ports are outdated, so their rules may have been removed since."""
    host, (listed, omitted, other) = overlay.hosts[0], overlay.guests
    path = host.files.directory / "network-ports"
    outdated_content = path.read_bytes()
    host.conductor.update_state(ports=(listed.build_port(), omitted.build_port((), 2)))
    overlay.wait_until_applied()
    host.stop_agent()
    path.write_bytes(outdated_content)
    host.conductor.update_state(ports=(listed.build_port(rules_revision=3),))
    host.switch_agent(host.prepare_agent(2))
    block_until(lambda: ReportPorts({listed.guest_id: 3}) in host.conductor.reports)
    assert not overlay.client.is_answered(omitted.floating_address)
    assert omitted.is_answered(other.floating_address, timeout_s=5)


def test_foreign_route_does_not_block_a_successor(overlay):
    for node, interface in (overlay.gateways[0], "public"), (overlay.hosts[0], "tunnel"):
        node.stop_agent()
        node.configure(f"route add 10.128.9.9 dev {interface} table 100")
        node.switch_agent(node.prepare_agent(2))
        node.assert_no_problems()
        assert "10.128.9.9" not in node.execute("ip", "route", "list", "table", "100")


def test_full_runtime_directory_delays_no_route_and_no_report(overlay, monkeypatch):
    def fail_write(*arguments, **keywords):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(network_agent, "write_file", fail_write)
    guest, host = overlay.guests[2], overlay.hosts[1]
    host.conductor.update_state(ports=(guest.build_port(rules_revision=2),))
    block_until(lambda: ReportPorts({guest.guest_id: 2}) in host.conductor.reports)
    overlay.update_routes(Route(guest.address, guest.floating_address, ""))
    overlay.wait_until_applied()
    assert not overlay.client.is_answered(guest.floating_address)
