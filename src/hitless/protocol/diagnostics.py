"""The query that every supervised process answers itself, whatever its service is doing."""

import logging
import time

import msgspec

from hitless.rpc.tls import TlsConfig, loaded_configs

DIAGNOSTICS_QUERY = "hitless.diagnostics"
DIAGNOSTICS_TIMEOUT_S = 0.5
_MAX_WARNING_AGE_S = 30.0
_MAX_WARNING_LENGTH = 500
_progress_count = 0


class Diagnostics(msgspec.Struct, frozen=True):
    last_warning: str = ""  # Empty unless it is recent.
    tls_configs: tuple[TlsConfig, ...] = ()
    progress_count: int = 0  # Of the calls of `report_progress`.
    exit_cause: str = ""  # The node agent's answer while no process of the component runs.

    def describe_cause(self) -> str:
        """Return a suffix for the message that reports a timeout of this process."""
        if self.exit_cause:
            return f"; {self.exit_cause}"
        return f"; its last warning: {self.last_warning}" if self.last_warning else ""


def report_progress() -> None:
    """Restart the `start_timeout_s` of this process's `prepare`, whose work can be long."""
    global _progress_count
    _progress_count += 1


class DiagnosticsRecorder(logging.Handler):
    def __init__(self) -> None:
        super().__init__(logging.WARNING)
        self._warning = ""
        self._expires_at = 0.0

    def emit(self, record: logging.LogRecord) -> None:
        cause = f": {record.exc_info[1]!r}" if record.exc_info else ""
        self._warning = (record.getMessage() + cause)[:_MAX_WARNING_LENGTH]
        self._expires_at = time.monotonic() + _MAX_WARNING_AGE_S

    def encode_diagnostics(self) -> bytes:
        warning = self._warning if time.monotonic() < self._expires_at else ""
        return msgspec.msgpack.encode(Diagnostics(warning, tuple(loaded_configs), _progress_count))


def decode_diagnostics(payload: bytes) -> Diagnostics:
    """A service that does not use `run_service` may answer any query with anything."""
    try:
        return msgspec.msgpack.decode(payload, type=Diagnostics)
    except (ValueError, RecursionError):
        return Diagnostics()
