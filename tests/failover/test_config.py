from pathlib import Path

import pytest

from hitless.protocol.configuration import ConfigurationError, decode_toml
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.disk import Disk
from hitless_cloud.failover.service import run_agent

EXAMPLE = (Path(__file__).parents[2] / "deploy/examples/database.toml").read_text()


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('name = "control-0"', 'name = "control-9"', "not among members"),
        ('"10.1.0.11"', '"control-1.example"', "control-1.example"),
        ("shared_buffers", "synchronous_standby_names", "set by the database agent"),
        ("shared_buffers", "fsync", "set by the database agent"),
        ("shared_buffers", "FSYNC", "lower case"),
        ("shared_buffers", "max_connections", "not an integer"),
    ],
)
def test_unsafe_or_wrong_key_is_refused(old, new, message):
    with pytest.raises(ConfigurationError, match=message):
        decode_toml(EXAMPLE.replace(old, new).encode(), AgentConfig, "database.toml")


def test_damaged_promise_is_not_taken_for_none(tmp_path):
    disk = Disk(tmp_path / "data")
    for epoch in (12, 3):
        disk.write_epoch(epoch)
        assert disk.read_epoch() == epoch
    (tmp_path / "data.epoch").write_text("")
    with pytest.raises(ValueError, match="not an epoch"):
        disk.read_epoch()


@pytest.mark.parametrize("line", ['work_men = "8MB"', 'work_mem = "8 potatoes"'])
def test_agent_does_not_start_with_a_parameter_that_postgres_refuses(tmp_path, line):
    (path := tmp_path / "database.toml").write_text(
        f'runtime_directory = "{tmp_path}"\n{EXAMPLE}{line}'
    )
    with pytest.raises(ValueError, match=f"refuses `parameters`.*{line.split()[0]}"):
        run_agent(str(path))
