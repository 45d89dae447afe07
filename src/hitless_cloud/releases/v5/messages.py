"""Message formats of release 5.

request  ReportGuests has a field for each kind of report, where version 4 reserves migration IDs
request  HostHeartbeat is new, and with it the relay of compat/relay.py
"""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.compat.membership import HostHeartbeat, HostHeartbeatReply
from hitless_cloud.releases.v4 import messages as previous
from hitless_cloud.services import messages as neutral

_OWN_WIRE_TYPES = (neutral.ReportGuests, HostHeartbeat, HostHeartbeatReply)
FORMATS: Formats = {
    key: wire_format for key, wire_format in previous.FORMATS.items() if key not in _OWN_WIRE_TYPES
}
CODEC = Codec({4: previous.FORMATS, 5: FORMATS})
