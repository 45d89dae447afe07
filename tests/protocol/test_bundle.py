import contextlib
import io
import subprocess
import sys
import zipfile

import msgspec
import pytest
from cryptography.hazmat.primitives import serialization
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless.node.certificates.issuance import create_release_keys
from hitless.protocol import bundle
from hitless.protocol.configuration import ConfigurationError, decode_toml
from hitless.protocol.manifest import Manifest
from hitless_cloud.releases.build import CODE_ARCHIVE, build_release, list_release_numbers

KEYS = create_release_keys()
MANIFEST = b"""format_version = 1
release = "7"
roles = [{ name = "host" }]
components = [{ name = "agent", roles = ["host"], command = ["true"] }]
"""
CONTENT = bundle.pack_bundle({"manifest.toml": MANIFEST}, KEYS.private)


def sign_archive(archive):
    key = serialization.load_pem_private_key(KEYS.private, None)
    return bundle.MAGIC + key.sign(archive) + archive


@settings(derandomize=True)
@given(st.integers(0, len(CONTENT) - 1), st.integers(1, 255))
def test_any_changed_byte_is_refused(index, mask):
    content = bytearray(CONTENT)
    content[index] ^= mask
    with pytest.raises(bundle.BundleError):
        bundle.open_bundle(bytes(content), KEYS.public)


@settings(derandomize=True, max_examples=500)
@given(st.integers(0, 10_000), st.binary(min_size=1, max_size=4))
def test_damaged_archive_with_a_valid_signature_opens_intact_or_is_refused(index, replacement):
    archive = bytearray(bundle.pack_archive({"manifest.toml": MANIFEST}, zipfile.ZIP_DEFLATED))
    index %= len(archive)
    archive[index : index + len(replacement)] = replacement
    with contextlib.suppress(bundle.BundleError):
        opened = bundle.open_bundle(sign_archive(bytes(archive)), KEYS.public)
        assert opened.files == {"manifest.toml": MANIFEST}


@pytest.mark.parametrize("path", ["../escape", "/etc/escape", "a/../../escape"])
def test_path_outside_the_bundle_is_refused(path):
    archive = bundle.pack_archive({"manifest.toml": MANIFEST, path: b""}, zipfile.ZIP_STORED)
    with pytest.raises(bundle.BundleError, match="leaves the bundle"):
        bundle.open_bundle(sign_archive(archive), KEYS.public)


def test_archive_that_expands_past_the_limit_is_refused():
    files = {"manifest.toml": MANIFEST, "large": bytes(bundle.MAX_EXTRACTED_BYTES)}
    with pytest.raises(bundle.BundleError, match="extracted bytes exceed"):
        bundle.open_bundle(bundle.pack_bundle(files, KEYS.private), KEYS.public)


def test_manifest_saved_on_windows_reads_like_a_clean_one():
    content = b"\xef\xbb\xbf" + MANIFEST.replace(b"\n", b"\r\n")
    assert decode_toml(content, Manifest, "") == decode_toml(MANIFEST, Manifest, "")


def order_components(names, boundary="activate", **role):
    steps = [f"role:host/{name}" for name in names]
    component = {"name": "first", "roles": ["host"], "command": ["true"]}
    return {
        "format_version": 2,
        "roles": [{"name": "host", **role}],
        "services": [{"name": "compute", "steps": steps, "first_irreversible_step": boundary}],
        "components": [component, component | {"name": "second", "after": ["first"]}],
    }


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"format_version": 4}, "format_version"),
        ({"cloud_format_version": 2}, "cloud_format_version needs format_version = 2"),
        ({"format_version": 2, "cloud_format_version": 0}, "cloud_format_version"),
        ({"colour": "red"}, "unknown field `colour`"),
        ({"release": "../7"}, "release"),
        ({"roles": [{"name": "host", "after": ["host"]}]}, "cycle"),
        ({"roles": [{"name": "host"}, {"name": "host"}]}, "declared twice"),
        ({"roles": [{"name": "control"}]}, "unknown roles"),
        ({"components": [{"name": "agent", "roles": ["host"]}]}, "needs command"),
        ({"schema_steps": [{"name": "step", "phase": "expand"}]}, "either file or command"),
        ({"rollback_ends_at": "never"}, "rollback_ends_at"),
        ({"rollback_ends_at": "role:host/agent"}, "rollback_ends_at"),
        ({"services": [{"name": "compute", "steps": ["role:host"]}]}, "needs format_version = 2"),
        (order_components(["api"]), "unknown steps .*role:host/api"),
        (order_components(["first", "first"]), "cycle"),
        (order_components(["second"]), "cycle.*role:host/second"),
        (order_components(["first"], "role:host"), "first_irreversible_step='role:host'"),
        (order_components(["first"]) | {"rollback_ends_at": "role:host"}, "replaces rollback"),
        (order_components(["first"]) | {"expected_durations_s": {"role:api": 1}}, "role:api"),
        (
            order_components(["first"])
            | {"schema_steps": [{"name": "step", "phase": "expand", "file": "step.sql"}]},
            "no service lists the step expand:step",
        ),
        (order_components(["first"], runs_guests=True), "combined with runs_guests"),
    ],
)
def test_invalid_manifest_names_the_cause(change, expected_message):
    content = msgspec.toml.encode(msgspec.toml.decode(MANIFEST) | change)
    with pytest.raises(ConfigurationError, match=expected_message):
        decode_toml(content, Manifest, "manifest.toml")


@pytest.mark.parametrize("number", list_release_numbers())
def test_release_imports_only_from_its_own_bundle(number, tmp_path):
    content = build_release(number, KEYS.private)
    assert content == build_release(number, KEYS.private)
    opened = bundle.open_bundle(content, KEYS.public)
    code = opened.files[CODE_ARCHIVE]
    names = zipfile.ZipFile(io.BytesIO(code)).namelist()
    assert not [name for name in names if f"/v{number + 1}/" in name or "_lab/" in name]
    (tmp_path / CODE_ARCHIVE).write_bytes(code)
    modules = ", ".join(component.command[-1] for component in opened.manifest.components)
    program = f"""
import sys, {modules}
loaded = [module for name, module in sys.modules.items() if name.startswith("hitless")]
print({{module.__file__.rpartition("/hitless")[0] for module in loaded}})
"""
    environment = {"PYTHONPATH": str(tmp_path / CODE_ARCHIVE)}
    output = subprocess.check_output([sys.executable, "-P", "-c", program], env=environment)
    assert output.decode().strip() == str({environment["PYTHONPATH"]})
