"""A certificate authority and a release key in a directory, with what they have issued."""

import functools
import hashlib
import secrets
from collections.abc import Iterable
from pathlib import Path

from hitless.linux.files import write_file
from hitless.node.certificates import issuance as certificates
from hitless.node.certificates.issuance import CertificateSummary, Credential

_NODE_STEM = "node"


class Authority:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.certificate_path = directory / "authority.crt"
        self.release_key_path = directory / "release.key"
        self.release_public_key_path = directory / "release.pub"
        self._key_path = directory / "authority.key"

    def create_keys(self) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if any(self.directory.iterdir()):
            raise ValueError(f"{self.directory} is not empty; its keys would be overwritten")
        authority, keys = certificates.create_authority(), certificates.create_release_keys()
        write_file(self._key_path, authority.key)
        write_file(self.certificate_path, authority.certificate, mode=0o644)
        write_file(self.release_key_path, keys.private)
        write_file(self.release_public_key_path, keys.public, mode=0o644)

    def issue_certificate(
        self, name: str, role: str, addresses: Iterable[str], valid_days: int = 365
    ) -> Path:
        """Return the directory that has the certificate, its key and both public keys."""
        authority = self._credential
        credential = certificates.issue_certificate(authority, name, role, addresses, valid_days)
        directory = self.directory / "issued" / name
        certificates.write_credential(directory, _NODE_STEM, credential, authority.certificate)
        public_key = self.release_public_key_path.read_bytes()
        write_file(directory / "release.pub", public_key, mode=0o644, sync=False)
        return directory

    def read_issued(self, name: str) -> Credential:
        directory = self.directory / "issued" / name
        return Credential(*((directory / f"{_NODE_STEM}.{x}").read_bytes() for x in ("crt", "key")))

    def list_issued(self) -> list[CertificateSummary]:
        self.certificate_path.stat()
        paths = sorted(self.directory.glob(f"issued/*/{_NODE_STEM}.crt"))
        return [certificates.summarize_certificate(path.read_bytes()) for path in paths]

    @functools.cached_property
    def _credential(self) -> Credential:
        return Credential(self.certificate_path.read_bytes(), self._key_path.read_bytes())


def create_token(path: Path) -> str:
    token = secrets.token_urlsafe(32)
    write_file(path, f"{token}\n".encode())
    return token


def hash_token(token: str) -> str:
    """Return the `token_sha256` of a server's user."""
    return hashlib.sha256(token.encode()).hexdigest()
