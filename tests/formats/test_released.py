"""Releases 1 to 5 are installed in clouds, so no command records their fingerprints again."""

import hashlib
import json
from pathlib import Path

import hitless_cloud
from tests.formats.test_fingerprints import compute_fingerprints

PACKAGE_DIRECTORY = Path(hitless_cloud.__file__).parent
RELEASED = json.loads((Path(__file__).parent / "stored/released-fingerprints.json").read_text())


def test_formats_of_released_versions_are_unchanged():
    expected = {name: value for name, value in RELEASED.items() if not name.endswith(".sql")}
    fingerprints = compute_fingerprints()
    assert {name: fingerprints.get(name) for name in expected} == expected


def test_sql_of_released_versions_is_unchanged():
    paths = [PACKAGE_DIRECTORY / "compat/schema.sql"]
    paths += PACKAGE_DIRECTORY.glob("releases/v[1-5]/schema/*.sql")
    digests = {
        str(path.relative_to(PACKAGE_DIRECTORY)): hashlib.sha256(path.read_bytes()).hexdigest()[:16]
        for path in paths
    }
    assert digests == {name: value for name, value in RELEASED.items() if name.endswith(".sql")}
