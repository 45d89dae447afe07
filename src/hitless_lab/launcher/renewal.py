"""Replaces the certificates of a running lab, as an operator's copy would."""

from pathlib import Path

from hitless.node.certificates.issuance import Credential, issue_certificate, summarize_certificate
from hitless_lab.description import LabDescription


def write_authority(description: LabDescription, certificates_pem: bytes) -> None:
    paths = Path(description.directory).glob("nodes/*/config/**/authority.crt")
    for path in (*paths, Path(description.authority)):
        path.write_bytes(certificates_pem)


def renew_certificates(description: LabDescription, authority: Credential, valid_s: float) -> None:
    """Overwrites each file in place, so that processes also see incomplete files."""
    for key_path in Path(description.directory).glob("nodes/*/config/**/*.key"):
        path = key_path.with_suffix(".crt")
        name, role, addresses, _ = summarize_certificate(path.read_bytes())
        credential = issue_certificate(authority, name, role, addresses, valid_s / 86400)
        path.write_bytes(credential.certificate)
        key_path.write_bytes(credential.key)
