"""Evaluates `[[server.signals]]`."""

from collections.abc import Sequence

from hitless.node.commands import run_command
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.signals import SignalGate, UnansweredSignal
from hitless.rpc.tasks import run_concurrently
from hitless.server.leadership.prometheus import NoAnswerError, evaluate_signal
from hitless.server.signal_config import PrometheusConfig, SignalConfig


class ConfiguredSignals:
    def __init__(
        self, signals: Sequence[SignalConfig], prometheus: PrometheusConfig | None
    ) -> None:
        self._signals = signals
        self._prometheus = prometheus

    async def check_gate(self, gate: SignalGate, release: str) -> list[Blocker]:
        signals = [signal for signal in self._signals if gate in signal.gates]
        results = await run_concurrently(*(self._check_signal(s, gate, release) for s in signals))
        return [blocker for blocker in results if blocker]

    async def _check_signal(
        self, signal: SignalConfig, gate: SignalGate, release: str
    ) -> Blocker | None:
        prefix = f"at the {gate} gate: "
        try:
            detail = await self._find_failure(signal, gate, release)
        except NoAnswerError as error:
            return UnansweredSignal("signal_failed", signal.name, prefix + str(error))
        return Blocker("signal_failed", signal.name, prefix + detail) if detail else None

    async def _find_failure(self, signal: SignalConfig, gate: SignalGate, release: str) -> str:
        if signal.command:
            environment = {"HITLESS_GATE": gate, "HITLESS_RELEASE": release}
            outcome = await run_command(signal.command, signal.timeout_s, environment)
            return "" if outcome.state == "succeeded" else outcome.detail
        assert self._prometheus is not None  # ServerConfig requires it.
        return await evaluate_signal(self._prometheus, signal)
