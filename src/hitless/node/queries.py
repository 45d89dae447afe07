"""Answers the queries of `hitless.protocol.usage`."""

import asyncio

import msgspec

from hitless.linux.probe_capture import ProbeCapture
from hitless.node.logs import read_log
from hitless.node.supervision.services import ComponentManager
from hitless.node.supervision.supervisor import ProcessSupervisor
from hitless.node.supervision.systemd import get_unit
from hitless.node.usage import UsageMeter, derive_hardware_class, is_stopped, measure_load
from hitless.protocol.logs import LOGS_QUERY, LogReply, LogRequest
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.stored_processes import STORED_PROCESSES_QUERY
from hitless.protocol.usage import PING_QUERY, TRACE_QUERY, USAGE_QUERY, NodeUsage, ProbeTrace

_CAPTURE_IDLE_TIMEOUT_S = 5.0  # The filter runs for every packet that the node forwards.
_MAX_CAPTURE_COUNT = 8


class NodeQueries:
    def __init__(self, hardware_class: str | None, boot_id: str, services: ComponentManager):
        self._hardware_class = hardware_class
        self._boot_id = boot_id
        self._services = services
        self._meter = UsageMeter()
        self._captures: dict[str, tuple[ProbeCapture, asyncio.TimerHandle]] = {}

    async def answer_query(
        self, name: str, argument: bytes
    ) -> NodeUsage | ProbeTrace | LogReply | dict[str, str] | list[str]:
        if name == PING_QUERY:
            return await self._ping_services()
        if name == TRACE_QUERY:
            return self._take_trace(argument.decode(errors="replace"))
        if name == LOGS_QUERY:
            return await self._read_log(msgspec.msgpack.decode(argument, type=LogRequest))
        if name == STORED_PROCESSES_QUERY:
            supervisor = self._services.supervisors.get(argument.decode(errors="replace"))
            if not isinstance(supervisor, ProcessSupervisor):
                return []
            return supervisor.descriptors.list_process_keys()
        if name != USAGE_QUERY:
            raise NodeRefusedError(f"the node agent has no query {name!r}")
        self._hardware_class = self._hardware_class or derive_hardware_class()
        services = self._meter.measure_services(await self._services.get_statuses())
        counts = {key: item.restart_count for key, item in self._services.supervisors.items()}
        return NodeUsage(self._hardware_class, self._boot_id, services, measure_load(), counts)

    async def _read_log(self, request: LogRequest) -> LogReply:
        supervisors, name = self._services.supervisors, request.component
        if name and name not in supervisors:
            raise NodeRefusedError(f"component={name!r} is not one of {sorted(supervisors)}")
        unit = get_unit(supervisors[name].release, name) if name else ""
        return await read_log(request.line_count, unit)

    async def _ping_services(self) -> dict[str, str]:
        supervisors = dict(self._services.supervisors)
        pings = (supervisor.check_responsive() for supervisor in supervisors.values())
        errors = await asyncio.gather(*pings, return_exceptions=True)
        # A systemd unit, or a process with a `readiness_command`, has no ping.
        causes = {
            process.component: f"a signal has stopped its process {process.pid}"
            for process in await self._services.get_statuses()
            if process.phase == "serving" and is_stopped(process.pid)
        }
        return causes | {name: str(e) for name, e in zip(supervisors, errors, strict=True) if e}

    def _take_trace(self, address: str) -> ProbeTrace:
        if was_capturing := address in self._captures:
            capture, timer = self._captures[address]
            timer.cancel()
        elif len(self._captures) >= _MAX_CAPTURE_COUNT:
            raise NodeRefusedError(f"{_MAX_CAPTURE_COUNT} captures are in progress")
        else:
            try:
                capture = ProbeCapture(address, is_prober=False)
            except (OSError, ValueError) as error:
                raise NodeRefusedError(f"cannot capture address={address!r}: {error}") from None
        timer = asyncio.get_running_loop().call_later(
            _CAPTURE_IDLE_TIMEOUT_S, lambda: self._captures.pop(address)[0].close()
        )
        self._captures[address] = capture, timer
        packets = [packet[:4] for packet in capture.receive_packets()]
        return ProbeTrace(was_capturing and not capture.take_drop_count(), packets)
