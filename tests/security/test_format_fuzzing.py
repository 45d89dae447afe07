"""Damaged input is accepted or gets its parser's own error; it never crashes or hangs a parser."""

import copy
import datetime
import socket

import msgspec
import pytest

from hitless.cli.durations import parse_duration, parse_window
from hitless.node.state import Header, NodeState, NodeStateError, Selection, StepRecord
from hitless.orchestrator.model.policy import MAX_DURATION_S
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalError, JournalState
from hitless.protocol.configuration import ConfigurationError, decode_toml
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import StepOutcome
from hitless.server.storage.store import decode_entry
from hitless_cloud.compat.codec import UnreadableFormatError
from hitless_cloud.linux import netlink, packets
from hitless_cloud.releases.build import collect_bundle_files
from hitless_cloud.releases.v2.handoff import STATE_CODEC as CODEC_V2
from hitless_cloud.releases.v3.handoff import STATE_CODEC as CODEC_V3
from hitless_cloud.services.hypervisor import state as handoff
from hitless_lab.scenario import load_scenario
from tests.hypervisor.host import build_spec
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.support.fuzzing import check_parser, generate_mutations
from tests.support.lab import SCENARIO_DIRECTORY


def test_durations_and_windows():
    def parse(content):
        text = content.decode(errors="replace")
        window = parse_window(text, datetime.datetime(2030, 1, 30, 22))
        assert 0 <= window.duration_s <= MAX_DURATION_S
        assert window.end or window.duration_s == parse_duration(text)

    check_parser(parse, [b"1h30m", b"0.5d250ms", b"06:00", b"2030-01-31T06:00+02:00"], ValueError)


def test_scenario(tmp_path):
    def parse(content):
        (tmp_path / "scenario.toml").write_bytes(content)
        load_scenario(tmp_path / "scenario.toml")

    paths = [SCENARIO_DIRECTORY / f"{name}.toml" for name in ("example", "morrow-drain", "crash")]
    samples = [msgspec.toml.encode(msgspec.toml.decode(path.read_bytes())) for path in paths]
    check_parser(parse, samples, ConfigurationError, count=1000)


def test_manifest():
    samples = [collect_bundle_files(2)["manifest.toml"]]
    check_parser(lambda text: decode_toml(text, Manifest, ""), samples, ConfigurationError, 500)


def test_node_state(tmp_path):
    def parse(content):
        (tmp_path / "state").write_bytes(content)
        NodeState(tmp_path / "state")

    records = (Header(1), Selection({"api": "1"}), StepRecord("up", StepOutcome("failed"), "boot"))
    check_parser(parse, [msgspec.json.Encoder().encode_lines(records)], NodeStateError)


@on_virtual_loop
async def test_journal():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        await cloud.apply(soak_s=10)
        await cloud.wait_for_state("ready_to_finalize")
    state, tested_types, rejected_count = JournalState(), set(), 0
    for entry in cloud.world.journal:
        count = 0 if type(entry.record) in tested_types else 200
        tested_types.add(type(entry.record))
        for content in generate_mutations([msgspec.json.encode(entry)], count):
            try:
                damaged = decode_entry(entry.sequence, content.decode(errors="replace"))
            except JournalError:
                continue
            candidate = copy.deepcopy(state)
            try:
                apply_entry(candidate, damaged)
            except JournalError:
                rejected_count += 1
                assert candidate == state
        apply_entry(state, entry)
    assert len(tested_types) > 8 and rejected_count


@pytest.mark.parametrize(("codec", "version"), [(CODEC_V2, 1), (CODEC_V2, 2), (CODEC_V3, 3)])
def test_handoff_state(codec, version):
    record = handoff.GuestRecord(
        1, build_spec(0), "running", False, 4, 7, 3, 0.5, None, None, b"abc"
    )
    volume = handoff.VolumeState("guest", handoff.ConnectionPhase.READY, (bytes(28),), b"a", b"b")
    for value in (handoff.GuestInventory((record,)), handoff.VolumeSnapshot((volume,))):

        def parse(content, sample=value):
            assert type(codec.decode(content, type(sample), version)) is type(sample)

        check_parser(parse, [codec.encode(value, version)], UnreadableFormatError)


def test_netlink_replies():
    """Through a socket pair, with the kernel's own dump of the links as the sample."""
    with netlink.Netlink() as client:
        links = client.dump(netlink.RTM_GETLINK, netlink.LINK_HEADER.pack(0, 0, 0, 0, 0))
    messages = [netlink.Message(netlink.RTM_NEWLINK, 0, links[0][:120])] * 2
    sample = b"".join(netlink._pack_message(message, 0) for message in messages)
    done = netlink._pack_message(netlink.Message(3, 0, bytes(4)), 0)

    def parse(content):
        client.socket, kernel = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with client, kernel:
            client.socket.setblocking(False)
            kernel.send(content)
            for payload in client.dump(netlink.RTM_GETLINK, b""):
                attributes = netlink.parse_attributes(payload, netlink.LINK_HEADER.size)
                assert sum(map(len, attributes.values())) <= len(payload)

    check_parser(parse, [sample + done], OSError)


def test_packets_of_a_guest():
    source, destination = ("10.0.0.1", 1), ("10.0.0.2", 2)
    sample = packets.build_udp_datagram(source, destination, bytes(5) + b"\x02" + bytes(30))
    sample = sample[:9] + bytes([socket.IPPROTO_TCP]) + sample[10:]
    results = set()
    for packet in generate_mutations([sample], 5000):
        if (addresses := packets.get_tcp_addresses(packet)) is not None:
            packets.parse_tcp_segment(packet)
            assert len(packets.remove_timestamp_option(packet)) == len(packet)
        results.add((packets.is_connection_request(packet), addresses == (source, destination)))
    assert len(results) == 4
