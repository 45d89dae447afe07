import pytest
from click.testing import CliRunner

from hitless.cli.main import main
from tests.protocol.test_bundle import KEYS


@pytest.mark.parametrize(("source", "is_refused"), [("1", True), ("4", True), ("2", False)])
def test_build_refuses_a_source_whose_format_it_cannot_follow(tmp_path, source, is_refused):
    key_path, output_path = tmp_path / "key", tmp_path / "3.bundle"
    key_path.write_bytes(KEYS.private)
    options = [f"--key={key_path}", f"--output={output_path}", f"--upgrades-from={source}"]
    result = CliRunner().invoke(main, ["release", "build", "3", *options])
    assert (f"format version 3 cannot follow {source}" in result.output) == is_refused
    assert output_path.exists() != is_refused
