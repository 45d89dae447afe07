"""This checkout's server and the released node agent, as while agents are being replaced."""

import subprocess

import pytest

from hitless.protocol.readiness import ReadinessRequest, summarize_bundle
from hitless_lab.scenario import load_scenario
from tests.node.conftest import stopped_node  # noqa: F401
from tests.support.lab import SCENARIO_DIRECTORY

COMMIT = load_scenario(SCENARIO_DIRECTORY / "released-upgrade.toml").upgrade.released_commit


@pytest.fixture
async def node(stopped_node, tmp_path, monkeypatch):  # noqa: F811
    command = ["git", "-C", SCENARIO_DIRECTORY.parent, "archive", COMMIT, "src"]
    subprocess.run(
        ["tar", "-x", "-C", tmp_path], input=subprocess.check_output(command), check=True
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "src"))
    await stopped_node.start(stopped_node.build_bundle("1"))
    return stopped_node


@pytest.mark.parametrize(("manifest_version", "problem_count"), [(1, 0), (2, 1)])
async def test_readiness_of_a_released_agent_depends_on_the_manifest_version(
    node, manifest_version, problem_count
):
    bundle = node.build_bundle("2", format_version=manifest_version)
    request = ReadinessRequest(0, (summarize_bundle(bundle),))
    report = await node.client.check_readiness(node.name, request)
    assert ["upgrade hitless on this node" in item for item in report.problems] == [
        True
    ] * problem_count
