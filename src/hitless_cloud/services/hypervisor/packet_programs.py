"""The eBPF programs that forward a guest's packets. Each attachment names its gate.

    process, inbound    host TUN: send -> veth: receive -> guest TUN: count_arrival
    process, outbound   guest TUN: send -> veth: receive -> host TUN
    QEMU, inbound       host TUN: send -> TAP: filter_tap
    QEMU, outbound      TAP: receive_tap -> host TUN

A packet that `send` does not forward continues into its TUN's queue, for the hypervisor.
"""

import socket
from collections.abc import Callable

from hitless_cloud.linux.bpf_assembler import (
    Register,
    Statement,
    add_atomically,
    assign,
    call_helper,
    jump_if,
    jump_to,
    load_field,
    load_map_address,
    return_value,
    store_bytes,
    store_field,
)
from hitless_cloud.services.hypervisor.gate import GATE_BYTES, GATE_COUNT, Field, Mode

# Each link has only the guest and its gateway, so all guests have the same addresses.
GUEST_MAC, GATEWAY_MAC = bytes.fromhex("525400000002"), bytes.fromhex("525400000001")
ETH_P_IP, ETH_P_ARP = 0x0800, 0x0806
IPV4_FRAME_HEADER = GUEST_MAC + GATEWAY_MAC + ETH_P_IP.to_bytes(2)
QUEUED_MARK = 1  # Of the frames from a TAP that the hypervisor's packet socket takes.

ProgramBuilder = Callable[[int], list[Statement]]  # Receives the descriptor of the gates' map.

R0, R1, R2, R3 = Register.R0, Register.R1, Register.R2, Register.R3
_PACKET, _GATE, _MAP, _STACK = Register.R6, Register.R7, Register.R8, Register.R10
# Offsets in __sk_buff.
_MARK, _PROTOCOL, _IFINDEX, _TC_INDEX, _TC_CLASSID, _GSO_SEGS = 8, 16, 40, 44, 72, 164
_STORE_BYTES, _REDIRECT, _LOAD_BYTES, _CHANGE_HEAD = 9, 23, 26, 43
_TC_ACT_OK, _TC_ACT_SHOT = 0, 2
_F_INGRESS = 1
_BUFFER = -64  # On the stack.
_IP_PROTOCOL_OFFSET = 9
_FORWARDED_MARK = 1  # As `tc_index`, which is 0 in a packet that the hypervisor writes.


def _build_program(map_descriptor: int, *body: Statement) -> list[Statement]:
    """Set the named registers, and end with the labels "pass" and "drop"."""
    return [
        assign(_PACKET, "=", R1),
        *load_map_address(_MAP, map_descriptor),
        load_field(_GATE, _PACKET, _TC_CLASSID, 4),
        jump_if(_GATE, "==", 0, "pass"),
        jump_if(_GATE, ">=", GATE_COUNT, "drop"),
        assign(_GATE, "<<=", GATE_BYTES.bit_length() - 1),
        assign(_GATE, "+=", _MAP),
        *body,
        "pass",
        *return_value(_TC_ACT_OK),
        "drop",
        *return_value(_TC_ACT_SHOT),
    ]


def _copy_bytes(helper: int, offset: int, size: int) -> list[Statement]:
    """Copy between the packet at `offset` and the start of the buffer."""
    return [
        assign(R3, "=", _STACK),
        assign(R3, "+=", _BUFFER),
        *call_helper(helper, _PACKET, offset, R3, size, 0),
        jump_if(R0, "!=", 0, "drop"),
    ]


def _require_ipv4() -> list[Statement]:
    return [
        load_field(R1, _PACKET, _PROTOCOL, 4),
        jump_if(R1, "!=", socket.htons(ETH_P_IP), "drop"),
    ]


def _check_gate(link_header_bytes: int, queue_label: str) -> list[Statement]:
    """Continue if the gate forwards the packet. Otherwise count it and jump to `queue_label`."""
    return [
        load_field(R1, _GATE, 8 * Field.MODE),
        jump_if(R1, "==", Mode.UNORDERED, "forward"),
        jump_if(R1, "==", Mode.ORDERED, "compare_counts"),
        *_copy_bytes(_LOAD_BYTES, link_header_bytes + _IP_PROTOCOL_OFFSET, 1),
        load_field(R1, _STACK, _BUFFER, 1),
        jump_if(R1, "==", socket.IPPROTO_TCP, "queue"),
        jump_to("forward"),
        "compare_counts",
        load_field(R1, _GATE, 8 * Field.QUEUED_COUNT),
        load_field(R2, _GATE, 8 * Field.RELEASED_COUNT),
        jump_if(R1, "==", R2, "forward"),
        "queue",
        load_field(R1, _PACKET, _GSO_SEGS, 4),
        jump_if(R1, "!=", 0, "count"),
        assign(R1, "=", 1),
        "count",
        add_atomically(_GATE, 8 * Field.QUEUED_COUNT, R1),
        jump_to(queue_label),
        "forward",
    ]


def _redirect_packet(interface: Field, flags: int) -> list[Statement]:
    return [
        load_field(R1, _GATE, 8 * interface),
        *call_helper(_REDIRECT, R1, flags),
        *return_value(R0),
    ]


def _add_in_flight(count: int) -> list[Statement]:
    return [assign(R1, "=", count), add_atomically(_GATE, 8 * Field.IN_FLIGHT_COUNT, R1)]


def build_gate_selection(gate_index: int) -> list[Statement]:
    """Precedes a program whose attachment cannot name its gate."""
    return [assign(R2, "=", gate_index), store_field(R1, _TC_CLASSID, R2, 4)]


def build_send(map_descriptor: int) -> list[Statement]:
    return _build_program(
        map_descriptor,
        *_require_ipv4(),
        *_check_gate(0, "pass"),
        *call_helper(_CHANGE_HEAD, _PACKET, len(IPV4_FRAME_HEADER), 0),
        jump_if(R0, "!=", 0, "drop"),
        *store_bytes(_STACK, _BUFFER, IPV4_FRAME_HEADER),
        *_copy_bytes(_STORE_BYTES, 0, len(IPV4_FRAME_HEADER)),
        *_add_in_flight(1),
        *_redirect_packet(Field.LINK_INDEX, 0),
    )


def build_receive(map_descriptor: int) -> list[Statement]:
    """Routes, filters and sockets then see the packet arrive on the TUN, as if it was written."""
    return _build_program(
        map_descriptor,
        *_require_ipv4(),
        assign(R1, "=", _FORWARDED_MARK),
        store_field(_PACKET, _TC_INDEX, R1, 4),
        *_redirect_packet(Field.DESTINATION_INDEX, _F_INGRESS),
    )


def build_receive_tap(map_descriptor: int) -> list[Statement]:
    """A packet socket sees a frame before this program does, so one to queue is received again."""
    return _build_program(
        map_descriptor,
        load_field(R1, _PACKET, _MARK, 4),
        jump_if(R1, "==", QUEUED_MARK, "drop"),
        load_field(R1, _PACKET, _PROTOCOL, 4),
        jump_if(R1, "==", socket.htons(ETH_P_ARP), "queue"),
        *_require_ipv4(),
        *_check_gate(len(IPV4_FRAME_HEADER), "mark"),
        *_redirect_packet(Field.DESTINATION_INDEX, _F_INGRESS),
        "mark",
        assign(R1, "=", QUEUED_MARK),
        store_field(_PACKET, _MARK, R1, 4),
        load_field(R1, _PACKET, _IFINDEX, 4),
        *call_helper(_REDIRECT, R1, _F_INGRESS),
        *return_value(R0),
    )


def build_filter_tap(map_descriptor: int) -> list[Statement]:
    """Drop the host's own multicasts, which `qemu/sending.py` could not count."""
    return _build_program(
        map_descriptor,
        *_copy_bytes(_LOAD_BYTES, 0, 1),
        load_field(R1, _STACK, _BUFFER, 1),
        jump_if(R1, "!=", GUEST_MAC[0], "drop"),
    )


def build_count_arrival(map_descriptor: int) -> list[Statement]:
    return _build_program(
        map_descriptor,
        load_field(R1, _PACKET, _TC_INDEX, 4),
        jump_if(R1, "!=", _FORWARDED_MARK, "pass"),
        *_add_in_flight(-1),
    )
