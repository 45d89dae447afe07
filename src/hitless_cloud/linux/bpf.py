"""Shared-memory eBPF maps, and programs that classify the packets of an interface."""

import ctypes
import errno
import os
import socket
import struct
from pathlib import Path

from hitless_cloud.linux import libc, netlink
from hitless_cloud.linux.netlink import TC_HEADER, U32, Message, pack_attribute

INGRESS, EGRESS = 0xFFFF_FFF2, 0xFFFF_FFF3  # The two parents that the clsact qdisc has.
_SYSTEM_CALLS = {"x86_64": 321, "aarch64": 280, "riscv64": 280}
_MAP_CREATE, _PROG_LOAD, _PROG_ATTACH, _MAP_GET_FD_BY_ID = 0, 5, 8, 14
_TCX_INGRESS, _TCX_EGRESS, _F_BEFORE = 46, 47, 8
_MAP_TYPE_ARRAY, _F_MMAPABLE, _PROG_TYPE_SCHED_CLS = 2, 0x400, 3
_RTM_NEWTFILTER = 44
_CLSACT_HANDLE, _CLSACT_PARENT = 0xFFFF_0000, 0xFFFF_FFF1
_RTM_DELQDISC, _TCA_INGRESS_BLOCK, _TCA_EGRESS_BLOCK = 37, 13, 14
_MAGIC_BLOCK = -1  # As `tcm_ifindex`: `tcm_parent` is then the index of a block.
_CREATE_EXCLUSIVELY = netlink.NLM_F_CREATE | netlink.NLM_F_EXCL
_TCA_OPTIONS, _TCA_BPF_CLASSID, _TCA_BPF_FD, _TCA_BPF_FLAGS = 2, 3, 6, 8
_DIRECT_ACTION = 1
_ETH_P_ALL = 3


def _call_bpf(command: int, attributes: bytes) -> int:
    if (machine := os.uname().machine) not in _SYSTEM_CALLS:
        raise OSError(errno.ENOSYS, f"bpf: the architecture {machine} is not supported")
    number, size = ctypes.c_long(_SYSTEM_CALLS[machine]), len(attributes)
    result = libc.library.syscall(number, command, ctypes.create_string_buffer(attributes), size)
    return libc.check_result(result, f"bpf(command={command})")


def create_map(size: int) -> int:
    """Return the descriptor of an array with one element of `size` bytes, which `mmap` accepts."""
    return _call_bpf(_MAP_CREATE, struct.pack("=5I", _MAP_TYPE_ARRAY, 4, size, 1, _F_MMAPABLE))


def open_map(map_id: int) -> int:
    """Raises FileNotFoundError once no descriptor, mapping or program refers to the map."""
    return _call_bpf(_MAP_GET_FD_BY_ID, U32.pack(map_id))


def read_map_id(descriptor: int) -> int:
    information = Path(f"/proc/self/fdinfo/{descriptor}").read_text()
    return int(information.partition("\nmap_id:")[2].split()[0])


def load_classifier(code: bytes) -> int:
    buffers = ctypes.create_string_buffer(code), ctypes.create_string_buffer(1)  # No licence.
    addresses = map(ctypes.addressof, buffers)
    attributes = struct.pack("=IIQQ", _PROG_TYPE_SCHED_CLS, len(code) // 8, *addresses)
    return _call_bpf(_PROG_LOAD, attributes)


def _get_block_index(index: int, parent: int) -> int:
    return 2 * index + (parent == EGRESS)


def _pack_hooks(index: int, owner_index: int) -> bytes:
    """Return a clsact qdisc for the interface `index`, with the filter blocks of `owner_index`."""
    qdisc = TC_HEADER.pack(0, index, _CLSACT_HANDLE, _CLSACT_PARENT, 0)
    qdisc += pack_attribute(netlink.TCA_KIND, b"clsact\0")
    for attribute, parent in ((_TCA_INGRESS_BLOCK, INGRESS), (_TCA_EGRESS_BLOCK, EGRESS)):
        qdisc += pack_attribute(attribute, U32.pack(_get_block_index(owner_index, parent)))
    return qdisc


def build_hooks(index: int) -> Message:
    """Add the clsact qdisc. The interface drops the packets that it should send meanwhile."""
    return Message(netlink.RTM_NEWQDISC, _CREATE_EXCLUSIVELY, _pack_hooks(index, index))


def build_offload_removal(index: int, spare_index: int) -> list[Message]:
    """Remove the blocks of `build_hooks(index)` from the kernel's list for hardware offload.

    That list spans all namespaces, and each new or deleted qdisc scans it under the RTNL. Any
    unbinding removes a block from it, so this binds the blocks to the idle interface `spare_index`
    and unbinds them (journal/design/kernel-packet-path.md).
    """
    header = TC_HEADER.pack(0, spare_index, _CLSACT_HANDLE, _CLSACT_PARENT, 0)
    return [
        Message(netlink.RTM_NEWQDISC, _CREATE_EXCLUSIVELY, _pack_hooks(spare_index, index)),
        Message(_RTM_DELQDISC, 0, header),
    ]


def build_attachment(index: int, parent: int, program: int, argument: int) -> Message:
    """Attach or replace `program`, which reads the 16 bits of `argument` as `tc_classid`.

    Without `build_hooks` it fails with EINVAL.
    """
    options = {_TCA_BPF_FD: program, _TCA_BPF_FLAGS: _DIRECT_ACTION, _TCA_BPF_CLASSID: argument}
    block_index = _get_block_index(index, parent)
    classifier = TC_HEADER.pack(0, _MAGIC_BLOCK, 1, block_index, 1 << 16 | socket.htons(_ETH_P_ALL))
    classifier += pack_attribute(netlink.TCA_KIND, b"bpf\0") + pack_attribute(
        _TCA_OPTIONS,
        b"".join(pack_attribute(kind, U32.pack(value)) for kind, value in options.items()),
    )
    return Message(_RTM_NEWTFILTER, netlink.NLM_F_CREATE | netlink.NLM_F_REPLACE, classifier)


def prepend_program(index: int, parent: int, program: int) -> None:
    """Attach through tcx, which drops nothing but holds the RTNL for an RCU grace period."""
    kind = _TCX_INGRESS if parent == INGRESS else _TCX_EGRESS
    _call_bpf(_PROG_ATTACH, struct.pack("=4I", index, program, kind, _F_BEFORE))
