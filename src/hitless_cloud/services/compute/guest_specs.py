"""Keeps each guest's spec, for the case that the database loses it.

The files are in the runtime directory, so they last exactly as long as the host's guests.
"""

import logging
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from hitless.linux.files import write_file
from hitless_cloud.services.messages import GuestSpec, UnlistedGuest

_log = logging.getLogger(__name__)


class GuestSpecFiles:
    def __init__(self, runtime_directory: str) -> None:
        self._directory = Path(runtime_directory, "guest-specs")
        self._guest_ids = {path.name for path in self._directory.glob("*")}

    def save_specs(self, specs: Iterable[GuestSpec]) -> None:
        try:
            for spec in specs:
                if spec.guest_id not in self._guest_ids:
                    self._directory.mkdir(0o700, exist_ok=True)
                    content = msgspec.json.encode(spec)
                    write_file(self._directory / spec.guest_id, content, sync=False)
                    self._guest_ids.add(spec.guest_id)
        except OSError as error:  # No guest needs its file to run.
            _log.warning("cannot save the guests' specs in %s: %s", self._directory, error)

    def delete_other_specs(self, guest_ids: Collection[str]) -> None:
        for guest_id in self._guest_ids.difference(guest_ids):
            (self._directory / guest_id).unlink(missing_ok=True)
            self._guest_ids.remove(guest_id)

    def build_unlisted_report(self, guest_id: str) -> UnlistedGuest:
        if guest_id not in self._guest_ids:
            return UnlistedGuest(guest_id, None)
        content = (self._directory / guest_id).read_bytes()
        return UnlistedGuest(guest_id, msgspec.json.decode(content, type=GuestSpec))
