"""Mutual TLS. A certificate names a node (common name and DNS name) and a role (unit name)."""

import contextlib
import functools
import logging
import os
import ssl
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from hitless.rpc.reloading_context import ReloadingContext
from hitless.rpc.warning_throttle import WarningThrottle

ORCHESTRATOR_ROLE = "orchestrator"
# The curve of the certificates. A system default that prefers P-384 adds no strength to them, and
# more than doubles the cost of a handshake (journal/control-plane-speed.md).
KEY_EXCHANGE_CURVE = "prime256v1"
# What this process has loaded. Its node agent verifies these files before an upgrade.
loaded_configs: set["TlsConfig"] = set()
_warnings = WarningThrottle(logging.getLogger(__name__))


class TlsConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Paths of PEM files."""

    authority: str
    certificate: str
    key: str


class Identity(NamedTuple):
    name: str
    role: str


@contextlib.contextmanager
def name_files_in_errors(*paths: str) -> Iterator[None]:
    """The ssl module reports a missing or invalid PEM file without its path."""
    try:
        yield
    except OSError as error:
        raise OSError(f"cannot load {' with '.join(paths)}: {error}") from None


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


def create_context(config: TlsConfig, *, server_side: bool) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a peer certificate from `config.authority`."""
    loaded_configs.add(config)
    load = functools.partial(load_context, config, server_side=server_side)
    return ReloadingContext(load, (config.authority, config.certificate, config.key))


def create_https_context(config: TlsConfig) -> ssl.SSLContext:
    """Return a server context that requires no client certificate."""
    loaded_configs.add(config)

    def load() -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
        with name_files_in_errors(config.certificate, config.key):
            context.load_cert_chain(config.certificate, config.key)
        return context

    return ReloadingContext(load, (config.certificate, config.key))


def create_anonymous_context(authority: str) -> ssl.SSLContext:
    """Return a client context without a certificate, which trusts the PEM file `authority`."""

    def load() -> ssl.SSLContext:
        with name_files_in_errors(authority):
            context = ssl.create_default_context(cafile=authority)
        context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
        return context

    return ReloadingContext(load, (authority,))


def load_context(config: TlsConfig, *, server_side: bool) -> ssl.SSLContext:
    """Like `create_context`, but the result keeps the files' current content."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    context.verify_mode = ssl.CERT_REQUIRED
    with name_files_in_errors(config.authority):
        context.load_verify_locations(config.authority)
    with name_files_in_errors(config.certificate, config.key):
        context.load_cert_chain(config.certificate, config.key)
    if server_side:
        context.num_tickets = 0
        context.sslobject_class = _AlertingServerObject
    # The convention of ssl.create_default_context, which lets an operator decode a capture.
    if key_log_path := os.environ.get("SSLKEYLOGFILE"):
        context.keylog_filename = key_log_path
    return context


def get_identity(connection: ssl.SSLObject | ssl.SSLSocket) -> Identity:
    """Return the verified identity of the other end of `connection`."""
    certificate = connection.getpeercert() or {}
    subject = {name[0][0]: name[0][1] for name in certificate.get("subject", ())}
    return Identity(subject.get("commonName", ""), subject.get("organizationalUnitName", ""))
