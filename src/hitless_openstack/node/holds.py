"""Has every HAProxy delay the writes to some paths, through deploy/openstack/hold-requests.lua.

A starting nova-compute or cinder-backup takes each task for an interrupted one, also a task whose
request is still in its queue. So the API must accept none until the start has ended.
"""

import csv
import math
import re
import urllib.parse
from collections.abc import Collection, Sequence

from hitless_openstack.node.programs import CommandError
from hitless_openstack.node.proxy import send_command

PROBE_PATH = "/hitless-hold-probe"
EPOCH_HEADER = "X-Hitless-Epoch"
SUPERSEDED_REPLY = "HAProxy knows a later hitless leader."
BOOT_OWNER = "boot"  # Of the hold that the script adds after a boot of its machine.
BOOT_BACKUPS_OWNER = "boot-backups"  # Of the same for backups.
_STREAM_PATTERN = re.compile(r"(0x\w+): .*? be=(\S+) srv=(\S+) .*?epoch=(\w+)")


class MissingScriptError(CommandError):
    pass


def add_holds(
    sockets: Sequence[str], owner: str, path_parts: Collection[str], duration_s: float = 0
) -> None:
    """Each hold ends by itself after `duration_s`, unless that is 0."""
    for address in sockets:
        for part in path_parts:
            run_script_command(address, "hold", owner, part.lower(), str(math.ceil(duration_s)))


def has_holds(sockets: Sequence[str], owner: str) -> bool:
    """Fails unless every HAProxy answers."""
    states = [read_state(address) for address in sockets]
    return any(owner in owners for _, owners in states)


def read_state(address: str) -> tuple[int, set[str]]:
    """Return the lowest epoch that HAProxy admits, and the owners of its unexpired holds."""
    min_epoch, *lines, _ = run_script_command(address, "show").splitlines()
    return int(min_epoch), {urllib.parse.unquote(line.partition(" ")[0]) for line in lines}


def release_holds(sockets: Sequence[str], owner: str) -> None:
    """An HAProxy that fails keeps no other from its release."""
    errors = []
    for address in sockets:
        try:
            run_script_command(address, "release", owner)
        except MissingScriptError:
            continue
        except CommandError as error:
            errors.append(error)
    if errors:
        raise errors[0]


def run_script_command(address: str, *arguments: str) -> str:
    command = " ".join(("hitless", *map(urllib.parse.quote, arguments)))
    reply = send_command(address, command)
    if reply.startswith("Unknown command"):
        raise MissingScriptError(
            f"the HAProxy at {address} needs `lua-load` of hold-requests.lua, or a restart can"
            " lose an accepted request"
        )
    if reply.rpartition("\n")[2] != "end":
        raise CommandError(f"the HAProxy at {address} failed `{command}`: see its log")
    return reply


def list_forwarded_requests(sockets: Sequence[str], backend: str) -> set[tuple[str, ...]]:
    """Identify the requests that have passed the holds, and have no complete reply yet."""
    requests: set[tuple[str, ...]] = set()
    for address in sockets:
        rows = csv.DictReader(send_command(address, "show stat -1 2 -1").splitlines())
        lengths = [int(row["qcur"]) for row in rows if row.get("# pxname") == backend]
        if not lengths:
            raise CommandError(f"the HAProxy at {address} has no backend {backend}")
        # A request in the backend's queue has no server, like one that is held.
        requests.update(
            (address, pointer, epoch)  # Each listing starts a new epoch.
            for pointer, name, server, epoch in _STREAM_PATTERN.findall(
                send_command(address, "show sess")
            )
            if name == backend and (server != "<none>" or any(lengths))
        )
    return requests
