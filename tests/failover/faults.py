"""Seeded, overlapping faults of the three control nodes, checked against "Durability".

Usage, through `run_isolated`: DIRECTORY SEED. It prints a JSON report.
"""

import asyncio
import bisect
import contextlib
import itertools
import json
import random
import signal
import sys
import time
from pathlib import Path

from hitless_cloud.failover.status import Status
from tests.failover.cluster import POSTGRES_PORT, Cluster
from tests.failover.load import Load

MAX_OUTAGE_S = 10
FAULT_PERIOD_S = 45
_RATE_PER_S = 300
_PROMPT_WRITE_S = 0.3  # A slower write does not end an outage, so a slow primary is one.
_FAULT_WEIGHTS = {
    "power_loss": 2,
    "power_loss_old": 4,
    "power_loss_empty": 2,
    "kill": 2,
    "stop": 2,
    "partition": 2,
    "partition_one_way": 2,
    "replication_gap": 3,
    "slow_disk": 1,
    "slow_link": 1,
    "full_disk": 1,
    "clock_step": 1,
}


class FaultRun:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.events = []
        self.samples = []  # (time, whether the promise requires writes)
        self._statuses = {}
        self._faulty_names = set()
        self._boot_counts = dict.fromkeys((node.name for node in cluster.nodes), 0)
        self._caught_up_names = set(self._boot_counts)
        self._stale_name = None  # Has an old or empty disk, and has not caught up.

    async def observe(self):
        async with asyncio.TaskGroup() as tasks:
            for node in self.cluster.nodes:
                tasks.create_task(self._observe_node(node.name))
            while True:
                connected = self._boot_counts.keys() - self._faulty_names
                is_required = len(connected) == 3 or len(connected & self._caught_up_names) >= 2
                self.samples.append((time.monotonic(), is_required))
                await asyncio.sleep(0.05)

    async def _observe_node(self, name):
        while True:
            boot_count = self._boot_counts[name]
            status = self._statuses[name] = await self.cluster.agents.get_status(name)
            if (
                isinstance(status, Status)
                and status.is_voter
                and boot_count == self._boot_counts[name]
            ):
                self._caught_up_names.add(name)
                if self._stale_name == name:
                    self._stale_name = None
            await asyncio.sleep(0.1)

    async def inject_faults(self):
        deadline = time.monotonic() + FAULT_PERIOD_S
        async with asyncio.TaskGroup() as tasks:
            while time.monotonic() < deadline:
                # Bursts overlap, and the pauses between them let the time limit be checked.
                await asyncio.sleep(self.random.choice((0.1, 0.3, 1, 2, 4, 8)))
                [kind] = self.random.choices(list(_FAULT_WEIGHTS), _FAULT_WEIGHTS.values())
                duration_s = self.random.choice((0.35, 1.2, 3, 5, 8, 14))
                is_primary_preferred, draw = self.random.random() < 0.5, self.random.getrandbits(32)
                if node := self._select_node(is_primary_preferred, draw):
                    self._faulty_names.add(node.name)
                    tasks.create_task(self._inject(kind, node, duration_s, random.Random(draw)))

    def _select_node(self, is_primary_preferred, draw):
        nodes = [node for node in self.cluster.nodes if node.name not in self._faulty_names]
        primaries = [n for n in nodes if getattr(self._statuses[n.name], "role", "") == "primary"]
        nodes = (primaries if is_primary_preferred else []) or nodes
        return nodes[draw % len(nodes)] if nodes else None

    async def _inject(self, kind, node, duration_s, draw):
        if kind in ("power_loss_old", "power_loss_empty") and self._stale_name not in (
            None,
            node.name,
        ):
            kind = "power_loss"
        event = {"kind": kind, "node": node.name, "at": time.time(), "duration_s": duration_s}
        self.events.append(event | {"role": getattr(self._statuses[node.name], "role", "")})
        async with contextlib.AsyncExitStack() as stack:
            await self._begin_fault(kind, node, draw, stack)
            await asyncio.sleep(duration_s)
        if draw.random() < 0.4 and not kind.startswith("power_loss"):
            await node.save_disk()
        self._faulty_names.remove(node.name)

    def _record_restart(self, node):
        self._boot_counts[node.name] += 1
        self._caught_up_names.discard(node.name)

    async def _begin_fault(self, kind, node, draw, stack):
        others = [other.address for other in self.cluster.nodes if other is not node]
        program = draw.choice((b"", b"python", b"postgres"))
        if kind.startswith("power_loss"):
            disk = kind.removeprefix("power_loss").removeprefix("_") or "intact"
            self._boot_counts[node.name] += 1  # Discards a status that is on its way.
            self._stale_name = self._stale_name if disk == "intact" else node.name
            stale_name = self._stale_name
            await node.cut_power(disk)
            self._record_restart(node)
            self._stale_name = stale_name if stale_name == node.name else self._stale_name
            stack.push_async_callback(node.boot)
        elif kind == "kill":
            node.send_signal(signal.SIGKILL, program)
            if not program:
                self._record_restart(node)
        elif kind == "stop":
            node.send_signal(signal.SIGSTOP, program)
            stack.callback(node.send_signal, signal.SIGCONT)
        elif kind.startswith("partition"):
            hooks = {"input": "saddr", "output": "daddr"}
            peers = ", ".join(draw.sample(others, draw.choice((1, 2, 2))))
            match = draw.choice((f"ip {{}} {{{{ {peers} }}}}",) * 2 + ("ip {} 10.1.0.0/24",))
            for hook in draw.sample(list(hooks), 1 if kind == "partition_one_way" else 2):
                await stack.enter_async_context(node.drop_packets(hook, match.format(hooks[hook])))
        elif kind == "replication_gap":
            for port in ("sport", "dport"):
                match = f"ip saddr {{ {', '.join(others)} }} tcp {port} {POSTGRES_PORT}"
                await stack.enter_async_context(node.drop_packets("input", match))
        elif kind == "slow_disk":
            node.set_sync_delay(400)
            stack.callback(node.set_sync_delay, 0)
        elif kind == "slow_link":
            await stack.enter_async_context(node.limit_link("2mbit"))
        elif kind == "full_disk":
            stack.enter_context(node.fill_disk())
        else:
            node.set_clock_offset(draw.choice((-300, -5, 5, 300)))


def list_outages(samples, commit_times):
    """Return the start and length of each period that required a write and had none."""
    outages = []
    for is_required, group in itertools.groupby(samples, lambda sample: sample[1]):
        times = [sample[0] for sample in group]
        start, end = (bisect.bisect(commit_times, moment) for moment in (times[0], times[-1]))
        pairs = itertools.pairwise([times[0], *commit_times[start:end], times[-1]])
        outages += [(a, b - a) for a, b in pairs if is_required and b - a > 0.5]
    return outages


async def run_seed(directory, seed):
    cluster = Cluster(directory)
    await cluster.start()
    load, run = Load(cluster.database_config, seed, _RATE_PER_S), FaultRun(cluster, seed)
    await load.start()
    observer = asyncio.create_task(run.observe())
    await asyncio.sleep(1)
    for node in cluster.nodes:
        await node.save_disk()
    await asyncio.sleep(1)
    await run.inject_faults()
    await cluster.wait_until_healthy()
    healthy_at = time.monotonic()
    while load.list_commit_times()[-1] < healthy_at + 1 and time.monotonic() < healthy_at + 15:
        await asyncio.sleep(0.2)
    assert observer.cancel(), observer.result()
    violations = await load.finish()
    outages = list_outages(run.samples, load.list_commit_times(_PROMPT_WRITE_S))
    for start, length_s in outages:
        if length_s > MAX_OUTAGE_S:
            at = start + time.time() - time.monotonic()
            violations.append(f"no write for {length_s:.1f} s from {at:.1f}")
    return {
        "seed": seed,
        "violations": violations[:10],
        "write_count": len(load.list_commit_times()),
        "max_outage_s": round(max((length_s for _, length_s in outages), default=0), 2),
        "faults": run.events,
    }


if __name__ == "__main__":
    print(json.dumps(asyncio.run(run_seed(Path(sys.argv[1]), int(sys.argv[2])))))
