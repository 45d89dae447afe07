"""What an upgrade or a rollback will do. `planner` builds it; the journal stores it."""

from typing import Literal

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.policy import Policy
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.manifest import Feature

_MARGIN_RATIO, _MIN_MARGIN_S = 0.5, 10.0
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


class ServicePlan(msgspec.Struct, frozen=True):
    """A manifest's service. `steps` is empty only in a patch's plan from hitless 0.3.0 or older."""

    name: str
    steps: tuple[str, ...]
    after: tuple[str, ...] = ()
    first_irreversible_step: str = "commit_contract"


class WindowForecast(msgspec.Struct, frozen=True):
    start: float
    end: float
    hosts: tuple[str, ...]  # That are expected to start in it. The order is not binding.


class StageForecast(msgspec.Struct, frozen=True):
    name: str
    hosts: tuple[str, ...]  # That have yet to change.


class Forecast(msgspec.Struct, frozen=True):
    duration_s: float  # Soak included; blocked hosts excluded.
    soak_s: float
    fits_window: bool
    smallest_host_limit: int | None  # That fits the window; None if no limit does.
    effective_host_limit: int  # The policy's limit, lowered to what spare capacity supports.
    migrated_mib: float = 0
    blockers: tuple[Blocker, ...] = ()  # Guests and pools that are expected to pause the drain.
    limiting_pool: str = ""  # Its spare memory delays the end more than the host limit does.
    is_extrapolated: bool = False  # The dry run was too slow to reach the last host.
    recommended_deferral_limit: int = 0  # For `max_deferred_hosts`. 0 in a small fleet.
    # The guests that cannot migrate, and whose hosts the policy switches without their reboot.
    postponements: tuple[Blocker, ...] = ()
    # These two are set with a schedule, a blackout or a notice.
    windows: tuple[WindowForecast, ...] = ()  # Up to the last one that is used.
    finish_time: float | None = None  # None if the windows do not suffice.
    stages: tuple[StageForecast, ...] = ()  # If the policy has any.
    unselected_hosts: tuple[str, ...] = ()  # Left for later, or rolled back.
    is_constrained: bool = False  # Budgets or stages keep a slot empty for most of the time.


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
    services: tuple[ServicePlan, ...] = ()
    expected_durations_s: dict[str, float] = {}  # As in the manifest.
    # Earlier targets of this upgrade, oldest first. Nodes may still run them.
    replaced_releases: tuple[str, ...] = ()
    excused_signals: tuple[str, ...] = ()  # They failed before the replacement.
    keeps_platform: bool = False  # A reboot for the last of them counts for the newer release.
    # Of a replacement, or with `postpone_reboots`: all that need its platform, or have it.
    reboot_nodes: tuple[str, ...] = ()
    component_groups: dict[str, tuple[str, ...]] = {}  # As in the manifest.
    skips_reboot: bool = False  # The strategy "reboot" installs without one.
    single_rack_roles: tuple[str, ...] = ()  # They have `one_rack_at_a_time`.
    copy_ahead_obstacle: str = ""  # Why the policy's `copy_ahead_hosts` will have no effect.
    skipped_steps: tuple[str, ...] = ()  # The schema steps that a patch omits. Only for display.

    def is_analyzed(self, policy: Policy) -> bool:
        """Whether roles have canaries, and soaks collect evidence about the cloud's services."""
        is_cloud_upgrade = self.direction == "upgrade" and not is_hitless_release(
            self.target_release
        )
        return policy.soak_s > 0 and is_cloud_upgrade

    @property
    def margin_s(self) -> float:
        """What an admission keeps before a scheduled window's end or a blackout, for an overrun."""
        return _MIN_MARGIN_S + _MARGIN_RATIO * self.reboot_duration_s

    def list_releases(self) -> tuple[str, ...]:
        """Return every release that a node may run during the operation."""
        return self.source_release, *self.replaced_releases, self.target_release
