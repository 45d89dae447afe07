"""The keys, secrets and first bundle beside an inventory. Each is created once, and then kept."""

import contextlib
import datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization

from hitless.linux.files import read_secret, write_file
from hitless.node.certificates.authority import Authority, create_token
from hitless.node.certificates.issuance import Credential, summarize_certificate
from hitless.protocol.bundle import Bundle, load_bundle
from hitless.protocol.configuration import ConfigurationError
from hitless_cloud.releases.build import build_release, list_release_numbers

CLOUD_SECRETS = ("admin.token", "cloud.password", "journal.password", "replication.password")


class Credentials:
    def __init__(self, directory: Path, *, is_first_run: bool) -> None:
        """After the first run, a missing key is an error: a new one would not match the nodes'."""
        self._directory = directory
        self._is_first_run = is_first_run
        self.authority = Authority(directory / "authority")
        if self._is_missing(self.authority.certificate_path):
            self.authority.create_keys()
        for name in CLOUD_SECRETS:
            if self._is_missing(directory / name):
                create_token(directory / name)
        self.secrets = {name: read_secret(str(directory / name)) for name in CLOUD_SECRETS}
        self.authority_certificate = self.authority.certificate_path.read_bytes()
        self.release_public_key = self.authority.release_public_key_path.read_bytes()
        try:
            self._issuers = x509.load_pem_x509_certificates(self.authority_certificate)
        except ValueError:
            raise ConfigurationError(f"{self.authority.certificate_path} is not PEM") from None
        self.expiry_times: dict[str, datetime.datetime] = {}  # Of the certificates in use.

    def ensure_user_token(self, name: str) -> str:
        path = self._directory / f"{name}.token"
        return read_secret(str(path)) if path.exists() else create_token(path)

    def ensure_bundle(self, release: str) -> Bundle:
        path = self._directory / f"{release}.bundle"
        if not path.exists():
            # Another build can have another digest, which a node refuses for a release in use.
            if not self._is_first_run or release not in map(str, list_release_numbers()):
                raise ConfigurationError(
                    f"release={release!r} needs {path}: the bundle that the cloud runs, or for a"
                    " new cloud the result of `hitless release build`"
                )
            key = self.authority.release_key_path.read_bytes()
            write_file(path, build_release(int(release), key), mode=0o644)
        bundle = load_bundle(path, self.authority.release_public_key_path)
        if bundle.manifest.release != release:
            raise ConfigurationError(f"{path} is release {bundle.manifest.release}, not {release}")
        return bundle

    def ensure_certificate(self, name: str, role: str, addresses: list[str]) -> Credential:
        """Keep the issued certificate while it is valid for `name` and all of `addresses`."""
        if (credential := self._read_valid_credential(name)) is not None:
            summary = summarize_certificate(credential.certificate)
            if summary.role != role:
                raise ConfigurationError(
                    f"{name} has a certificate with the role {summary.role}, not {role}; choose"
                    f" another name, or delete {self.authority.directory}/issued/{name}"
                )
            is_expired = summary.expires_at <= datetime.datetime.now(datetime.UTC)
            if summary.name == name and set(addresses) == set(summary.addresses) and not is_expired:
                self.expiry_times[name] = summary.expires_at
                return credential
        self.authority.issue_certificate(name, role, dict.fromkeys(addresses))
        if (credential := self._read_valid_credential(name)) is None:
            raise ConfigurationError(
                f"authority.key is not the key of {self.authority.certificate_path}"
            )
        return credential

    def _read_valid_credential(self, name: str) -> Credential | None:
        try:
            credential = self.authority.read_issued(name)
            certificate = x509.load_pem_x509_certificate(credential.certificate)
            key = serialization.load_pem_private_key(credential.key, password=None)
        except (FileNotFoundError, ValueError):
            return None
        if key.public_key() == certificate.public_key():
            for issuer in self._issuers:
                with contextlib.suppress(ValueError, InvalidSignature):
                    certificate.verify_directly_issued_by(issuer)
                    return credential
        return None

    def _is_missing(self, path: Path) -> bool:
        if path.exists():
            return False
        if not self._is_first_run:
            raise ConfigurationError(
                f"{path} is missing, and a new one would not match the nodes'; restore it"
            )
        return True
