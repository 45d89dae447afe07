"""`[server.prometheus]` and `[[server.signals]]`."""

import math
from typing import Annotated, get_args

from msgspec import Meta

from hitless.orchestrator.model.signals import SignalGate
from hitless.protocol.configuration import Name, Strict
from hitless.protocol.manifest import Seconds


class PrometheusConfig(Strict, frozen=True):
    url: Annotated[str, Meta(pattern=r"\Ahttps?://[^\s@?#]+\Z")]
    authority: str = ""  # PEM file that verifies Prometheus; by default, the system's.
    certificate: str = ""  # With `key`, for mutual TLS.
    key: str = ""
    token_file: str = ""
    username: str = ""
    password_file: str = ""

    def __post_init__(self) -> None:
        if bool(self.username) != bool(self.password_file) or (self.username and self.token_file):
            raise ValueError("expected either token_file, or both username and password_file")
        if bool(self.certificate) != bool(self.key):
            raise ValueError("certificate and key need each other")
        needs_tls = self.authority or self.certificate or self.token_file or self.username
        if needs_tls and not self.url.startswith("https:"):
            raise ValueError(f"credentials and certificates need https, but url={self.url!r}")


class SignalConfig(Strict, frozen=True):
    name: Name
    query: str = ""  # Every sample must lie between `min` and `max`.
    min: float = -math.inf
    max: float = math.inf
    alert: str = ""  # The name of an alerting rule, which must not be firing.
    command: tuple[str, ...] = ()
    gates: Annotated[tuple[SignalGate, ...], Meta(min_length=1)] = get_args(SignalGate)
    timeout_s: Seconds = 10

    def __post_init__(self) -> None:
        if sum(map(bool, (self.query, self.alert, self.command))) != 1:
            raise ValueError(f"signal {self.name} needs exactly one of query, alert and command")
        if bool(self.query) != (math.isfinite(self.min) or math.isfinite(self.max)):
            raise ValueError(f"signal {self.name}: a query, and only a query, needs min or max")
        if not self.min <= self.max:
            raise ValueError(f"signal {self.name}: no value fits min={self.min}, max={self.max}")


def check_signals(signals: tuple[SignalConfig, ...], prometheus: PrometheusConfig | None) -> None:
    names = [signal.name for signal in signals]
    for signal in signals:
        if names.count(signal.name) > 1:
            raise ValueError(f"signal {signal.name} is declared twice")
        if not (signal.command or prometheus):
            raise ValueError(f"signal {signal.name} needs the table [server.prometheus]")
