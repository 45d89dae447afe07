"""`hitless release unpack`, with correctly signed archives that are malformed."""

import io
import stat
import struct
import tracemalloc
import zipfile

import pytest
from click.testing import CliRunner

from hitless.cli.main import main
from hitless.protocol.bundle import MANIFEST_PATH, open_bundle, pack_bundle
from tests.protocol.test_bundle import CONTENT, KEYS, MANIFEST, sign_archive


def build_archive(*entries):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in ((MANIFEST_PATH, MANIFEST), *entries):
            archive.writestr(name, content)
    return output.getvalue()


@pytest.fixture
def unpack_bundle(tmp_path):
    def run_command(content, key=KEYS.public):
        (tmp_path / "bundle").write_bytes(content)
        (tmp_path / "key").write_bytes(key)
        arguments = (tmp_path / "bundle", tmp_path / "output", "--release-key", tmp_path / "key")
        return CliRunner().invoke(main, ["release", "unpack", *map(str, arguments)])

    return run_command


def test_pack_reverses_unpack(unpack_bundle, tmp_path):
    content = pack_bundle({MANIFEST_PATH: MANIFEST, "a/b/ü.sql": b"1", "empty": b""}, KEYS.private)
    (tmp_path / "output").mkdir()
    assert unpack_bundle(content).exit_code == 0
    (tmp_path / "key").write_bytes(KEYS.private)
    arguments = (tmp_path / "output", "--key", tmp_path / "key", "--output", tmp_path / "packed")
    CliRunner().invoke(main, ["release", "pack", *map(str, arguments)])
    assert (tmp_path / "packed").read_bytes() == content


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["../outside"], "leaves the bundle's directory"),
        (["a", "./a"], "'./a' occurs twice"),
        (["a", "a/b"], "'a' is both a file and a directory"),
        (["a", "x" * 300], "File name too long"),
    ],
)
def test_invalid_path_creates_no_file(unpack_bundle, tmp_path, names, message):
    result = unpack_bundle(sign_archive(build_archive(*((name, b"") for name in names))))
    assert result.exit_code == 1
    assert message in result.output
    assert {path.name for path in tmp_path.iterdir()} == {"bundle", "key"}


def test_symbolic_link_becomes_a_regular_file_without_its_mode(unpack_bundle, tmp_path):
    entry = zipfile.ZipInfo("link")
    entry.external_attr = (stat.S_IFLNK | stat.S_ISUID | 0o777) << 16
    assert unpack_bundle(sign_archive(build_archive((entry, b"../key")))).exit_code == 0
    assert (tmp_path / "output/link").lstat().st_mode & ~0o666 == stat.S_IFREG


def test_entry_that_exceeds_its_declared_size_is_not_inflated(unpack_bundle):
    size = 64 << 20
    archive = build_archive(("zeros", bytes(size)))
    content = sign_archive(archive.replace(struct.pack("<I", size), struct.pack("<I", 10)))
    tracemalloc.start()
    try:
        assert "invalid archive: Bad CRC-32" in unpack_bundle(content).output
        assert tracemalloc.get_traced_memory()[1] < size / 2
    finally:
        tracemalloc.stop()


def test_invalid_signature_or_key_is_refused(unpack_bundle, tmp_path):
    assert "signature does not match" in unpack_bundle(CONTENT[:-1]).output
    assert "not a public key" in unpack_bundle(CONTENT, KEYS.private).output
    assert not (tmp_path / "output").exists()


def test_existing_files_are_not_overwritten(unpack_bundle, tmp_path):
    unpack_bundle(CONTENT)
    (tmp_path / "output" / MANIFEST_PATH).write_text("edited")
    assert "is not empty" in unpack_bundle(CONTENT).output
    assert (tmp_path / "output" / MANIFEST_PATH).read_text() == "edited"


@pytest.mark.parametrize(
    ("target", "message"),
    [("../migrations", ""), ("../missing", "neither a file"), (".", "which contains it")],
)
def test_pack_omits_no_link(tmp_path, target, message):
    for name in ("release", "migrations"):
        (tmp_path / name).mkdir()
    (tmp_path / "release" / MANIFEST_PATH).write_bytes(MANIFEST)
    (tmp_path / "migrations/1.sql").write_text("1")
    (tmp_path / "release/link").symlink_to(target)
    (tmp_path / "key").write_bytes(KEYS.private)
    arguments = (tmp_path / "release", "--key", tmp_path / "key", "--output", tmp_path / "bundle")
    result = CliRunner().invoke(main, ["release", "pack", *map(str, arguments)])
    assert (result.exit_code, message in result.output) == (bool(message), True)
    if not message:
        assert "link/1.sql" in open_bundle((tmp_path / "bundle").read_bytes(), KEYS.public).files
