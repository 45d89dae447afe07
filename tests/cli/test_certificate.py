import hashlib
import json

import pytest
from click.testing import CliRunner

from hitless.cli.certificate import certificate


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run(*arguments):
        return CliRunner().invoke(certificate, arguments, catch_exceptions=False)

    assert run("init").exit_code == 0
    return run


def test_renewal_keeps_the_identity_and_skips_valid_certificates(run, tmp_path):
    run("issue", "host-0", "--role", "host", "--address", "192.0.2.1", "--days", "5")
    run("issue", "host-1", "--role", "host")
    before = json.loads(run("list", "--json").output)
    assert "Renewed 1 " in run("renew").output
    renewed, untouched = json.loads(run("list", "--json").output)
    assert untouched == before[1]
    assert renewed.pop("expires_at") > before[0].pop("expires_at")
    assert renewed == before[0] == {"name": "host-0", "role": "host", "addresses": ["192.0.2.1"]}
    assert (tmp_path / "authority/issued/host-0/node.key").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["init"], "not empty"),
        (["issue", "../host", "--role", "host"], "is not 1 to 63"),
        (["issue", "host-0", "--role", "host", "--address", "nowhere"], "nowhere"),
        (["issue", "host-0", "--role", "host", "--directory", "absent"], "absent/authority.crt"),
        (["token", "authority/release.key"], "exists"),
    ],
)
def test_bad_input_names_the_cause_and_keeps_the_keys(run, tmp_path, arguments, expected_message):
    key = (tmp_path / "authority/release.key").read_bytes()
    result = run(*arguments)
    assert result.exit_code != 0
    assert expected_message in result.output
    assert (tmp_path / "authority/release.key").read_bytes() == key


def test_token_matches_its_printed_digest(run, tmp_path):
    digest = run("token", "token").output.strip()
    assert digest == hashlib.sha256((tmp_path / "token").read_bytes().strip()).hexdigest()
