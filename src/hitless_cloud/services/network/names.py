"""The nftables objects that the hypervisor also uses. It imports no more, to start sooner."""

from hitless_cloud.linux.nftables_netlink import INET_FAMILY, Table

TABLE_ID = Table(INET_FAMILY, "hitless")
FIRST_EPHEMERAL_PORT, LAST_EPHEMERAL_PORT = 32768, 60999
GATE_PROBE_PORT = 60999  # Every released orchestrator's gate sends its ACKs there.
# The released layouts record the UDP flows of all guests in SHARED_SET too.
SHARED_SET, DEPARTED_SET = "udp_flows", "departed_guests"
# Each is followed by the guest's address.
UDP_FLOWS, SERVED_PORTS, EXCEPTIONS = "udp_flows_", "served_ports_", "exceptions_"
# Its name starts like EXCEPTIONS, so it is deleted with the guest.
EXTRA_EXCEPTIONS = "exceptions_extra_"
TCP_PEERS = "exceptions_peers_"  # Likewise.
MAX_EXCEPTION_COUNT = MAX_UDP_FLOW_COUNT = 16384
HANDSHAKE_TIMEOUT_S = 120  # Of a connection that opens or closes, since its last segment.
SERVER_MARKER_KEY = bytes(8)  # In SERVED_PORTS.
COMPLETE_MARKER_KEY = bytes(8)  # In TCP_PEERS.
UNVERIFIED_TTL = 0  # Marks a packet for a departed guest. No router forwards a packet with it.
