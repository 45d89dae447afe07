"""Tracks the certificates that this node uses, and keeps HAProxy's up to date."""

import asyncio
import logging
from collections.abc import Iterable

from hitless.node.certificates.haproxy import check_authorities, install_certificate
from hitless.protocol.certificates import CertificateStatus
from hitless.protocol.configuration import HaproxyConfig, NodeConfig
from hitless.rpc.tls import TlsConfig, follow_certificate
from hitless.rpc.warning_throttle import WarningThrottle

_HAPROXY_INTERVAL_S = 2.0
_warnings = WarningThrottle(logging.getLogger(__name__))


class CertificateKeeper:
    def __init__(self, config: NodeConfig) -> None:
        self._tls = config.tls
        self._haproxy: HaproxyConfig | None = config.haproxy or None
        self._files = {config.tls: follow_certificate(config.tls)}
        self._haproxy_expires_at: float | None = None
        self._haproxy_error = ""
        self._haproxy_lock = asyncio.Lock()

    async def run(self) -> None:
        while self._haproxy:
            await self.update_haproxy()
            await asyncio.sleep(_HAPROXY_INTERVAL_S)

    async def update_haproxy(self) -> list[str]:
        """Return the problems that an operator must correct. A stopped HAProxy is none of them."""
        async with self._haproxy_lock:
            if self._haproxy is None:
                return []
            contents = (files := self._files[self._tls]).load_contents()
            try:
                expires_at = files.get_details().expires_at
            except OSError:  # HAProxy keeps its certificate, and the files' own check fails.
                return []
            try:
                await install_certificate(self._haproxy, self._tls.join_key_pair(contents))
                self._haproxy_expires_at = expires_at
                authority = self._haproxy.authority or self._tls.authority
                await check_authorities(
                    self._haproxy.admin_socket, authority, contents[self._tls.authority]
                )
            except (OSError, ValueError) as error:
                cause = str(error) or "timeout"
                self._haproxy_error = f"cannot update the certificate of HAProxy: {cause}"
                _warnings.log_warning(self._haproxy_error)
                is_down = isinstance(error, ConnectionError | TimeoutError)
                return [] if is_down else [self._haproxy_error]
            self._haproxy_error = ""
            return []

    def list_statuses(self, service_configs: Iterable[TlsConfig]) -> list[CertificateStatus]:
        statuses = []
        for config in {self._tls, *service_configs}:
            try:
                files = self._files[config] = follow_certificate(config)
                files.load_contents()
                details = files.get_details()
            except OSError as error:
                statuses.append(CertificateStatus(config.certificate, None, str(error)))
            else:
                statuses += (
                    CertificateStatus(config.certificate, details.expires_at, files.error),
                    CertificateStatus(config.authority, details.authority_expires_at),
                )
        if self._haproxy:
            path = self._haproxy.certificate
            statuses.append(CertificateStatus(path, self._haproxy_expires_at, self._haproxy_error))
        return statuses
