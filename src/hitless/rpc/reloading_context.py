"""An SSL context that follows its PEM files, so that a renewed certificate needs no restart."""

import ssl
import threading
from collections.abc import Callable, Iterable
from typing import Any, Self

from hitless.rpc.pem_files import Contents, PemFiles


class ReloadingContext(ssl.SSLContext):
    """Delegates each new connection to the result of `load` for the latest contents of `files`.

    OpenSSL cannot remove an authority from a context, so the delegate is replaced whole. Of the
    setters, only `set_alpn_protocols` reaches it.
    """

    def __new__(cls, files: PemFiles[Any], load: Callable[[Contents], ssl.SSLContext]) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, files: PemFiles[Any], load: Callable[[Contents], ssl.SSLContext]) -> None:
        self._files = files
        self._load = load
        self._contents = files.load_contents()
        self._delegate = load(self._contents)
        self._authorities: tuple[ssl.SSLContext | None, frozenset[bytes]] = None, frozenset()
        self._alpn_protocols: list[str] = []
        self._lock = threading.Lock()  # Migration streams connect from their own threads.

    def set_alpn_protocols(self, alpn_protocols: Iterable[str]) -> None:
        with self._lock:
            self._alpn_protocols = list(alpn_protocols)
            self._delegate.set_alpn_protocols(self._alpn_protocols)

    def load_authorities(self) -> frozenset[bytes]:
        """Return the certificates of the authorities that the next handshake trusts."""
        if (delegate := self._get_delegate()) is not self._authorities[0]:
            self._authorities = delegate, frozenset(delegate.get_ca_certs(binary_form=True))
        return self._authorities[1]

    def wrap_bio(self, *arguments: Any, **keywords: Any) -> ssl.SSLObject:
        return self._get_delegate().wrap_bio(*arguments, **keywords)

    def wrap_socket(self, *arguments: Any, **keywords: Any) -> ssl.SSLSocket:
        return self._get_delegate().wrap_socket(*arguments, **keywords)

    def _get_delegate(self) -> ssl.SSLContext:
        with self._lock:
            if (contents := self._files.load_contents()) is not self._contents:
                self._delegate, self._contents = self._load(contents), contents
                if self._alpn_protocols:
                    self._delegate.set_alpn_protocols(self._alpn_protocols)
            return self._delegate
