"""An operator's own releases and database objects, on a running cloud."""

import json
from pathlib import Path

import msgspec
import pytest

from hitless.protocol.bundle import MANIFEST_PATH, load_bundle, pack_bundle
from hitless_lab.description import load_description
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import CREDENTIALS_FILE
from tests.support.lab import run_lab_command, write_scenario

pytestmark = [pytest.mark.lab, pytest.mark.xdist_group("release_commands")]
APPLY_OPTIONS = ("--soak", "0s", "--yes")


class Lab:
    def __init__(self, directory):
        self.directory = directory
        self.description = load_description(directory)
        self.key = load_credentials(directory / CREDENTIALS_FILE).release_keys.private

    def run_command(self, *command, expected_code=0):
        options = ("--directory", self.directory, "--")
        return run_lab_command("exec", *options, *command, expected_code=expected_code)

    def get_status(self):
        return json.loads(self.run_command("hitless", "status", "--json").stdout)

    def run_sql(self, sql):
        config = self.description.database
        password = Path(config.password_file).read_text()
        url = f"postgresql://{config.user}:{password}@{','.join(config.addresses)}/{config.name}"
        self.run_command("psql", f"{url}?target_session_attrs=read-write", "-c", sql)

    def install_bundle(self, name, content):
        for node in self.description.get_nodes("control"):
            path = node.config_directory / f"bundles/{name}.bundle"
            path.unlink(missing_ok=True)
            path.write_bytes(content)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    """The tests run in order, and take it from release 1 to release 2 and beyond."""
    directory = tmp_path_factory.mktemp("releases")
    options = ("--directory", directory / "lab")
    run_lab_command("up", write_scenario(directory, "smoke"), *options)
    yield Lab(directory / "lab")
    run_lab_command("down", *options)


def test_finalize_keeps_rollback_possible_while_a_view_blocks_the_contract(lab):
    lab.run_sql("CREATE VIEW billing AS SELECT label FROM servers")
    lab.run_command("hitless", "apply", "--to", "2", *APPLY_OPTIONS)

    lab.run_command("hitless", "finalize", "--yes", expected_code=3)

    status = lab.get_status()
    assert "view billing depends on column label" in status["blockers"][0]["detail"]
    assert (status["can_roll_back"], status["version"]["contracted"]) == (True, "1")
    lab.run_command("hitless", "rollback", *APPLY_OPTIONS)
    lab.run_command("hitless", "apply", "--to", "2", "--finalize", *APPLY_OPTIONS, expected_code=3)
    lab.run_sql("DROP VIEW billing")
    lab.run_command("hitless", "resume")
    lab.run_command("hitless", "wait", "--state", "finalized", "--timeout", "1m")


@pytest.mark.parametrize("name", ["2.1", "3"])
def test_check_refuses_a_renamed_version_1_manifest(lab, name):
    path = Path(lab.description.bundle_directory, "2.bundle")
    files = dict(load_bundle(path, lab.description.release_key).files)
    manifest = msgspec.toml.decode(files[MANIFEST_PATH])
    manifest.pop("cloud_format_version", None)
    manifest |= {"format_version": 1, "release": name, "upgrades_from": ["2"], "schema_steps": []}
    lab.install_bundle(
        name, pack_bundle({**files, MANIFEST_PATH: msgspec.toml.encode(manifest)}, lab.key)
    )

    for command in (("check", "--to", name), ("apply", "--to", name, *APPLY_OPTIONS)):
        error = lab.run_command("hitless", *command, expected_code=1).stderr
        assert f"have format version 2, but its name declares {name}" in error
        assert f"hitless release build 2 --name {name}" in error


def test_release_that_is_built_as_the_refusal_says_serves_tenants(lab, tmp_path):
    (tmp_path / "key").write_bytes(lab.key)
    options = ("--name", "3", "--key", tmp_path / "key", "--output", tmp_path / "bundle")
    lab.run_command("hitless", "release", "build", "2", *options)
    lab.install_bundle("3", (tmp_path / "bundle").read_bytes())

    lab.run_command("hitless", "apply", "--to", "3", "--finalize", *APPLY_OPTIONS)

    assert lab.get_status()["version"] == {"cap": "3", "floor": "3", "contracted": "3"}
    members = json.loads(lab.run_command("hitless", "member", "list", "--json").stdout)
    assert {member["release"] for member in members} == {"3"}
    header = f"Authorization: Bearer {lab.description.tenants[0].token}"
    options = ("--fail", "--cacert", lab.description.authority, "--header", header)
    response = lab.run_command("curl", *options, f"{lab.description.api_url}/v1/servers")
    assert json.loads(response.stdout)["items"]
