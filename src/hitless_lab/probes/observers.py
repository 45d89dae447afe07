"""Starts observers on this machine, each with its CPUs and its priority."""

import asyncio
import os
from collections.abc import Callable
from typing import Any, TypeVar

from hitless.linux.scheduling import set_real_time_priority
from hitless_cloud.services.hypervisor.priority import WORKER_PRIORITY
from hitless_lab.description import LabDescription
from hitless_lab.launcher.units import count_cpus, select_cpus
from hitless_lab.probes.control import ControlProber
from hitless_lab.probes.machine import MachineSampler
from hitless_lab.probes.shard import ProbeShard
from hitless_lab.probes.watcher import ProcessWatcher
from hitless_lab.probes.worker import Worker

T = TypeVar("T")
# With fewer CPUs, real-time probes would delay the guests (journal/design/checker.md).
_MIN_REAL_TIME_CPU_COUNT = 8


class MachineObservers:
    """Every machine has a watcher, a sampler and a control probe. `start_worker` adds others."""

    def __init__(self, description: LabDescription) -> None:
        self._description = description
        self._workers: list[Worker[Any]] = []
        self._probe_pids: list[int] = []

    async def start(self) -> None:
        self.watcher, self._sampler, self._control = await asyncio.gather(
            self.start_worker(ProcessWatcher, self._description.directory),
            self.start_worker(MachineSampler, self._description),
            self.start_worker(ControlProber, self._description),
        )

    async def start_worker(self, factory: Callable[..., T], *arguments: object) -> Worker[T]:
        description = self._description
        # A guest's probe does much of its host's work, in the sender's system call.
        is_probe = factory in (ProbeShard, ProcessWatcher)
        cpus = select_cpus(
            "probe" if is_probe else "client", len(description.get_local_nodes("host"))
        )
        if factory in (MachineSampler, ControlProber):
            cpus = sorted(os.sched_getaffinity(0))
        prefix = description.client.command_prefix
        worker: Worker[T] = await Worker.start(prefix, cpus, factory, *arguments)
        self._workers.append(worker)
        self._probe_pids += [worker.pid] * is_probe
        return worker

    def raise_probe_priority(self) -> None:
        """With a lower priority, each ping would wake a hypervisor that preempts its sender.

        With a higher one, the shards would keep the probed hosts from their CPUs. Their final
        checks would starve a watcher of any lower priority.
        """
        if count_cpus() >= _MIN_REAL_TIME_CPU_COUNT:
            for pid in self._probe_pids:
                set_real_time_priority(pid, WORKER_PRIORITY)

    async def finish(self) -> None:
        """Save the history of the three."""
        await asyncio.gather(
            self.watcher.call(ProcessWatcher.finish),
            self._sampler.call(MachineSampler.finish),
            self._control.call(ControlProber.save_records),
        )

    async def close(self) -> None:
        workers, self._workers = self._workers, []
        await asyncio.gather(*(worker.close() for worker in workers))
