"""Mutual TLS. A certificate names a node (common name and DNS name) and a role (unit name)."""

import contextlib
import functools
import logging
import math
import os
import ssl
import weakref
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from hitless.rpc.pem_files import Contents, PemFiles, open_in_memory, read_pem_files
from hitless.rpc.reloading_context import ReloadingContext
from hitless.rpc.warning_throttle import WarningThrottle

ORCHESTRATOR_ROLE = "orchestrator"
# The curve of the certificates. A system default that prefers P-384 adds no strength to them, and
# more than doubles the cost of a handshake (journal/design/control-plane-speed.md).
KEY_EXCHANGE_CURVE = "prime256v1"
# What this process has loaded. Its node agent verifies these files before an upgrade.
loaded_configs: set["TlsConfig"] = set()
# Shared, so that a context that is created during a faulty renewal gets the previous certificate.
_followed_files = weakref.WeakValueDictionary[object, PemFiles[Any]]()
_warnings = WarningThrottle(logging.getLogger(__name__))


class TlsConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Paths of PEM files."""

    authority: str
    certificate: str
    key: str

    def list_paths(self) -> tuple[str, str, str]:
        return self.authority, self.certificate, self.key

    def join_key_pair(self, contents: Contents) -> bytes:
        """Return the certificate and the key as one PEM file."""
        return b"".join(contents[path] for path in dict.fromkeys((self.certificate, self.key)))


class Identity(NamedTuple):
    name: str
    role: str


class CertificateDetails(NamedTuple):
    identity: Identity
    expires_at: float  # Unix time.
    authority_expires_at: float | None  # None under an intermediate authority.


@contextlib.contextmanager
def name_files_in_errors(*paths: str) -> Iterator[None]:
    """The ssl module reports a missing or invalid PEM file without its path."""
    try:
        yield
    except OSError as error:
        cause = str(error)
        if "KEY_VALUES_MISMATCH" in cause:
            cause = "the key belongs to another certificate"
        elif any(text in cause for text in ("PEM lib", "[PEM:", "NO_CERTIFICATE_OR_CRL_FOUND")):
            cause = f"incomplete or invalid PEM data ({cause})"
        raise OSError(f"cannot load {' with '.join(paths)}: {cause}") from None


class _AlertingServerObject(ssl.SSLObject):
    """Tells a client why its handshake failed.

    The event loops close a socket without sending the alert that OpenSSL has queued, so a TLS 1.3
    client would see only a closed connection. They do send it after SSLWantReadError.
    """

    _failure: ssl.SSLError | None = None

    def do_handshake(self) -> None:
        if self._failure is not None:
            raise self._failure
        try:
            super().do_handshake()
        except ssl.SSLCertVerificationError as error:
            _warnings.log_warning(f"refusing a client's certificate: {error.verify_message}")
            self._failure = error
            raise ssl.SSLWantReadError from None


def follow_certificate(config: TlsConfig) -> PemFiles[CertificateDetails]:
    """Return the process's one copy of those files. A renewal must keep the name and the role."""

    def verify_renewal(contents: Contents, old: CertificateDetails | None) -> CertificateDetails:
        new = verify_certificate(config, contents)
        if old and new.identity != old.identity:
            raise OSError(f"{config.certificate} has {new.identity}, expected {old.identity}")
        return new

    if (files := _followed_files.get(config)) is None:
        files = _followed_files[config] = PemFiles(config.list_paths(), verify_renewal)
    return files


def _follow_authority(authority: str) -> PemFiles[None]:
    def verify_renewal(contents: Contents, _old: None) -> None:
        _load_anonymous(authority, contents)

    if (files := _followed_files.get(authority)) is None:
        files = _followed_files[authority] = PemFiles([authority], verify_renewal)
    return files


def create_context(config: TlsConfig, *, server_side: bool) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a peer certificate from `config.authority`."""
    loaded_configs.add(config)
    load = functools.partial(load_context, config, server_side=server_side)
    return ReloadingContext(follow_certificate(config), load)


def create_https_context(config: TlsConfig) -> ssl.SSLContext:
    """Return a server context that requires no client certificate."""
    loaded_configs.add(config)
    return ReloadingContext(follow_certificate(config), functools.partial(_load_https, config))


def create_anonymous_context(authority: str, *, any_curve: bool = False) -> ssl.SSLContext:
    """Return a client context without a certificate, which trusts the PEM file `authority`."""
    load = functools.partial(_load_anonymous, authority, any_curve=any_curve)
    return ReloadingContext(_follow_authority(authority), load)


def load_context(
    config: TlsConfig, contents: Contents | None = None, *, server_side: bool
) -> ssl.SSLContext:
    """Like `create_context`, but the result keeps `contents`, by default the files' current."""
    contents = contents or read_pem_files(config.list_paths())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    context.verify_mode = ssl.CERT_REQUIRED
    with _open_pem(contents[config.authority], config.authority) as path:
        context.load_verify_locations(path)
    _load_key_pair(context, config, contents)
    if server_side:
        context.num_tickets = 0
        context.sslobject_class = _AlertingServerObject
    # The convention of ssl.create_default_context, which lets an operator decode a capture.
    if key_log_path := os.environ.get("SSLKEYLOGFILE"):
        context.keylog_filename = key_log_path
    return context


def _load_https(config: TlsConfig, contents: Contents) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    _load_key_pair(context, config, contents)
    return context


def _load_anonymous(authority: str, contents: Contents, any_curve: bool = False) -> ssl.SSLContext:
    with _open_pem(contents[authority], authority) as path:
        context = ssl.create_default_context(cafile=path)
    if not any_curve:
        context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    return context


def _load_key_pair(context: ssl.SSLContext, config: TlsConfig, contents: Contents) -> None:
    with _open_pem(config.join_key_pair(contents), config.certificate, config.key) as path:
        # Without `password`, OpenSSL would prompt on the terminal for an encrypted key.
        context.load_cert_chain(path, password="")


@contextlib.contextmanager
def _open_pem(content: bytes, *paths: str) -> Iterator[str]:
    with name_files_in_errors(*paths), open_in_memory(content) as memory_path:
        yield memory_path


def verify_certificate(
    config: TlsConfig, contents: Contents, server_name: str | None = None
) -> CertificateDetails:
    """Verify `contents` as a peer would, with a handshake in memory. Raises OSError."""
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    client_context.check_hostname = server_name is not None
    with _open_pem(contents[config.authority], config.authority) as path:
        client_context.load_verify_locations(path)
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=server_name)
    server = _load_https(config, contents).wrap_bio(to_server, to_client, server_side=True)
    try:
        for side in (client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
        client.do_handshake()
    except ssl.SSLError as error:
        cause = getattr(error, "verify_message", error)
        raise OSError(f"the certificate {config.certificate} is invalid: {cause}") from None
    certificate = client.getpeercert() or {}
    authority_expiries = [
        ssl.cert_time_to_seconds(str(authority["notAfter"]))
        for authority in client_context.get_ca_certs()
        if authority["subject"] == certificate["issuer"]
    ]
    expires_at = ssl.cert_time_to_seconds(str(certificate["notAfter"]))
    return CertificateDetails(
        get_identity(client), expires_at, max(authority_expiries, default=None)
    )


def get_identity(connection: ssl.SSLObject | ssl.SSLSocket) -> Identity:
    """Return the verified identity of the other end of `connection`."""
    certificate = connection.getpeercert() or {}
    subject = {name[0][0]: name[0][1] for name in certificate.get("subject", ())}
    return Identity(subject.get("commonName", ""), subject.get("organizationalUnitName", ""))


def get_expiry_time(connection: ssl.SSLObject | ssl.SSLSocket) -> float:
    """Return the Unix time at which the other end's certificate expires. Infinite without one."""
    not_after = (connection.getpeercert() or {}).get("notAfter")
    return ssl.cert_time_to_seconds(str(not_after)) if not_after else math.inf
