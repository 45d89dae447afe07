"""One simulated node: its agent's durable steps and epoch, its services, and its reboots."""

import asyncio
from collections.abc import Awaitable, Callable

from hitless.orchestrator.driver import Member
from hitless.protocol.headers import Header
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import (
    NodeRefusedError,
    NodeStatus,
    ProcessStatus,
    RebootAction,
    StepOutcome,
)
from hitless_lab.scenario import Upgrade
from hitless_lab.simulator import timings
from hitless_lab.simulator.checker import OrderChecker
from hitless_lab.simulator.defects import SimulatedDefect
from hitless_lab.simulator.loop import get_time

RUNNING = StepOutcome("running")
SUCCEEDED = StepOutcome("succeeded")


class SimulatedNode:
    def __init__(
        self,
        name: str,
        role: str,
        manifest: Manifest,
        upgrade: Upgrade,
        checker: OrderChecker,
        report_members: Callable[["SimulatedNode"], None],
    ) -> None:
        self.name, self.role, self.rack = name, role, ""
        self.reboot_duration_s = 0.0
        self.boot_time = 0.0  # The expected end of the latest reboot.
        self.speed_ratio = 1.0  # Of its CPUs.
        self.can_boot = asyncio.Event()  # While it is clear, no reboot ends.
        self.can_boot.set()
        self.components = [component.name for component in manifest.get_components(role)]
        self.release = manifest.release
        self.installed_release = self.booted_release = upgrade.get_kernel(manifest.release)
        self.successor_release = ""
        self.staged = {manifest.release: f"digest-{manifest.release}"}
        self.epoch = 0
        self.header: Header | None = None
        self.boot_count = self.start_count = 0
        self.is_powered = True
        self.stopped_components: list[str] = []  # "node_agent" too; once for each fault.
        self.unacknowledged_components: set[str] = set()
        self.unstartable_release = self.defective_release = ""
        self.loss_ratios: dict[str, float | None] = {}  # By release. None omits the samples.
        self.defect: SimulatedDefect | None = None
        self.hardware_class = "simulated"
        self._upgrade = upgrade
        self._checker = checker
        self._report_members = report_members
        self._lock = asyncio.Lock()
        self._outcomes: dict[str, StepOutcome] = {}
        self._tasks: dict[str, asyncio.Task[StepOutcome]] = {}
        self._reboot_task: asyncio.Task[None] | None = None
        checker.add_node(name, role, self.release)

    def get_loss_ratio(self) -> float | None:
        default = self.defect.get_loss_ratio(self.name) if self.defect else 0
        return self.loss_ratios.get(self.release, default)

    @property
    def boot_id(self) -> str:
        return f"{self.name}-boot-{self.boot_count}"

    @property
    def is_reachable(self) -> bool:
        return self.is_member_reachable("node_agent")

    def is_member_reachable(self, component: str) -> bool:
        return self.is_powered and component not in self.stopped_components

    def update_members(self) -> list[Member]:
        """Let each reachable member acknowledge the cap, and return all members."""
        unresponsive = {name for name in self.components if not self.is_member_reachable(name)}
        self.unacknowledged_components &= unresponsive
        return [
            Member(
                self.name,
                name,
                incarnation=f"{self.name}-{self.start_count}",
                release=self.release,
                reachable=name not in unresponsive,
                acknowledged=name not in self.unacknowledged_components,
            )
            for name in self.components
        ]

    def get_status(self) -> NodeStatus:
        incarnation = f"{self.name}-{self.start_count}"
        processes = [
            ProcessStatus(c, self.release, incarnation, 1, "serving") for c in self.components
        ]
        if release := self.successor_release:
            processes += [ProcessStatus(c, release, "", 2, "idle") for c in self.components]
        selected = dict.fromkeys(self.components, self.release)
        return NodeStatus(
            self.name,
            self.role,
            self.boot_id,
            session=self.boot_id,
            staged=dict(self.staged),
            selected=selected,
            processes=tuple(processes),
        )

    async def stage(self, release: str, digest: str) -> None:
        if self.staged.get(release) != digest:
            if release == self.release and release in self.staged:
                raise NodeRefusedError(f"release {release} is in use with another digest")
            await self._compute(timings.STAGE_S)
            self.staged[release] = digest

    async def prepare(self, release: str) -> None:
        self._require_staged(release)
        async with self._lock:
            await self._start_successors(release)
        if release == self.unstartable_release != self.release:
            raise NodeRefusedError(f"release {release} does not start on {self.name}")

    async def discard_successors(self) -> None:
        async with self._lock:
            self.successor_release = ""

    async def save_header(self, header: Header) -> None:
        if self.header is None or header.position >= self.header.position:
            self.header = header

    async def load_header(self) -> Header | None:
        return self.header

    async def observe(self, step_id: str) -> StepOutcome:
        return self._outcomes.get(step_id, StepOutcome("unknown"))

    async def cancel(self, step_id: str) -> StepOutcome:
        if step_id in self._tasks:
            return await asyncio.shield(self._tasks[step_id])
        return self._outcomes.setdefault(step_id, StepOutcome("cancelled"))

    async def switch(self, step_id: str, release: str) -> StepOutcome:
        async def switch_services() -> StepOutcome:
            if release == self.release:
                return SUCCEEDED
            if stopped := [name for name in self.components if name in self.stopped_components]:
                await asyncio.sleep(1)
                return StepOutcome("unresponsive", stopped[0], "it does not answer")
            await self._start_successors(release)
            if release == self.unstartable_release:
                return StepOutcome("failed", self.components[0], "it exited at its start")
            self._checker.observe_node_effect(self.name, "switch", release)
            is_control = self.role == "control"
            await self._compute(timings.CONTROL_SWITCH_S if is_control else timings.SWITCH_S)
            self._run_release(release)
            return SUCCEEDED

        self._require_staged(release)
        return await self._run_step(step_id, switch_services)

    async def restart_services(self, step_id: str) -> StepOutcome:
        async def restart() -> StepOutcome:
            await self._compute(timings.SWITCH_S)
            self._run_release(self.release)
            return SUCCEEDED

        return await self._run_step(step_id, restart)

    async def replace_bundle(self, step_id: str, digest: str) -> StepOutcome:
        if (outcome := await self.restart_services(step_id)).state == "succeeded":
            self.staged[self.release] = digest
        return outcome

    async def run_action(self, step_id: str, release: str, action: RebootAction) -> StepOutcome:
        is_undo = action in ("undo", "verify_undo")
        target = self._upgrade.get_kernel(self._upgrade.get_source(release) if is_undo else release)

        async def run_command() -> StepOutcome:
            await self._compute(timings.COMMAND_S)
            if action in ("install", "undo"):
                self._checker.observe_node_effect(
                    self.name, action, self._upgrade.get_kernel(release)
                )
                self.installed_release = target
            elif self.booted_release != target:
                return StepOutcome("failed", detail=f"booted {self.booted_release}", exit_code=1)
            return StepOutcome("succeeded", exit_code=0)

        self._require_staged(release)
        return await self._run_step(step_id, run_command)

    async def reboot(self, step_id: str, boot_id: str, boot_release: str) -> StepOutcome:
        async def start_reboot() -> StepOutcome:
            self._checker.observe_node_effect(self.name, "reboot", boot_release)
            self._reboot_task = asyncio.create_task(self._reboot(step_id, boot_release))
            return RUNNING

        self._require_staged(boot_release)
        if boot_id != self.boot_id and step_id not in self._outcomes:
            return StepOutcome("succeeded", detail=f"the boot ID is already {self.boot_id}")
        return await self._run_step(step_id, start_reboot)

    async def _reboot(self, step_id: str, boot_release: str) -> None:
        await self._compute(timings.COMMAND_S)
        self.is_powered = False
        self._report_members(self)
        elapsed_s = 0.0
        while (remaining_s := self.reboot_duration_s - elapsed_s) > 0:  # A fault may extend it.
            elapsed_s, self.boot_time = self.reboot_duration_s, get_time() + remaining_s
            await asyncio.sleep(remaining_s)
        await self.can_boot.wait()
        self.boot_count += 1
        self.booted_release, self.epoch = self.installed_release, 0
        self._outcomes[step_id] = SUCCEEDED
        await self._compute(timings.SERVICE_START_S)
        self.is_powered = True
        self._run_release(boot_release)

    async def _compute(self, duration_s: float) -> None:
        await asyncio.sleep(duration_s / self.speed_ratio)

    def _run_release(self, release: str) -> None:
        self._checker.observe_release(self.name, release)
        if self.defect:
            self.defect.observe_release(self.name, release)
        self.release, self.successor_release = release, ""
        self.start_count += 1
        self._report_members(self)

    async def _start_successors(self, release: str) -> None:
        if release not in (self.release, self.successor_release):
            self.successor_release = release  # A status lists a process that is starting.
            await self._compute(timings.PREPARE_S)
            if release == self.unstartable_release:
                self.successor_release = ""

    def _require_staged(self, release: str) -> None:
        if release not in self.staged:
            raise NodeRefusedError(f"release {release} is not staged on {self.name}")

    async def _run_step(
        self, step_id: str, apply_effect: Callable[[], Awaitable[StepOutcome]]
    ) -> StepOutcome:
        async def apply_once() -> StepOutcome:
            async with self._lock:
                outcome = self._outcomes[step_id] = await apply_effect()
            del self._tasks[step_id]
            return outcome

        if step_id not in self._outcomes:
            self._outcomes[step_id] = RUNNING
            self._tasks[step_id] = asyncio.create_task(apply_once())
        if step_id in self._tasks:
            return await asyncio.shield(self._tasks[step_id])
        return self._outcomes[step_id]
