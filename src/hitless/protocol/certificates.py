"""The node agent's query for the certificates that its node uses."""

import msgspec

CERTIFICATES_QUERY = "certificates"  # The reply is a list of CertificateStatus.


class CertificateStatus(msgspec.Struct, frozen=True):
    location: str  # A path, or the address that presents it.
    expires_at: float | None  # Of the certificate in use, as Unix time. None if unknown.
    error: str = ""  # Why it is invalid, or why a renewal is not in use.
