"""Limits how many hosts change before each soak, and checks the earlier waves again after it."""

import asyncio

from hitless.orchestrator import gates, records
from hitless.orchestrator.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.context import PassContext
from hitless.orchestrator.driver import BlockedError, Blocker

_MAX_CREATE_WAIT_S = 15.0


class Waves:
    def __init__(self, context: PassContext) -> None:
        self._context = context
        self._soak_lock = asyncio.Lock()  # Several roles can run guests.
        self._extra_host_count = 0

    @property
    def is_last_wave(self) -> bool:
        operation = self._context.operation
        return operation.wave_index >= len(operation.plan.wave_sizes) - 1

    def count_free_slots(self, hosts_in_maintenance: int) -> float:
        operation = self._context.operation
        if self.is_last_wave:
            return float("inf")
        size = operation.plan.wave_sizes[operation.wave_index] + self._extra_host_count
        return size - len(operation.completed_hosts) - hosts_in_maintenance

    async def finish_wave(self) -> None:
        """Call it when the wave is full and no host is in maintenance."""
        context, operation = self._context, self._context.operation
        async with self._soak_lock:
            if self.count_free_slots(0) > 0:
                return
            if operation.soak_started_at is None:
                if await self._needs_guests():
                    self._extra_host_count += 1
                    return
                context.recorder.submit(records.SoakStarted(operation.wave_index))
            # Only the part before this pass is measured by the wall clock, which can jump.
            loop = asyncio.get_running_loop()
            earlier_s = max(context.clock.get_time() - (operation.soak_started_at or 0), 0)
            started_at = loop.time() - earlier_s
            await self._record_baselines()
            while (remaining_s := started_at + operation.policy.soak_s - loop.time()) > 0:
                await context.recorder.wait_for_change(
                    context.recorder.revision, remaining_s + 1e-3
                )
            await context.wait_until(lambda: context.may_start)
            await self._check_completed_hosts()
            self._extra_host_count = 0
            context.recorder.submit(records.SoakFinished(operation.wave_index))

    async def _needs_guests(self) -> bool:
        """A drained canary is empty and proves nothing. Tenants' creates go to it first; without
        any, one more drain moves guests onto it."""
        operation, loop = self._context.operation, asyncio.get_running_loop()
        next_size = operation.plan.wave_sizes[operation.wave_index + 1]
        if operation.policy.soak_s == 0 or len(operation.completed_hosts) >= next_size:
            return False
        if not any(node.guest_count for node in operation.plan.nodes):
            return False
        deadline = loop.time() + min(operation.policy.soak_s / 20, _MAX_CREATE_WAIT_S)
        while not await call_with_retry(self._has_running_guest):
            if loop.time() >= deadline:
                return True
            await asyncio.sleep(0.5)
        return False

    async def _has_running_guest(self) -> bool:
        for name in sorted(self._context.operation.completed_hosts):
            host = await self._context.driver.get_host(name)
            if host and any(guest.running for guest in host.guests):
                return True
        return False

    def _list_hosts_to_check(self) -> list[str]:
        context = self._context
        return sorted(context.operation.completed_hosts - context.state.deferred_hosts)

    async def _record_baselines(self) -> None:
        context = self._context

        async def record_baseline(node: str) -> None:
            if await call_with_retry(lambda: context.driver.get_host(node)):
                baseline = await call_with_retry(lambda: context.driver.record_baseline(node), node)
                context.recorder.submit(records.BaselineRecorded(node, baseline))

        missing = [n for n in self._list_hosts_to_check() if n not in context.operation.baselines]
        if blockers := flatten_blockers((await map_concurrently(record_baseline, missing))[1]):
            raise BlockedError(*blockers)

    async def _check_completed_hosts(self) -> None:
        context = self._context
        baselines, known_blockers = context.operation.baselines, context.operation.known_blockers

        async def check_host(node: str) -> list[Blocker]:
            blockers = await context.driver.check_node(node, baselines[node])
            release = context.operation.plan.target_release
            blockers = blockers + await context.environment.run_hooks("check_host", node, release)
            return blockers if blockers and await context.driver.get_host(node) else []

        async def pass_gate(node: str) -> None:
            known = known_blockers[node] if context.operation.is_rollback else ()
            if blockers := await gates.run_gate(
                context.environment, node, [lambda: check_host(node)], known_blockers=known
            ):
                raise BlockedError(*blockers)

        hosts = [node for node in self._list_hosts_to_check() if node in baselines]
        if context.operation.is_rollback:  # No release is left to restore; a resume accepts them.
            hosts = [node for node in hosts if node in known_blockers]
        if blockers := flatten_blockers((await map_concurrently(pass_gate, hosts))[1]):
            silent = [blocker for blocker in blockers if blocker.reason == "member_unreachable"]
            context.pause(silent or blockers)
            await call_with_retry(lambda: context.driver.set_preferred(()))
            raise BlockedError(*(silent or blockers))
