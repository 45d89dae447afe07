"""What an upgrade or a rollback will do. `planner` builds it; the journal stores it."""

from typing import Literal

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.policy import Policy
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.manifest import Feature, Service

Direction = Literal["upgrade", "rollback"]
# "switch": in place, by each component's switch method; guests are handed off.
# "partial_drain": migrate the guests that cannot be handed off, then switch in place.
# "reboot": move every guest, primary or traffic away, then install, reboot and verify.
Strategy = Literal["switch", "partial_drain", "reboot"]
StepKind = Literal[
    "preflight",
    "stage",
    "expand",
    "role",
    "migrate",
    "activate",
    "hold",
    "last_node",
    "commit_contract",
    "contract",
    "deactivate",
    "verify",
    "undo_schema",
]


class PlanStep(msgspec.Struct, frozen=True):
    kind: StepKind
    subject: str = ""  # The name of a role or of a schema step.
    after: tuple[str, ...] = ()  # The names of the steps that must finish first.
    ends_rollback: bool = False

    @property
    def name(self) -> str:
        return f"{self.kind}:{self.subject}" if self.subject else self.kind


class NodePlan(msgspec.Struct, frozen=True):
    name: str
    role: str
    strategy: Strategy
    runs_guests: bool
    rack: str = ""
    guest_count: int = 0
    hardware_class: str = ""


class ComponentPlan(msgspec.Struct, frozen=True):
    name: str
    roles: tuple[str, ...]
    switch: str


class Forecast(msgspec.Struct, frozen=True):
    duration_s: float  # Soak included; blocked hosts excluded.
    soak_s: float
    fits_window: bool
    smallest_host_limit: int | None  # That fits the window; None if no limit does.
    effective_host_limit: int  # The policy's limit, lowered to what spare capacity supports.
    migrated_mib: float = 0
    blockers: tuple[Blocker, ...] = ()  # Guests and pools that are expected to pause the drain.
    limiting_pool: str = ""  # Its spare memory delays the end more than the host limit does.


class Plan(msgspec.Struct, frozen=True):
    direction: Direction
    source_release: str
    target_release: str  # In a rollback, the older release.
    bundle_digest: str  # Of the newer release.
    fingerprint: str  # Of the bundle, the policy and the set of nodes; detects a stale plan.
    policy: Policy
    steps: tuple[PlanStep, ...]  # In a topological order.
    nodes: tuple[NodePlan, ...]  # The nodes to change.
    wave_sizes: tuple[int, ...]  # Cumulative host counts; a soak follows each but the last.
    components: tuple[ComponentPlan, ...] = ()
    features: tuple[Feature, ...] = ()
    reboot_duration_s: float = 0
    rollback_ends_at: str = "contract"
    blockers: tuple[Blocker, ...] = ()  # From the preflight.
    forecast: Forecast | None = None
    format_version: Literal[1] = 1
    services: tuple[Service, ...] = ()
    expected_durations_s: dict[str, float] = {}  # As in the manifest.
    # Earlier targets of this upgrade, oldest first. Nodes may still run them.
    replaced_releases: tuple[str, ...] = ()
    excused_signals: tuple[str, ...] = ()  # They failed before the replacement.
    keeps_platform: bool = False  # A reboot for the last of them counts for the newer release.
    reboot_nodes: tuple[str, ...] = ()  # Of a replacement: all that need its platform, or have it.
    component_groups: dict[str, tuple[str, ...]] = {}  # As in the manifest.
    skips_reboot: bool = False  # The strategy "reboot" installs without one.

    def is_analyzed(self, policy: Policy) -> bool:
        """Whether roles have canaries, and soaks collect evidence about the cloud's services."""
        is_cloud_upgrade = self.direction == "upgrade" and not is_hitless_release(
            self.target_release
        )
        return policy.soak_s > 0 and is_cloud_upgrade

    def list_releases(self) -> tuple[str, ...]:
        """Return every release that a node may run during the operation."""
        return self.source_release, *self.replaced_releases, self.target_release
