"""Message formats of release 6.

reply    HostState names the copies ahead
"""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v5 import messages as previous
from hitless_cloud.services import messages as neutral

FORMATS: Formats = {
    key: value for key, value in previous.FORMATS.items() if key is not neutral.HostState
}
CODEC = Codec({5: previous.FORMATS, 6: FORMATS})
