"""The migration state machine. `cloud.messages.MigrationSpec` describes the phases.

    reserved -> preparing -> copying -> switched -> completed
        |           |          |  \\        ^
        |           |          |   aborting
        v           v          v      v
        +-----------+------- aborted -+

From cap 6 on, a copy can start ahead of its drain. It aborts like the phase that agents see.

    reserved -> preparing_ahead -> copying_ahead -> idle_ahead
                      |                 |              |
                  preparing          copying        copying         at `start`

The transitions are pure; `migrations.py` stores their result and its effects on the ledger.
"""

import dataclasses
from typing import Literal

from hitless_cloud.services.messages import AbortReason, MigrationPhase, MigrationReport

AheadPhase = Literal["preparing_ahead", "copying_ahead", "idle_ahead"]
Phase = Literal["reserved"] | AheadPhase | MigrationPhase  # Agents do not see a reservation.
AHEAD_PHASES: dict[Phase, MigrationPhase] = {  # What agents see of each.
    "preparing_ahead": "preparing",
    "copying_ahead": "copying",
    "idle_ahead": "copying",
}
COPY_AHEAD_VERSION = 6
_FINAL_PHASES = ("completed", "aborted")
_MAX_DETAIL_LENGTH = 1000
# Notes in `detail`, which no report replaces during an abort. The driver's interface freezes
# the table's columns.
_UNCONFIRMED_NOTE = "; the source cannot rule out a switch"
_POWERED_OFF_NOTE = "; the destination was declared powered off"
# The `route_revision` of a switched migration whose route still names the source. No network node
# confirms it, so a conductor of any release waits.
UNROUTED = (1 << 63) - 1


@dataclasses.dataclass
class MigrationRow:
    id: str
    guest_id: str
    source: str
    destination: str
    phase: Phase = "reserved"
    link_mib_per_s: float = 0
    max_throttle_ratio: float = 0
    copied_mib: float = 0
    reason: AbortReason = ""
    detail: str = ""
    route_revision: int = 0
    source_finished: bool = False
    destination_finished: bool = False

    @property
    def finished(self) -> bool:
        return self.phase in _FINAL_PHASES and self.source_finished and self.destination_finished

    @property
    def may_have_switched(self) -> bool:
        """Whether the destination may run the guest, although the guest's row names the source."""
        is_open = self.phase == "aborting" or (
            self.phase == "aborted"
            and _UNCONFIRMED_NOTE in self.detail
            and not self.destination_finished
        )
        return is_open and _POWERED_OFF_NOTE not in self.detail

    @property
    def is_ahead(self) -> bool:
        return self.phase in AHEAD_PHASES

    @property
    def _agent_phase(self) -> Phase:
        return AHEAD_PHASES.get(self.phase, self.phase)

    def start_ahead(self, link_mib_per_s: float) -> None:
        if self.phase == "reserved":
            self.phase, self.link_mib_per_s = "preparing_ahead", link_mib_per_s

    def start(self, link_mib_per_s: float, max_throttle_ratio: float) -> None:
        if self.phase == "reserved" or self.is_ahead:
            self.phase = AHEAD_PHASES.get(self.phase, "preparing")
            self.link_mib_per_s = link_mib_per_s
            self.max_throttle_ratio = max_throttle_ratio

    def request_abort(self, reason: AbortReason, detail: str = "") -> None:
        """Abort at once if the source was never told to copy; otherwise only it can decide."""
        if self.phase == "reserved":
            self.source_finished = self.destination_finished = True
        if self._agent_phase in ("reserved", "preparing", "copying"):
            self.phase = "aborting" if self._agent_phase == "copying" else "aborted"
            self.reason, self.detail = reason, detail

    def apply_report(self, host: str, report: MigrationReport, *, has_exited: bool = False) -> None:
        """Apply what `host` reports. A repeated, late or unauthorized report changes nothing.

        `has_exited` tells that `host` reports the guest as exited, as it does after a power loss.
        """
        if host not in (self.source, self.destination) or self.phase == "reserved":
            return
        is_source = host == self.source
        detail = report.detail[:_MAX_DETAIL_LENGTH].replace("\0", "")
        for note in (_UNCONFIRMED_NOTE, _POWERED_OFF_NOTE):  # A host's text sets neither.
            detail = detail.replace(note, note.replace(";", ","))
        if is_source:
            self.copied_mib = max(self.copied_mib, report.copied_mib)
        match report.status:
            case "listening" if not is_source and self._agent_phase == "preparing":
                self.phase = "copying_ahead" if self.is_ahead else "copying"
            case "listening" if is_source and self.phase == "copying_ahead":
                self.phase = "idle_ahead"
            case "switched" if self._can_switch(is_source):
                self.phase, self.reason, self.detail = "switched", "", detail
            case "switched" if is_source and self.phase in ("switched", "completed"):
                self.detail = detail or self.detail  # The pause, which ends after the switch.
            case "aborted":
                self.request_abort(report.reason or "failed", detail)
                if is_source and self.phase == "aborting":
                    self._end_abort(is_confirmed=not has_exited)
                elif report.reason == "cancelled" and self.phase == "aborting":
                    self._end_abort(is_confirmed=True)  # The destination has discarded its copy.
            # In "switched", the source has finished an abort that the destination overruled.
            case "finished" if self.phase in _FINAL_PHASES or (
                is_source and self.phase == "switched"
            ):
                self.source_finished |= is_source
                self.destination_finished |= not is_source

    def remove_host(self, host: str, *, powered_off: bool) -> None:
        """Stop waiting for `host`. Unless it is powered off, a source may still switch.

        Nor does the migration finish while such a destination may run the guest, because its
        source could then release the guest's volume.
        """
        self.request_abort("failed", f"host {host} was removed")
        if host == self.destination:
            if powered_off and self.may_have_switched:
                self.detail += _POWERED_OFF_NOTE
            self.destination_finished = self.phase == "aborting" or not self.may_have_switched
        elif powered_off or self.phase != "aborting":
            self.source_finished = True
            if self.phase == "aborting":
                self._end_abort(is_confirmed=False)

    def release_host(self, host: str) -> None:
        """Abort, and stop waiting for the unreachable `host` once the outcome is certain.

        Repeat this until the migration has finished. If `host` returns, it asks for the outcome.
        """
        self.request_abort("failed", f"host {host} is unreachable")
        if self.phase == "aborting":
            return
        if host == self.source:
            self.source_finished = True
        # Until the route has moved, the destination may lack rules that the source enforces.
        elif not self.may_have_switched and self.route_revision != UNROUTED:
            self.destination_finished = True

    def _end_abort(self, *, is_confirmed: bool) -> None:
        if not is_confirmed and self.may_have_switched:
            self.detail += _UNCONFIRMED_NOTE
            self.destination_finished = False  # So far, only its removal can have set this.
        self.phase = "aborted"

    def _can_switch(self, is_source: bool) -> bool:
        # A source that lost power reports an abort even if it had sent its decision. The
        # destination runs the guest only on that decision, so its report outranks the source's.
        # A copy ahead has switched if the database has lost its release.
        phase = self._agent_phase
        return phase in ("copying", "aborting") or (phase == "aborted" and not is_source)
