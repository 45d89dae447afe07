"""Uploads a large bundle to a lab under load and the promise checker, and upgrades to it.

python -m benchmarks.large_bundle [PAYLOAD_MIB]
"""

import asyncio
import os
import re
import sys
import tempfile
from pathlib import Path

from hitless.protocol.bundle import load_bundle, pack_bundle
from hitless_lab.launcher import lifecycle
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.processes import list_node_processes
from hitless_lab.scenario import load_scenario
from tests.support.lab import SCENARIO_DIRECTORY
from tests.support.observed_lab import observe_lab


def replace_bundle(description, payload_mib):
    """Return the path of release 2 with a random payload. No server keeps its own file of it."""
    directory = Path(description.directory)
    files = load_bundle(f"{description.bundle_directory}/2.bundle", description.release_key).files
    key = load_credentials(directory / lifecycle.CREDENTIALS_FILE).release_keys.private
    content = pack_bundle({**files, "payload": os.urandom(payload_mib << 20)}, key)
    (path := directory / "large.bundle").write_bytes(content)
    for node in description.get_nodes("control"):
        (node.config_directory / "bundles/2.bundle").unlink()
    return path


def print_daemon_memory(description):
    for node in (*description.get_nodes("control"), description.get_nodes("host")[0]):
        for process in list_node_processes(node):
            if process.component in ("server", "node_agent"):
                status = (node.proc_directory / f"{process.pid}/status").read_text()
                anonymous_kib = int(re.search(r"RssAnon:\s+(\d+)", status)[1])
                print(f"{node.name} {process.component}: {anonymous_kib >> 10} MiB anonymous")


async def main(payload_mib="500"):
    scenario = load_scenario(SCENARIO_DIRECTORY / "smoke.toml")
    with tempfile.TemporaryDirectory() as directory:
        options = lifecycle.LaunchOptions(Path(directory, "lab"))
        async with lifecycle.open_lab(scenario, options) as description:
            path = replace_bundle(description, int(payload_mib))
            async with observe_lab(description) as lab:
                await lab.run_command("release", "upload", path)
                await lab.run_command("stage", "--to=2")
                await lab.upgrade_cloud(2)
                await lab.run_command("finalize", "--yes")
                print_daemon_memory(description)
                await lab.finish()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
