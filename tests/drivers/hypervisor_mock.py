"""A hypervisor in one JSON file. As a program, it is the four commands of `[guests]`."""

import contextlib
import fcntl
import json
import sys
import time
from pathlib import Path


@contextlib.contextmanager
def edit_state(path):
    with open(path, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield (state := json.load(file))
        file.seek(0)
        json.dump(state, file)
        file.truncate()


def end_migration(state, migration_id, *, has_switched):
    move = state["running"].pop(migration_id)
    if has_switched:
        state["guests"][move["guest_id"]]["host"] = move["destination"]


def answer_request(state, name, request):
    if name == "list":
        incoming = {
            m["guest_id"] for m in state["running"].values() if m["destination"] == request["host"]
        }
        guests = [
            {"id": key} | guest["fields"]
            for key, guest in state["guests"].items()
            if guest["host"] == request["host"] or key in incoming
        ]
        extras = state["listings"].get(request["host"], {})
        return extras | {"memory_mib": 1024, "guests": guests + extras.get("guests", [])}
    key, state["requests"][name] = request["migration_id"], request
    if name == "start":
        state["running"][key] = request
        state["starts"].append(request["guest_id"])
    elif key in state["running"] and (name == "cancel" or state["outcome"]):
        end_migration(state, key, has_switched=name != "cancel" and state["outcome"] == "switch")
        if state["outcome"] == "lose":
            del state["guests"][request["guest_id"]]
    return {"running": key in state["running"], "copied_mib": 8} | state["observation"]


def run_command(path, name, request):
    identity = {key: request[key] for key in request.keys() & {"request_id"}}
    with edit_state(path) as state:
        defect = state["defects"].get(f"{name} {request.get('host') or request['source']}")
        if defect is None:
            return print(json.dumps(answer_request(state, name, request) | identity), flush=True)
    if defect == "hang":
        time.sleep(60)
    return sys.exit("no connection") if defect == "fail" else print(defect, flush=True)


class Hypervisor:
    """With `outcome` "switch", "abort" or "lose", a migration ends at its first observation."""

    def __init__(self, fleet, outcome="", **keys):
        self._path = fleet.directory / "hypervisor.json"
        empty = {
            name: {}
            for name in ("guests", "running", "defects", "observation", "listings", "requests")
        }
        self._path.write_text(json.dumps(empty | {"starts": [], "outcome": outcome}))
        names = ("list", "start", "observe", "cancel")
        commands = {n: [sys.executable, "-S", __file__, str(self._path), n] for n in names}
        fleet.guest_commands = {"roles": ["host"]} | commands | keys
        fleet.write_inventory(fleet.agents)

    def edit(self):
        return edit_state(self._path)

    def add_guest(self, guest_id, host, memory_mib=64, **fields):
        with self.edit() as state:
            state["guests"][guest_id] = {
                "host": host,
                "fields": {"memory_mib": memory_mib} | fields,
            }

    def set_defect(self, command, host, defect):
        with self.edit() as state:
            state["defects"][f"{command} {host}"] = defect

    def extend_listing(self, host, **keys):
        with self.edit() as state:
            state["listings"][host] = keys

    def list_guests(self, host):
        with self.edit() as state:
            return sorted(key for key, guest in state["guests"].items() if guest["host"] == host)

    async def create_move(self, guest_id="guest", **fields):
        from hitless.orchestrator.driver import Move

        self.add_guest(guest_id, "node-0", **fields)
        return Move(f"move-{guest_id}", guest_id, "node-0", "node-1")

    async def finish_move(self, move):
        with self.edit() as state:
            end_migration(state, move.migration_id, has_switched=True)


if __name__ == "__main__":
    for line in sys.stdin:
        run_command(Path(sys.argv[1]), sys.argv[2], json.loads(line))
