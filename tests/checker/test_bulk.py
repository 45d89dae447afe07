"""Each check of the bulk loads fails on a deliberate defect."""

import asyncio
import contextlib
import os
import subprocess

import pytest
from msgspec.structs import replace

from hitless_lab.checker.history import BulkEvidence
from hitless_lab.checker.verdict import build_report
from hitless_lab.guest.protocol import EXTENT_SIZE, FlowCounts
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.observation import Observation
from hitless_lab.report import StolenPeriod, format_report
from hitless_lab.scenario import Expected, convert_scenario
from tests.checker.histories import create_history, edit_pings, pause_guest

pytestmark = pytest.mark.timed  # They compare measured rates.

TRAFFIC = {"tcp_mbit_per_s": 20, "udp_packets_per_s": 2000, "udp_echo": True, "disk_mib_per_s": 8}
SCENARIO = {
    "fleet": {
        "control_node_count": 1,
        "network_node_count": 1,
        "host_count": 1,
        "host_classes": [{"count": 1, "memory_mib": 16}],
    },
    "guests": {
        "sizes": [],
        "named_guests": [{"name": "loaded", "hosts": [0], "memory_mib": 4, "traffic": TRAFFIC}],
    },
}
DEFECTS = {  # A rule in the host's packet path, and what the report must then say.
    "udp dport 7100 drop": "datagrams to guest {} were lost",
    "udp sport 7100 drop": "datagrams echoed by guest {} were lost",
    "udp dport 7100 @th,72,16 set 0 udp checksum set 0": "to guest {} were reordered",
    "udp dport 7100 @th,512,32 set 0 udp checksum set 0": "to guest {} were corrupt",
    "tcp sport 7100 ip length > 200 @th,512,32 set 0": "{} failed: the echo differs",
}


@pytest.mark.lab
async def test_defects_of_a_running_cloud_are_reported(tmp_path, monkeypatch):
    monkeypatch.setattr("hitless_lab.checker.violations.MAX_DETAILS_PER_PROMISE", 1000)
    monkeypatch.setattr("hitless_lab.load.population.RULE_CHANGES_PER_S", 20)
    async with (
        open_lab(convert_scenario(SCENARIO), LaunchOptions(tmp_path / "lab")) as description,
        contextlib.AsyncExitStack() as stack,
    ):
        host, (guest,) = description.get_node("host-0"), description.guests

        def run_nft(command):
            subprocess.run([*host.command_prefix, "nft", command], check=True)

        observation = Observation(description)
        stack.push_async_callback(observation.close)
        await observation.start()
        observation.record_operation("upgrade", 2)
        await asyncio.sleep(1)
        run_nft(
            "add table ip defect; add chain defect path { type filter hook forward priority 9; }"
        )
        for rule in DEFECTS:
            run_nft(f"add rule defect path {rule}")
            await asyncio.sleep(0.1)
            run_nft("flush table defect")
            await asyncio.sleep(0.3)
        (storage,) = description.get_nodes("storage")
        with open(storage.volume_directory / guest.volume_id, "r+b") as volume:
            for index in range(2, 34):
                os.pwrite(volume.fileno(), b"last", index * EXTENT_SIZE - 4)
        run_nft(f"flush set inet hitless exceptions_peers_{guest.address}")
        for _ in range(150):  # Without its records, the filter takes the flows for outbound ones.
            run_nft(f"flush set inet hitless served_ports_{guest.address}")
            await asyncio.sleep(0.02)
        text = format_report(await observation.finish("running"))

    for expected in (*DEFECTS.values(), "{}: extent", "a TCP flow to guest {} outlived its rule"):
        assert expected.format(guest.guest_id) in text, text


@pytest.mark.parametrize(
    ("received_count", "byte_count", "result"),
    [(100, 4000, "pass"), (99, 4000, "fail"), (100, 3500, "invalid")],
)
def test_last_datagram_and_rate_are_checked(received_count, byte_count, result):
    history, inbound = create_history(), [(42, FlowCounts(received_count, received_count))]
    history.bulk.append(BulkEvidence("a", "udp", 100, 1, 41, byte_count, None, 100, inbound))
    assert build_report(history).result == result


@pytest.mark.parametrize(
    "key", ["max_handoff_pause_ms", "max_handoff_pause_p99_ms", "max_neighbour_round_trip_ms"]
)
def test_limit_of_the_scenario_is_checked_despite_stolen_time(key):
    history = create_history()
    history.run.scenario = replace(history.run.scenario, expected=Expected(**{key: 20}))
    history.stolen_periods.append(StolenPeriod(15, 15.1, 1, 60))
    assert build_report(history).result == "pass"
    pause_guest(history, 15.05, 0.04)
    (violation,) = build_report(history).violations
    assert "over 20 ms" in violation.detail
    assert ("stolen for 60 ms" in violation.detail) == ("neighbour" in key)


@pytest.mark.parametrize(
    ("step", "pause_s", "result"), [(5, 0, "pass"), (5, 0.3, "fail"), (50, 0, "invalid")]
)
def test_coarse_probes_still_bound_the_pause(step, pause_s, result):
    history = create_history()
    history.guests[0] = replace(history.guests[0], coarse_probes=True)
    edit_pings(
        history,
        lambda time, delay: None if 14.5 < time < 17 and round(time * 100) % step else delay,
    )
    pause_guest(history, 15.05, pause_s)
    assert build_report(history).result == result


@pytest.mark.parametrize(("limit_ms", "result"), [(100, "pass"), (40, "fail")])
def test_expected_pause_includes_the_interval_of_coarse_probes(limit_ms, result):
    history = create_history()
    expected = Expected(max_handoff_pause_ms=limit_ms)
    history.run.scenario = replace(history.run.scenario, expected=expected)
    history.guests[0] = replace(history.guests[0], coarse_probes=True)
    edit_pings(
        history, lambda time, delay: None if 14.5 < time < 17 and round(time * 100) % 5 else delay
    )
    assert build_report(history).result == result
