"""This checkout's server and the released node agent, as while agents are being replaced."""

import pytest

from hitless.protocol.installation import InstallationStatus
from hitless.protocol.readiness import ReadinessRequest, summarize_bundle
from tests.node.conftest import stopped_node  # noqa: F401
from tests.upgrade.released_lab import extract_released_commit


@pytest.fixture
async def node(stopped_node, tmp_path, monkeypatch):  # noqa: F811
    released = extract_released_commit(tmp_path / "released")
    monkeypatch.setenv("PYTHONPATH", str(released / "src"))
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


async def test_released_agent_is_reported_with_its_version(node):
    assert await node.client.get_installation(node.name) == InstallationStatus("0.1.0")
