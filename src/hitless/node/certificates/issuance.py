"""Issues the certificate authority, node certificates and release keys, as PEM."""

import datetime
import ipaddress
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hitless.linux.files import write_file
from hitless.rpc.tls import TlsConfig

_CLOCK_TOLERANCE = datetime.timedelta(days=1)


class Credential(NamedTuple):
    certificate: bytes
    key: bytes


class ReleaseKeys(NamedTuple):
    private: bytes
    public: bytes


def create_release_keys() -> ReleaseKeys:
    key = ed25519.Ed25519PrivateKey.generate()
    public = key.public_key().public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    return ReleaseKeys(_encode_key(key), public)


def create_authority(name: str = "hitless", valid_days: int = 3650) -> Credential:
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    builder = (
        _start_certificate(subject, subject, key, valid_days)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)  # Signing of certificates and revocation lists.
    )
    return _sign(builder, key, key)


def issue_certificate(
    authority: Credential,
    name: str,
    role: str,
    addresses: Iterable[str] = (),
    valid_days: float = 365,
) -> Credential:
    """Return a client and server certificate for `name`, also valid for the IP `addresses`."""
    authority_key = serialization.load_pem_private_key(authority.key, password=None)
    if not isinstance(authority_key, ec.EllipticCurvePrivateKey):
        raise ValueError(f"the authority's key is a {type(authority_key).__name__}, expected EC")
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )
    issuer = x509.load_pem_x509_certificate(authority.certificate).subject
    names = [x509.DNSName(name), *(x509.IPAddress(ipaddress.ip_address(a)) for a in addresses)]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    builder = (
        _start_certificate(subject, issuer, key, valid_days)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(identifier, critical=False)
    )
    return _sign(builder, key, authority_key)


class CertificateSummary(NamedTuple):
    name: str
    role: str
    addresses: list[str]
    expires_at: datetime.datetime


def summarize_certificate(certificate_pem: bytes) -> CertificateSummary:
    """Read back what `issue_certificate` was given."""
    certificate = x509.load_pem_x509_certificate(certificate_pem)
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    if NameOID.ORGANIZATIONAL_UNIT_NAME not in subject:
        raise ValueError(f"the certificate of {certificate.subject.rfc4514_string()} has no role")
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return CertificateSummary(
        subject[NameOID.COMMON_NAME],
        subject[NameOID.ORGANIZATIONAL_UNIT_NAME],
        [str(address) for address in names.get_values_for_type(x509.IPAddress)],
        certificate.not_valid_after_utc,
    )


def write_credential(
    directory: Path, stem: str, credential: Credential, authority_certificate: bytes
) -> TlsConfig:
    """Write `stem`.crt, `stem`.key and authority.crt into `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = [directory / name for name in ("authority.crt", f"{stem}.crt", f"{stem}.key")]
    write_file(paths[0], authority_certificate, mode=0o644, sync=False)
    write_file(paths[1], credential.certificate, mode=0o644, sync=False)
    write_file(paths[2], credential.key, mode=0o600, sync=False)
    return TlsConfig(*map(os.fspath, paths))


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, valid_days: float
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - _CLOCK_TOLERANCE,
        not_valid_after=now + datetime.timedelta(days=valid_days),
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _sign(
    builder: x509.CertificateBuilder,
    key: ec.EllipticCurvePrivateKey,
    issuer_key: ec.EllipticCurvePrivateKey,
) -> Credential:
    certificate = builder.sign(issuer_key, hashes.SHA256())
    return Credential(certificate.public_bytes(serialization.Encoding.PEM), _encode_key(key))


def _encode_key(key: ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
