"""A lab under the load and the promise checker, which a test operates through the CLI."""

import asyncio
import contextlib
import itertools
import os
import sys
import time
from pathlib import Path

from hitless_lab.clients import create_operator_client, get_client_environment
from hitless_lab.launcher.units import HIGHEST_PRIORITY_NICE
from hitless_lab.observation import Observation
from hitless_lab.processes import list_node_processes
from hitless_lab.report import format_report

DAEMONS = ("node_agent", "server", "database_agent")


class ObservedLab:
    def __init__(self, description, observation, client):
        self.description = description
        self.observation = observation
        self.client = client
        self.python_path = ""  # Of the CLI's code; by default, this checkout.
        self._fault_numbers = itertools.count()

    async def run_command(self, *arguments, expected_code=0):
        """Return the output of `hitless`."""
        started_at = time.monotonic()
        process = await asyncio.create_subprocess_exec(
            *(*self.description.client.command_prefix, sys.executable, "-Pm", "hitless"),
            *map(str, arguments),
            env=get_client_environment(self.description) | {"PYTHONPATH": str(self.python_path)},
            cwd=self.description.directory,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        try:
            output = (await asyncio.wait_for(process.communicate(), 240))[0].decode()
        finally:
            if process.returncode is None:
                process.kill()
        print(f"hitless {arguments}: {time.monotonic() - started_at:.1f} s\n{output}")
        assert process.returncode == expected_code, output
        return output

    async def upgrade_cloud(self, release):
        self.observation.record_operation("upgrade", release)
        await self.run_command("apply", f"--to={release}", "--soak=0s", "--yes")

    @contextlib.contextmanager
    def declare_fault(self, nodes, component):
        """Tell the checker that the block kills `component`."""
        fault_id, names = f"kill-{next(self._fault_numbers)}", [node.name for node in nodes]
        self.observation.record_fault_start(fault_id, "sigkill", names, component)
        yield
        self.observation.record_fault_end(fault_id)

    async def finish(self):
        """Return the report of a run that passes, and ends with a finalized upgrade."""
        report = await self.observation.finish((await self.client.get_status()).state)
        print(summary := format_report(report))
        assert (report.result, report.final_state) == ("pass", "finalized"), summary
        return report


@contextlib.asynccontextmanager
async def observe_lab(description):
    """Call inside `open_lab`."""
    async with contextlib.AsyncExitStack() as stack:
        client = await stack.enter_async_context(create_operator_client(description))
        observation = Observation(description)
        stack.push_async_callback(observation.close)
        nice = os.getpriority(os.PRIO_PROCESS, 0)
        os.setpriority(os.PRIO_PROCESS, 0, HIGHEST_PRIORITY_NICE)  # For the probes, as `lab run`.
        try:
            await observation.start()
        finally:
            os.setpriority(os.PRIO_PROCESS, 0, nice)
        await asyncio.sleep(description.scenario.warmup_s)
        yield ObservedLab(description, observation, client)


def list_daemon_versions(description, components=DAEMONS):
    """Return, by node and component, the installation whose interpreter runs it."""
    versions = {}
    for node in description.nodes:
        for process in list_node_processes(node):
            if process.component in components:
                command = (node.proc_directory / f"{process.pid}/cmdline").read_text()
                versions[node.name, process.component] = Path(command.split("\0")[0]).parts[-3]
    return versions
