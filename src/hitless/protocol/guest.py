"""The contract between a hypervisor and a guest program.

The program runs unprivileged in its own network and mount namespaces, with the server's `user_data`
as its last argument, descriptors 0 to 2 open, and the descriptors below. All state that must
survive a migration lives in its RAM and its IPv4 TCP and UDP sockets.

A program that can migrate maps its RAM once, shared, and then opens a userfaultfd as
`USERFAULT_DESCRIPTOR`, through which the hypervisor tracks its writes. A migration copies all RAM
again after `pwrite`, `pread`, `mmap` or `mremap` of it, MADV_REMOVE or `fork`, and while the
program has a second mapping, an unmapped range or pages that io_uring has pinned. If that takes too
long, it is refused. Child processes do not move.
The program obeys these messages, and is parked for a moment in each round of the copy:

    source         PARK   ->   finishes its volume requests, and starts no other
                          <-   PARKED, with the same number; then it only reads control messages
                   RESUME ->   continues; cancels a PARK; has no effect on a running guest

    destination    starts with INCOMING_VARIABLE set, maps its RAM and does not touch it
                          <-   PARKED, with number 0
                   INSTALL ->  moves the attached sockets to the listed descriptors, which ascend
                   PARK   ->   answers PARKED, which confirms the messages before it
                   RESUME ->   continues from the state in its RAM
"""

import enum
import struct
from collections.abc import Sequence

MEMORY_DESCRIPTOR = 3  # A memfd of the guest's memory size.
CONTROL_DESCRIPTOR = 4  # SOCK_SEQPACKET to the hypervisor, for checkpoints.
VOLUME_DESCRIPTOR = 5  # The open volume: the one file of the guest's FUSE mount.
USERFAULT_DESCRIPTOR = 6  # Opened by the guest.
INCOMING_VARIABLE = "HITLESS_GUEST_INCOMING"
MAX_INSTALL_COUNT = 250  # Sockets in one INSTALL message.


class ControlKind(enum.IntEnum):
    PARK = 1
    PARKED = 2
    RESUME = 3
    INSTALL = 4


def encode_control(kind: ControlKind, numbers: Sequence[int] = ()) -> bytes:
    """Return a control message: `kind`, then `numbers`, each as 32 bits in little-endian order."""
    return struct.pack(f"<{1 + len(numbers)}I", kind, *numbers)
