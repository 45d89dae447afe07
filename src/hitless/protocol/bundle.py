"""A bundle is `MAGIC`, an Ed25519 signature, and the signed ZIP archive with `manifest.toml`."""

import dataclasses
import hashlib
import io
import lzma
import os
import shutil
import zipfile
import zlib
from collections.abc import Iterable, Mapping
from pathlib import Path, PurePosixPath

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hitless.linux.files import add_path_to_errors
from hitless.protocol.configuration import ConfigurationError, decode_toml
from hitless.protocol.manifest import Manifest

MAGIC = b"hitless-bundle-1\n"
MANIFEST_PATH = "manifest.toml"
MAX_BUNDLE_BYTES = 15 << 20
MAX_EXTRACTED_BYTES = 256 << 20
MAX_FILE_COUNT = 10_000
_ARCHIVE_OFFSET = len(MAGIC) + 64
_ARCHIVE_ERRORS = (
    *(zipfile.BadZipFile, zlib.error, lzma.LZMAError),
    *(RuntimeError, ValueError, OSError, EOFError),
)


class BundleError(ValueError):
    pass


@dataclasses.dataclass(frozen=True)
class Bundle:
    """A bundle whose signature and paths were verified."""

    manifest: Manifest
    digest: str
    content: bytes = dataclasses.field(default=b"", repr=False)
    files: Mapping[str, bytes] = dataclasses.field(default_factory=dict, repr=False)


def pack_bundle(files: Mapping[str, bytes], private_key_pem: bytes) -> bytes:
    """Return a signed bundle. The same `files` and key give the same bytes."""
    key = serialization.load_pem_private_key(private_key_pem, password=None)
    if not isinstance(key, Ed25519PrivateKey):
        raise BundleError(f"the signing key is a {type(key).__name__}, expected Ed25519")
    _check_sizes([len(content) for content in files.values()])
    _check_paths(files)
    _check_files(files)
    archive = pack_archive(files, zipfile.ZIP_DEFLATED)
    if (size := _ARCHIVE_OFFSET + len(archive)) > MAX_BUNDLE_BYTES:
        raise BundleError(f"bundle of {size} bytes exceeds {MAX_BUNDLE_BYTES}")
    return MAGIC + key.sign(archive) + archive


def pack_archive(files: Mapping[str, bytes], compression: int) -> bytes:
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for path in sorted(files):
            archive.writestr(zipfile.ZipInfo(path), files[path], compression)
    return output.getvalue()


def verify_signature(content: bytes, public_key_pem: bytes) -> None:
    """Raises BundleError. Unlike `open_bundle`, it inflates nothing."""
    if len(content) > MAX_BUNDLE_BYTES:
        raise BundleError(f"bundle of {len(content)} bytes exceeds {MAX_BUNDLE_BYTES}")
    if not content.startswith(MAGIC):
        raise BundleError(f"not a bundle: expected the header {MAGIC!r}")
    try:
        key = serialization.load_pem_public_key(public_key_pem)
    except ValueError:
        raise BundleError("the release key is not a public key in PEM format") from None
    if not isinstance(key, Ed25519PublicKey):
        raise BundleError(f"the release key is a {type(key).__name__}, expected Ed25519")
    try:
        key.verify(content[len(MAGIC) : _ARCHIVE_OFFSET], content[_ARCHIVE_OFFSET:])
    except InvalidSignature:
        raise BundleError("the bundle's signature does not match the release key") from None


def open_bundle(content: bytes, public_key_pem: bytes) -> Bundle:
    """Verify the signature before parsing anything else. Raises BundleError."""
    verify_signature(content, public_key_pem)
    files = _read_archive(content[_ARCHIVE_OFFSET:])
    return Bundle(_check_files(files), hashlib.sha256(content).hexdigest(), content, files)


def load_bundle(path: str | Path, public_key_path: str | Path) -> Bundle:
    with open(path, "rb") as file:
        content = file.read(MAX_BUNDLE_BYTES + 1)
    try:
        return open_bundle(content, Path(public_key_path).read_bytes())
    except BundleError as error:
        raise BundleError(f"{path}: {error}") from None


def extract_bundle(bundle: Bundle, directory: Path) -> None:
    """Create `directory` atomically, with regular files only. It must be missing or empty."""
    partial_directory = directory.with_name(f".{directory.name}.{os.getpid()}")
    shutil.rmtree(partial_directory, ignore_errors=True)
    partial_directory.mkdir(parents=True)
    try:
        for name, content in bundle.files.items():
            with add_path_to_errors(directory / name):
                (partial_directory / name).parent.mkdir(parents=True, exist_ok=True)
                (partial_directory / name).write_bytes(content)
        partial_directory.rename(directory)
    finally:
        shutil.rmtree(partial_directory, ignore_errors=True)


def _read_archive(content: bytes) -> dict[str, bytes]:
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            entries = [entry for entry in archive.infolist() if not entry.is_dir()]
            _check_sizes([entry.file_size for entry in entries])
            _check_paths([entry.filename for entry in entries])
            # Without a size, zipfile inflates all data, whatever size the entry declares.
            return {e.filename: archive.open(e).read(e.file_size + 1) for e in entries}
    except _ARCHIVE_ERRORS as error:
        raise BundleError(f"invalid archive: {error}") from None


def _check_sizes(file_sizes: list[int]) -> None:
    if len(file_sizes) > MAX_FILE_COUNT:
        raise BundleError(f"{len(file_sizes)} files exceed the limit of {MAX_FILE_COUNT}")
    if (size := sum(file_sizes)) > MAX_EXTRACTED_BYTES:
        raise BundleError(f"{size} extracted bytes exceed {MAX_EXTRACTED_BYTES}")


def _check_paths(names: Iterable[str]) -> None:
    paths: set[PurePosixPath] = set()
    for name in names:
        path = PurePosixPath(name)
        if path.is_absolute() or ".." in path.parts or not path.parts:
            raise BundleError(f"path {name!r} leaves the bundle's directory")
        if path in paths:
            raise BundleError(f"path {name!r} occurs twice")
        paths.add(path)
    if conflicts := paths.intersection(parent for path in paths for parent in path.parents):
        raise BundleError(f"path {str(min(conflicts))!r} is both a file and a directory")


def _check_files(files: Mapping[str, bytes]) -> Manifest:
    if MANIFEST_PATH not in files:
        raise BundleError(f"the bundle has no {MANIFEST_PATH}")
    try:
        manifest = decode_toml(files[MANIFEST_PATH], Manifest, MANIFEST_PATH)
    except ConfigurationError as error:
        raise BundleError(str(error)) from None
    for step in manifest.schema_steps:
        for name in filter(None, (step.file, step.undo_file)):
            if name not in files:
                raise BundleError(f"schema step {step.name} names the missing file {name!r}")
    return manifest
