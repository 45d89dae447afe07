"""The example files, and the manifest guide's example, stay valid."""

from pathlib import Path

from hitless.drivers.discovery import load_driver_factory
from hitless.protocol.configuration import NodeConfig, decode_toml, load_toml
from hitless.protocol.manifest import Manifest
from hitless.server.config import OperatorConfig
from hitless_cloud.failover.config import AgentConfig

REPOSITORY = Path(__file__).parents[2]
EXAMPLES = REPOSITORY / "deploy/examples"


def test_daemon_and_client_examples_load():
    assert load_toml(EXAMPLES / "node.toml", NodeConfig).role == "host"
    assert load_toml(EXAMPLES / "database.toml", AgentConfig).name == "control-0"
    assert load_toml(EXAMPLES / "client.toml", OperatorConfig).client.urls
    assert load_driver_factory(load_toml(EXAMPLES / "server.toml", OperatorConfig).server.driver)


def test_manifest_example_loads():
    example = (REPOSITORY / "docs/manifest.md").read_text().split("```toml")[1].split("```")[0]
    assert decode_toml(example.encode(), Manifest, "example").requires_reboot("host-7")
