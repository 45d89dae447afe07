"""Neutral messages from the compute agent to the hypervisor, over `SOCKET_NAME`.

Each request is idempotent, and the caller repeats it when the connection closes in a handoff.
"""

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Request
from hitless_cloud.services.messages import Acknowledgement, GuestReport, GuestSpec

SOCKET_NAME = "hypervisor.sock"  # In the node's runtime directory.


def get_interface_name(address: str) -> str:
    """Return the name of the host-side TUN of the guest with the private `address`.

    The hypervisor creates it and sets it up; the network agent routes to it and filters on it.
    """
    return "vm" + bytes(map(int, address.split("."))).hex()


class StartGuest(Request[Acknowledgement], frozen=True):
    reply_type = Acknowledgement
    guest: GuestSpec


class DeleteGuest(Request[Acknowledgement], frozen=True):
    """Answered once the process has exited and its volume is closed."""

    reply_type = Acknowledgement
    guest_id: str


class AdvanceMigration(Request[Acknowledgement], frozen=True):
    """Act on `guest.migration.phase` as its source or destination; `WatchGuests` shows progress.

    In "preparing" the destination answers once the guest's interface exists.
    """

    reply_type = Acknowledgement
    guest: GuestSpec


class CopyAhead(Request[Acknowledgement], frozen=True):
    """Like `AdvanceMigration`, but a copy that this starts idles after its first round.

    The source then reports "listening". `AdvanceMigration` in the phase "copying" lets it switch
    over, and "aborting" drops it. A QEMU guest starts its copy only then.
    """

    reply_type = Acknowledgement
    guest: GuestSpec


class GuestList(Strict, frozen=True):
    revision: int  # Meaningful on one connection only.
    guests: tuple[GuestReport, ...]


class WatchGuests(Request[GuestList], frozen=True):
    """Answered with every guest, once the revision differs or after `WATCH_TIMEOUT_S`."""

    reply_type = GuestList
    after_revision: int


HYPERVISOR_REQUESTS = (StartGuest, DeleteGuest, AdvanceMigration, CopyAhead, WatchGuests)
