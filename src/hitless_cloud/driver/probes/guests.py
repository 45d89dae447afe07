"""The probe guests of a host.

A *resident* stays, goes through the host's handoff, and takes the packet and volume probes. Beside
it, short-lived guests are created, booted, given other rules and deleted.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Sequence

from hitless_cloud.driver.probes.api import ApiProber
from hitless_cloud.driver.probes.conductors import supports_probes
from hitless_cloud.driver.probes.context import ProbeContext, ProbeGuest
from hitless_cloud.driver.probes.flows import FlowProber
from hitless_cloud.driver.probes.measurements import (
    BOOT_FAILURES,
    BOOT_LATENCY,
    DELETION_FAILURES,
    RULE_CHANGE_FAILURES,
    SCHEDULING_FAILURES,
    SCHEDULING_LATENCY,
)
from hitless_cloud.driver.probes.timeouts import AdaptiveTimeout
from hitless_cloud.driver.probes.traffic import (
    ECHO_PORT,
    LOSS_TIMEOUT_S,
    SPARE_PORT,
    TrafficProber,
    build_rules,
)
from hitless_cloud.driver.probes.volumes import probe_volume
from hitless_cloud.services.store import probes

_PROCESS_MEMORY_MIB = 1
# Tried in turn until a guest has booted: enough for a process, and for a virtual machine.
DEFAULT_MEMORY_SIZES_MIB = (_PROCESS_MEMORY_MIB, 128)
_PROCESS_BOOT_TIMEOUT_S, _MACHINE_BOOT_TIMEOUT_S = 10.0, 60.0
_PROCESS_LIFECYCLE_COUNT = 3  # At once on a host. Of virtual machines, one.
_VOLUME_SIZES_GB = (5, 1)  # In turn. The first needs offsets of more than 32 bits.
_RESIDENT_UNUSED_RULE_COUNT = 64
_MAX_CREATES_PER_S = 3.0  # Of short-lived guests, over all hosts.
_SCHEDULING_TIMEOUT_S = 3.0
_RULE_CHANGE_TIMEOUT_S = 5.0
_DELETION_TIMEOUT_S = 10.0
_ROUTE_TIMEOUT_S = 2.0  # From the first answer until every network node must have the route.
_RESIDENT_TIMEOUT_S = 10.0  # Without any answer for this long, a resident is replaced.
_POLL_INTERVAL_S = 0.05
_RETRY_INTERVAL_S = 0.5


class GuestProber:
    def __init__(
        self,
        context: ProbeContext,
        api: ApiProber,
        traffic: TrafficProber,
        flows: FlowProber,
        memory_sizes_mib: Sequence[int],
    ) -> None:
        self.memory_sizes_mib = memory_sizes_mib  # Only one, once a guest has booted.
        self._context = context
        self._api = api
        self._traffic = traffic
        self._flows = flows
        self._measurements = context.measurements
        self._placement_numbers = itertools.count()
        self._create_lock = asyncio.Lock()
        self._scheduling_timeout = AdaptiveTimeout()
        self._boot_timeout = AdaptiveTimeout()
        self._deletion_timeout = AdaptiveTimeout()

    async def keep_resident(self, host: str) -> None:
        group_id = None
        for attempt in itertools.count():
            group_id = group_id or await self._api.create_group()
            sizes_mib = self.memory_sizes_mib
            cycle, index = divmod(attempt, len(sizes_mib))
            async with self.boot_guest(
                host,
                sizes_mib[index],
                volume_size_gb=_VOLUME_SIZES_GB[cycle % len(_VOLUME_SIZES_GB)],
                rules=build_rules(unused_count=_RESIDENT_UNUSED_RULE_COUNT),
                group_id=group_id,
            ) as guest:
                if guest is not None:
                    await self._probe_resident(host, guest)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def wait_for_memory_size(self) -> int:
        """Return the size in MiB with which a resident has booted."""
        while len(self.memory_sizes_mib) > 1:
            await asyncio.sleep(_POLL_INTERVAL_S)
        return self.memory_sizes_mib[0]

    async def repeat_lifecycles(self, host: str) -> None:
        memory_mib = await self.wait_for_memory_size()
        volume_sizes_gb = itertools.cycle(_VOLUME_SIZES_GB)

        async def repeat_lifecycle() -> None:
            while True:
                async with self._create_lock:
                    await asyncio.sleep(1 / _MAX_CREATES_PER_S)
                with contextlib.suppress(ConnectionError):
                    async with self.boot_guest(
                        host, memory_mib, volume_size_gb=next(volume_sizes_gb), rules=build_rules()
                    ) as guest:
                        if guest is not None:
                            await self._finish_lifecycle(host, guest)

        async with asyncio.TaskGroup() as group:
            for _ in range(_PROCESS_LIFECYCLE_COUNT if memory_mib == _PROCESS_MEMORY_MIB else 1):
                group.create_task(repeat_lifecycle())

    async def _probe_resident(self, host: str, guest: ProbeGuest) -> None:
        await self._wait_for_routes(guest)
        answered_at = self._traffic.answered_at
        answered_at[host] = time.monotonic()
        self._context.residents[host] = guest
        volume = asyncio.create_task(probe_volume(self._measurements, host, guest))
        try:
            while time.monotonic() < answered_at[host] + _RESIDENT_TIMEOUT_S:
                await asyncio.sleep(_RETRY_INTERVAL_S)
        finally:
            volume.cancel()
            self._context.residents.pop(host, None)

    async def _finish_lifecycle(self, host: str, guest: ProbeGuest) -> None:
        await self._wait_for_routes(guest)
        for _ in self._traffic.gateways * 2:  # Finds a network node that learns no new routes.
            self._traffic.send_probes(host, guest.floating_address)
        await asyncio.gather(
            asyncio.sleep(LOSS_TIMEOUT_S), self._flows.probe_from_guest(host, guest)
        )
        path = f"/v1/servers/{guest.id}"
        body = {"rules": build_rules(SPARE_PORT)}
        if (await self._api.change_server("PUT", f"{path}/rules", body)).is_success:
            is_applied = await self.wait_for_answer(
                host, guest, SPARE_PORT, _RULE_CHANGE_TIMEOUT_S
            ) and not await self.wait_for_answer(host, guest, ECHO_PORT, 4 * _POLL_INTERVAL_S)
            self._measurements.record_outcome(host, RULE_CHANGE_FAILURES, has_failed=not is_applied)
        if (await self._api.change_server("DELETE", path)).is_success:
            sql = "SELECT NOT EXISTS (SELECT FROM guests WHERE id = $1)"
            started_at = time.monotonic()
            timeout_s = self._deletion_timeout.get_timeout_s(_DELETION_TIMEOUT_S)
            if is_gone := await self._wait_for_row(sql, guest, timeout_s):
                self._deletion_timeout.record_success(time.monotonic() - started_at)
            self._measurements.record_outcome(host, DELETION_FAILURES, has_failed=not is_gone)

    @contextlib.asynccontextmanager
    async def boot_guest(
        self, host: str, memory_mib: int, **fields: object
    ) -> AsyncIterator[ProbeGuest | None]:
        guest = await self._api.create_server(memory_mib=memory_mib, **fields)
        if guest is None:
            yield None
            return
        try:
            has_booted = await self._place_guest(host, guest) and await self._wait_for_boot(
                host, guest, memory_mib
            )
            yield guest if has_booted else None
        finally:
            self._api.server_ids.discard(guest.id)

    async def _wait_for_boot(self, host: str, guest: ProbeGuest, memory_mib: int) -> bool:
        is_process = memory_mib == _PROCESS_MEMORY_MIB
        timeout_s = self._boot_timeout.get_timeout_s(
            _PROCESS_BOOT_TIMEOUT_S if is_process else _MACHINE_BOOT_TIMEOUT_S
        )
        started_at = time.monotonic()
        sql = "SELECT state = 'running' FROM guests WHERE id = $1"
        has_booted = await self.wait_for_answer(host, guest, ECHO_PORT, timeout_s)
        remaining_s = started_at + timeout_s - time.monotonic()
        if has_booted := has_booted and await self._wait_for_row(sql, guest, remaining_s):
            self.memory_sizes_mib = [memory_mib]
            self._boot_timeout.record_success(latency_s := time.monotonic() - started_at)
            self._measurements.record_latency(host, BOOT_LATENCY, latency_s)
        if memory_mib == self.memory_sizes_mib[-1]:  # Otherwise it may have been too small.
            self._measurements.record_outcome(host, BOOT_FAILURES, has_failed=not has_booted)
        return has_booted

    async def _place_guest(self, host: str, guest: ProbeGuest) -> bool:
        """The schedulers take turns. The driver steps in, so that the host is judged by itself."""
        context, schedulers = self._context, sorted(self._api.addresses) or [""]
        scheduler = schedulers[next(self._placement_numbers) % len(schedulers)]
        is_asked = scheduler and await supports_probes(context.nodes, scheduler, "scheduler")
        if is_asked:
            async with context.open_change() as connection:
                await probes.request_placement(connection, guest.id, host, scheduler)
            started_at = time.monotonic()
            sql = "SELECT host = requested_host FROM guests WHERE id = $1"
            timeout_s = self._scheduling_timeout.get_timeout_s(_SCHEDULING_TIMEOUT_S)
            if await self._wait_for_row(sql, guest, timeout_s):
                self._scheduling_timeout.record_success(latency_s := time.monotonic() - started_at)
                self._measurements.record_latency(scheduler, SCHEDULING_LATENCY, latency_s)
                self._measurements.record_outcome(scheduler, SCHEDULING_FAILURES, has_failed=False)
                return True
        async with context.open_change() as connection:
            is_placed = await probes.place_guest(connection, guest.id, host)
        if is_asked and is_placed:
            self._measurements.record_outcome(scheduler, SCHEDULING_FAILURES, has_failed=True)
        return is_placed

    async def _wait_for_routes(self, guest: ProbeGuest) -> None:
        await self._wait_for_row(probes.IS_ROUTED_SQL, guest, _ROUTE_TIMEOUT_S)

    async def wait_for_answer(
        self, host: str, guest: ProbeGuest, port: int, timeout_s: float
    ) -> bool:
        prober, deadline, sent = self._context.prober, time.monotonic() + timeout_s, []
        while time.monotonic() < deadline:
            sent.append(prober.send_probe(host, guest.floating_address, "connection", port))
            await asyncio.sleep(_POLL_INTERVAL_S)
            if any(probe.is_answered for probe in sent):
                return True
        return False

    async def _wait_for_row(self, condition_sql: str, guest: ProbeGuest, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while not await self._context.database.fetch_value(condition_sql, guest.id):
            if time.monotonic() > deadline:
                return False
            await asyncio.sleep(_POLL_INTERVAL_S)
        return True
