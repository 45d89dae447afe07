"""An SSL context that follows its PEM files, so that a renewed certificate needs no restart."""

import logging
import os
import ssl
import threading
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Self

from hitless.rpc.warning_throttle import WarningThrottle

_log = logging.getLogger(__name__)
_warnings = WarningThrottle(_log)


class ReloadingContext(ssl.SSLContext):
    """Delegates each new connection to the result of `load`, which runs when `paths` change.

    OpenSSL cannot remove an authority from a context, and a failed load would leave it without a
    key, so the delegate is replaced whole. Of the setters, only `set_alpn_protocols` reaches it.
    """

    def __new__(cls, load: Callable[[], ssl.SSLContext], paths: Sequence[str]) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, load: Callable[[], ssl.SSLContext], paths: Sequence[str]) -> None:
        self._load = load
        self._paths = paths
        self._file_versions = self._get_file_versions()
        self._delegate = load()
        self._alpn_protocols: list[str] = []
        self._lock = threading.Lock()  # Migration streams connect from their own threads.

    def set_alpn_protocols(self, alpn_protocols: Iterable[str]) -> None:
        with self._lock:
            self._alpn_protocols = list(alpn_protocols)
            self._delegate.set_alpn_protocols(self._alpn_protocols)

    def wrap_bio(self, *arguments: Any, **keywords: Any) -> ssl.SSLObject:
        return self._get_delegate().wrap_bio(*arguments, **keywords)

    def wrap_socket(self, *arguments: Any, **keywords: Any) -> ssl.SSLSocket:
        return self._get_delegate().wrap_socket(*arguments, **keywords)

    def _get_delegate(self) -> ssl.SSLContext:
        with self._lock:
            if (versions := self._get_file_versions()) != self._file_versions:
                try:
                    delegate = self._load()
                except OSError as error:  # For example, the key has yet to be copied.
                    _warnings.log_warning(f"keeping the previous certificate: {error}")
                else:
                    if self._alpn_protocols:
                        delegate.set_alpn_protocols(self._alpn_protocols)
                    self._delegate, self._file_versions = delegate, versions
                    _log.info("reloaded %s", ", ".join(self._paths))
            return self._delegate

    def _get_file_versions(self) -> list[tuple[int, int, int]]:
        try:
            return [(s.st_ino, s.st_ctime_ns, s.st_size) for s in map(os.stat, self._paths)]
        except OSError:
            return []
