import importlib.metadata
import shutil

import pytest

from tests.deployment.machines import REPOSITORY


@pytest.fixture
def inventory_path(tmp_path):
    """The example, beside placeholders for the files that it needs."""
    directory = tmp_path / "a directory's $name"
    (directory / "wheels").mkdir(parents=True)
    (directory / f"wheels/hitless-{importlib.metadata.version('hitless')}-py3-none-any.whl").touch()
    (directory / "hitless-guest").write_text("program")
    return shutil.copyfile(REPOSITORY / "deploy/examples/inventory.toml", directory / "cloud.toml")
