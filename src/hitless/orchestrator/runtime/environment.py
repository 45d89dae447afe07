"""What the orchestrator is given."""

import asyncio
import dataclasses
from collections.abc import Mapping, Sequence
from typing import Protocol

from hitless.orchestrator.driver import Blocker, Driver, Node
from hitless.orchestrator.model.clock import Clock
from hitless.orchestrator.model.drain_protocol import DrainPlannerFactory
from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.model.hooks import HookKind, Hooks
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.signals import SignalGate, Signals
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.node_api import NodeApi


class ServerChecks(Protocol):
    async def check_certificates(self, valid_for_s: float) -> list[Blocker]: ...

    async def check_replacements(self, node: str, nodes: Sequence[Node]) -> list[Blocker]:
        """If `node` runs a server, those on the other `nodes` must be able to replace it."""


@dataclasses.dataclass(frozen=True)
class Environment:
    clock: Clock
    recorder: Recorder
    driver: Driver
    nodes: NodeApi
    bundles: Mapping[str, Bundle]
    create_drain_planner: DrainPlannerFactory
    hooks: Hooks | None
    server_checks: ServerChecks | None
    known_hosts: dict[str, Host] = dataclasses.field(default_factory=dict)
    known_hosts_lock: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)
    signals: Signals | None = None
    self_environment: "Environment | None" = None  # Its fleet is the daemons of hitless itself.

    def select_for_release(self, release: str) -> "Environment":
        """Return the environment of the operations from or to `release`."""
        return (self.self_environment if is_hitless_release(release) else None) or self

    def get_bundle(self, release: str) -> Bundle:
        if (bundle := self.bundles.get(release)) is None:
            raise NotFoundError(
                f"no bundle of release {release!r} on this server; it has {sorted(self.bundles)}"
            )
        return bundle

    def get_transition(self, plan: Plan) -> Transition:
        source, target = self.get_bundle(plan.source_release), self.get_bundle(plan.target_release)
        old, new = (source, target) if plan.direction == "upgrade" else (target, source)
        if new.digest != plan.bundle_digest:
            raise RefusedError(
                f"the bundle of release {new.manifest.release} has digest {new.digest},"
                f" but the upgrade started with {plan.bundle_digest}"
            )
        replaced = tuple(map(self.get_bundle, plan.replaced_releases))
        return Transition(plan.direction, old, new, replaced)

    async def check_cloud(self) -> list[Blocker]:
        """A driver does not know which hosts are deferred, and so need not answer."""
        return [
            blocker
            for blocker in await self.driver.check_cloud()
            if blocker.reason != "member_unreachable"
            or blocker.subject not in self.recorder.state.deferred_hosts
        ]

    async def check_signals(self, gate: SignalGate, release: str) -> list[Blocker]:
        return await self.signals.check_gate(gate, release) if self.signals else []

    async def run_hooks(self, kind: HookKind, host: str, release: str) -> list[Blocker]:
        return await self.hooks.run(kind, host, release) if self.hooks else []
