import asyncio

import pytest

from hitless_lab.probes import capture
from hitless_lab.scenario import load_scenario
from tests.support.lab import SCENARIO_DIRECTORY, describe_scenario


@pytest.fixture
def message_capture(tmp_path):
    scenario = load_scenario(SCENARIO_DIRECTORY / "chaos-small.toml")
    return capture.MessageCapture(describe_scenario(scenario, tmp_path), {})


async def test_capture_that_reaches_its_limit_fails(message_capture, monkeypatch):
    monkeypatch.setattr(capture, "MAX_CAPTURED_BYTES", 0)
    with pytest.raises(OverflowError, match="stopped at its limit"):
        await message_capture.keep_capturing()


async def test_every_node_of_a_small_fleet_is_captured(message_capture, monkeypatch):
    names = set()

    def record_node(node):
        names.add(node.name)
        raise FileNotFoundError

    monkeypatch.setattr(message_capture._sources, "_get_socket", record_node)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(message_capture.keep_capturing(), 0.01)
    assert len(names) == 24 + 2
