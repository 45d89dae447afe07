"""A bundle is `MAGIC`, an Ed25519 signature, and the signed ZIP archive with `manifest.toml`."""

import dataclasses
import hashlib
import io
import shutil
import tempfile
import threading
import zipfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path, PurePosixPath

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hitless.linux.files import Buffer, add_path_to_errors, map_file
from hitless.protocol.archive import ArchiveFiles
from hitless.protocol.archive import BundleError as BundleError
from hitless.protocol.configuration import ConfigurationError, decode_toml
from hitless.protocol.manifest import Manifest

MAGIC = b"hitless-bundle-1\n"
MANIFEST_PATH = "manifest.toml"
MAX_BUNDLE_BYTES = 1 << 30
MAX_INLINE_BYTES = 15 << 20  # Fits one frame or one row. It is also the limit of hitless 0.2.1.
MAX_EXTRACTED_BYTES = 4 << 30
MAX_FILE_COUNT = 100_000
_ARCHIVE_OFFSET = len(MAGIC) + 64


@dataclasses.dataclass(frozen=True)
class Bundle:
    """A bundle whose signature and paths were verified. A large one's content is a mapped file."""

    manifest: Manifest
    digest: str
    content: Buffer = dataclasses.field(default=b"", repr=False, compare=False)
    files: Mapping[str, bytes] = dataclasses.field(default_factory=dict, repr=False, compare=False)
    file_sizes: tuple[int, ...] = dataclasses.field(default=(), repr=False, compare=False)
    release_key: bytes = dataclasses.field(default=b"", repr=False, compare=False)  # It verified.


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


def verify_signature(content: Buffer, public_key_pem: bytes) -> None:
    """Raises BundleError. Unlike `open_bundle`, it inflates nothing."""
    if len(content) > MAX_BUNDLE_BYTES:
        raise BundleError(f"bundle of {len(content)} bytes exceeds {MAX_BUNDLE_BYTES}")
    if content[: len(MAGIC)] != MAGIC:
        raise BundleError(f"not a bundle: expected the header {MAGIC!r}")
    try:
        key = serialization.load_pem_public_key(public_key_pem)
    except ValueError:
        raise BundleError("the release key is not a public key in PEM format") from None
    if not isinstance(key, Ed25519PublicKey):
        raise BundleError(f"the release key is a {type(key).__name__}, expected Ed25519")
    try:
        key.verify(content[len(MAGIC) : _ARCHIVE_OFFSET], _get_archive(content))
    except InvalidSignature:
        raise BundleError("the bundle's signature does not match the release key") from None


def compute_digest(content: Buffer) -> str:
    return hashlib.sha256(content).hexdigest()


def open_bundle(content: Buffer, public_key_pem: bytes, *, checks_files: bool = True) -> Bundle:
    """Verify the signature before parsing anything else. Raises BundleError.

    With `checks_files`, it inflates each file once, to find a damaged one before its extraction.
    """
    verify_signature(content, public_key_pem)
    files = ArchiveFiles(_get_archive(content))
    file_sizes = tuple(entry.file_size for entry in files.entries)
    _check_sizes(file_sizes)
    _check_paths(entry.filename for entry in files.entries)
    for path in files if checks_files else ():
        for _ in files.read_blocks(path):
            pass
    return Bundle(
        _check_files(files), compute_digest(content), content, files, file_sizes, public_key_pem
    )


def load_bundle(path: str | Path, public_key_path: str | Path) -> Bundle:
    """Verify a private copy of the file at `path`, which another program may overwrite."""
    with open(path, "rb") as file:
        content: Buffer = file.read(MAX_INLINE_BYTES + 1)
        if len(content) > MAX_INLINE_BYTES:
            with tempfile.TemporaryFile() as copy:
                copy.write(content)
                while copy.tell() <= MAX_BUNDLE_BYTES and (block := file.read(1 << 20)):
                    copy.write(block)
                content = map_file(copy)
    try:
        return open_bundle(content, Path(public_key_path).read_bytes())
    except BundleError as error:
        raise BundleError(f"{path}: {error}") from None


def extract_bundle(bundle: Bundle, directory: Path) -> None:
    """Create `directory` atomically, with regular files only. It must be missing or empty."""
    partial_directory = directory.with_name(f".{directory.name}.{threading.get_native_id()}")
    shutil.rmtree(partial_directory, ignore_errors=True)
    partial_directory.mkdir(parents=True)
    try:
        for name in (files := ArchiveFiles(_get_archive(bundle.content))):
            with add_path_to_errors(directory / name):
                (partial_directory / name).parent.mkdir(parents=True, exist_ok=True)
                with open(partial_directory / name, "wb") as file:
                    file.writelines(files.read_blocks(name))
        partial_directory.rename(directory)
    finally:
        shutil.rmtree(partial_directory, ignore_errors=True)


def _get_archive(content: Buffer) -> memoryview:
    return memoryview(content)[_ARCHIVE_OFFSET:]


def _check_sizes(file_sizes: Sequence[int]) -> None:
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
