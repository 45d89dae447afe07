"""An Ansible module that installs a node's files, and records which daemons must restart.

Called with `digests`, it returns `stale_paths`. Called with their `contents` too, it writes them,
or none if one would cut the node off from its cloud.
"""

import base64
import hashlib
import os
import pwd
import re
import shutil
import stat
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ansible.module_utils.basic import AnsibleModule

HEADER_PREFIX = b"# Written by `hitless deploy`"
SECRET_SUFFIXES = (".key", ".pem", ".password", ".token")
# The owner also owns the directory's content.
DIRECTORIES = {
    Path("/etc/hitless"): ("root", 0o711),
    Path("/etc/hitless/database"): ("postgres", 0o700),
    Path("/etc/hitless/server"): ("hitless", 0o700),
    Path("/etc/hitless/server/bundles"): ("hitless", 0o700),
}
# VERB.UNIT by file name. A node's certificate needs none: each daemon follows those files.
ACTIONS = {
    "node.toml": "restart.hitless-node",
    "hitless-node.service": "restart.hitless-node",
    "server.toml": "restart.hitless-server",
    "hitless-server.service": "restart.hitless-server",
    "database.toml": "restart.hitless-database",
    "hitless-database.service": "restart.hitless-database",
    "haproxy.conf": "restart.haproxy",
    "haproxy.cfg": "reload.haproxy",
    "authority.crt": "reload.haproxy",
    "monotonic_time.so": "reload.haproxy",
}
DAEMON_RELOAD_MARKER = ".daemon-reload"
DEFERRED_CHANGES = {
    "cloud.toml": "each service reads it at its next start, at the latest in the next upgrade",
    "nbdkit.service": "nbdkit was not restarted, because it serves the guests' volumes",
    "nbdkit_start.py": "it takes effect at the next `systemctl restart nbdkit`",
}
# Running guests, the node's state or the database's majority depend on these.
FIXED_KEYS = {
    "node.toml": ("name", "role", "listen", "state_directory", "runtime_directory"),
    "cloud.toml": (
        *("network.private_network", "network.floating_network"),
        *("node.tunnel_address", "hypervisor.runtime", "conductors"),
    ),
    "database.toml": ("name", "members", "data_directory"),
}
NODE_CONFIG = Path("/etc/hitless/node.toml")
STORAGE_UNITS = [Path(f"/etc/systemd/system/nbdkit.{kind}") for kind in ("service", "socket")]
RENAMED_KEYS = ("initial_bundle",)  # A file that is installed under another name than by hand.


def read_file(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def get_permissions(path: Path) -> tuple[str, int]:
    owner = DIRECTORIES.get(path.parent, ("root", 0))[0]
    if path.suffix in SECRET_SUFFIXES:
        return owner, 0o600
    return owner, 0o755 if path.parent == Path("/usr/local/bin") else 0o644


def set_permissions(path: Path, owner: str, mode: int, *, is_dry_run: bool = False) -> bool:
    """Return whether they differed."""
    status = path.lstat()
    if stat.S_ISLNK(status.st_mode):  # It can lead out of a daemon's directory.
        return False
    if (pwd.getpwuid(status.st_uid).pw_name, stat.S_IMODE(status.st_mode)) == (owner, mode):
        return False
    if not is_dry_run:
        shutil.chown(path, owner)
        path.chmod(mode)
    return True


def get_value(document: Any, key: str) -> Any:
    for name in key.split("."):
        document = document.get(name) if isinstance(document, dict) else None
    return document


def list_keys(document: dict[str, Any], prefix: str = "") -> Iterator[str]:
    for name, value in document.items():
        if isinstance(value, dict) and not any("." in key for key in value):
            yield from list_keys(value, f"{prefix}{name}.")
        else:
            yield f"{prefix}{name}"


def parse_toml(content: bytes) -> dict[str, Any]:
    try:
        return tomllib.loads(content.decode("utf-8-sig"))
    except ValueError:  # No daemon can have started with it.
        return {}


def is_equivalent(path: Path, old: bytes, new: bytes) -> bool:
    """Whether the change needs no action. A server follows the `users` of its file by itself."""
    if path.suffix != ".toml":
        return False
    documents = parse_toml(old), parse_toml(new)
    for document in documents if path.name == "server.toml" else ():
        document.get("server", {}).pop("users", None)
    return documents[0] == documents[1]


def find_conflicts(path: Path, old: bytes, new: bytes) -> Iterator[str]:
    if path.suffix in (".password", ".token", ".pub"):
        if old.decode("utf-8-sig", "replace").split() != new.decode().split():
            yield f"{path} differs from the file beside the inventory"
    elif path.name == "authority.crt":
        old_blocks, new_blocks = (
            set(re.findall(rb"CERTIFICATE-----([^-]+)-----END", b"".join(item.split())))
            for item in (old, new)
        )
        if old_blocks and not old_blocks & new_blocks:
            yield f"{path} is of another certificate authority"
    elif path.suffix == ".toml" and (old_document := parse_toml(old)):
        new_document = parse_toml(new)
        keys = list(FIXED_KEYS.get(path.name, ()))
        if not old.startswith(HEADER_PREFIX):  # No setting that was made by hand may vanish.
            keys += (key for key in list_keys(old_document) if key not in RENAMED_KEYS)
        for key in dict.fromkeys(keys):
            old_value, new_value = get_value(old_document, key), get_value(new_document, key)
            if old_value != new_value:
                yield f"{path} has {key}={old_value!r}, and the inventory gives {new_value!r}"


def find_role_conflicts(old: dict[Path, bytes], new: dict[Path, bytes]) -> Iterator[str]:
    """A storage node shares no file with the other roles, and volumes store its address."""
    old_addresses, new_addresses = (
        set(re.findall(rb"\d+\.\d+\.\d+\.\d+", b" ".join(files.get(x, b"") for x in STORAGE_UNITS)))
        for files in (old, old | new)
    )
    if NODE_CONFIG in old and STORAGE_UNITS[0] in new.keys() - old.keys():
        yield f"{NODE_CONFIG} exists, and the inventory makes this a storage node"
    if NODE_CONFIG in new.keys() - old.keys() and old_addresses:
        yield f"{STORAGE_UNITS[0]} exists, and the inventory gives this node another role"
    for address in old_addresses - new_addresses:
        yield f"nbdkit serves volumes at {address.decode()}, which the inventory lacks"


def format_difference(path: Path, old: bytes, new: bytes) -> dict[str, str]:
    is_text = path.suffix in (".toml", ".cfg", ".conf", ".service", ".http")
    before, after = (
        (old.decode(errors="replace"), new.decode()) if is_text else ("", "(not shown)\n")
    )
    return {"before_header": str(path), "after_header": str(path), "before": before, "after": after}


def record_actions(module: AnsibleModule, paths: list[Path], pending_directory: Path) -> None:
    """A unit that is not running reads the new files when it starts."""
    pending_directory.mkdir(exist_ok=True)
    if any(path.is_relative_to("/etc/systemd") for path in paths):
        (pending_directory / DAEMON_RELOAD_MARKER).touch()
    actions = {ACTIONS[path.name] for path in paths if path.name in ACTIONS}
    if "/etc/haproxy/haproxy.cfg" not in module.params["digests"]:
        actions.discard("reload.haproxy")
    for action in actions:
        if module.run_command(["systemctl", "is-active", action.partition(".")[2]])[0] == 0:
            (pending_directory / action).touch()


def write_files(contents: dict[Path, bytes]) -> None:
    """The renames come last, so that a full disk leaves no certificate with another's key."""
    staged_paths = {}
    try:
        for directory, permissions in DIRECTORIES.items():
            if any(path.is_relative_to(directory) for path in contents):
                directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                set_permissions(directory, *permissions)
        for path, content in contents.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            old = read_file(path)
            if old and content.startswith(HEADER_PREFIX) and not old.startswith(HEADER_PREFIX):
                shutil.copy2(path, f"{path}.original")
            owner, mode = get_permissions(path)
            descriptor, staged_paths[path] = tempfile.mkstemp(prefix=".hitless-", dir=path.parent)
            with open(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.fchown(descriptor, pwd.getpwnam(owner).pw_uid, -1)
                os.fchmod(descriptor, mode)
                os.fsync(descriptor)
        for path, staged_path in staged_paths.items():
            os.replace(staged_path, path)
    finally:
        for staged_path in staged_paths.values():
            Path(staged_path).unlink(missing_ok=True)


def install_contents(module: AnsibleModule, pending_directory: Path) -> list[dict[str, str]]:
    """Return the differences."""
    contents = {Path(k): base64.b64decode(v) for k, v in module.params["contents"].items()}
    known_paths = (*contents, NODE_CONFIG, *STORAGE_UNITS)
    previous = {path: old for path in known_paths if (old := read_file(path)) is not None}
    conflicts = list(find_role_conflicts(previous, contents))
    for path in filter(previous.__contains__, contents):
        conflicts += find_conflicts(path, previous[path], contents[path])
    if conflicts and not module.params["force"]:
        module.fail_json(
            f"{'; '.join(conflicts)}. No file was written. Correct the inventory's directory, or"
            " pass --force to replace these"
        )
    paths = [x for x in contents if not is_equivalent(x, previous.get(x, b""), contents[x])]
    if not module.check_mode:
        record_actions(module, paths, pending_directory)
        write_files(contents)
    for path in paths:
        if path in previous and path.name in DEFERRED_CHANGES:
            module.warn(f"{path} has changed; {DEFERRED_CHANGES[path.name]}")
    return [format_difference(path, previous.get(path, b""), contents[path]) for path in contents]


def repair_permissions(paths: list[Path], *, is_dry_run: bool) -> bool:
    permissions = DIRECTORIES | {path: get_permissions(path) for path in paths}
    changes = [
        set_permissions(path, *expected, is_dry_run=is_dry_run)
        for path, expected in permissions.items()
        if path.exists()
    ]
    return any(changes)


def main() -> None:
    specification = {
        "digests": {"type": "dict", "required": True},
        "contents": {"type": "dict", "no_log": True},
        "pending_directory": {"type": "path", "required": True},
        "force": {"type": "bool", "required": True},
    }
    module = AnsibleModule(specification, supports_check_mode=True, no_log=True)
    os.umask(0o022)
    digests = {Path(path): digest for path, digest in module.params["digests"].items()}
    pending_directory, differences = Path(module.params["pending_directory"]), []
    if module.params["contents"]:
        differences = install_contents(module, pending_directory)
    elif stale_paths := [
        str(path)
        for path, digest in digests.items()
        if (content := read_file(path)) is None or hashlib.sha256(content).hexdigest() != digest
    ]:
        module.exit_json(stale_paths=stale_paths)
    is_repaired = repair_permissions(list(digests), is_dry_run=module.check_mode)
    if (marker := pending_directory / DAEMON_RELOAD_MARKER).exists() and not module.check_mode:
        module.run_command(["systemctl", "daemon-reload"], check_rc=True)
        marker.unlink()
    pending = sorted(path.name for path in pending_directory.glob("[!.]*"))
    module.exit_json(changed=bool(differences) or is_repaired, diff=differences, pending=pending)


if __name__ == "__main__":
    main()
