"""A migration while the packets from the network nodes to the hosts are delayed."""

import asyncio
import json
import multiprocessing

import pytest

from benchmarks.link_delay import start_delay
from hitless_lab.description import load_description
from tests.support.lab import LAB_COMMAND, write_scenario

pytestmark = [pytest.mark.lab, pytest.mark.chaos]

DELAY_S = 0.08
SCENARIO = {
    "fleet": {"reboot_required_roles": []},
    "probes": {"fast_interval_ms": 35, "peer_interval_ms": 35},
}


async def test_migration_loses_no_packet_on_its_way_to_the_source(tmp_path):
    directory, report_path = tmp_path / "lab", tmp_path / "report.json"
    scenario_path = write_scenario(tmp_path, "reboot-all", **SCENARIO)
    arguments = ("run", scenario_path, "--directory", directory, "--report", report_path)
    process = await asyncio.create_subprocess_exec(
        *LAB_COMMAND, *arguments, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
    )
    try:
        await process.stdout.readuntil(b"Starting the load")
        lab = load_description(directory)
        await start_delay(lab, "from 10.2.1.0/24 to 10.2.0.0/16", DELAY_S)  # From network nodes.
        await process.communicate()
    finally:
        for child in multiprocessing.active_children():
            child.terminate()
    report = json.loads(report_path.read_text())
    assert report["final_state"] == "finalized"
    assert report["probe_counts"]["migrations"] >= 20
    assert report["pings"]["lost"] == 0
