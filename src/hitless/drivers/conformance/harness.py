"""What the conformance suite needs from a driver's author."""

from typing import Protocol

from hitless.orchestrator.driver import CoreDriver, Move
from hitless.protocol.bundle import Bundle


class Harness(Protocol):
    """A disposable, healthy cloud of two or more nodes, on a release that `bundle` upgrades from.

    It changes and observes the cloud without the driver. Each check needs a new one. A method that
    names a capability is called only for a driver with that capability.
    """

    bundle: Bundle  # With `schema`, it has an expand step and a migrate step.
    node: str  # With `hosts`, a host.

    async def create_driver(self, epoch: int) -> CoreDriver:
        """Return a new driver of this cloud, not yet fenced, for the server that wins `epoch`."""

    async def upgrade_nodes(self) -> None:
        """Return once every node that is not stopped runs only the release of `bundle`."""

    async def stop_node(self) -> None:
        """Return once the cloud has noticed that the services of `node` have stopped."""

    async def count_expansions(self) -> int:
        """`schema`: how often the first expand step has had an effect that is not undone."""

    def create_corrected_bundle(self) -> Bundle:
        """`schema`: return a release of another name that has the schema steps of `bundle`."""

    def create_bundle_without_undo(self) -> Bundle | None:
        """`schema`: return `bundle` without any undo. None if every step is idempotent."""

    async def write_old_row(self) -> None:
        """`schema`: have a node run the old release again, and write a row in its format."""

    async def count_old_rows(self) -> int:
        """`schema`: how many rows the contract would lose, because they are not converted."""

    async def is_cordoned(self) -> bool:
        """`cordon`: whether the cloud keeps new work off `node`."""

    async def create_move(self) -> Move:
        """`migration`: start a guest on `node`, and return a move that the cloud can perform."""

    async def finish_migration(self, move: Move) -> None:
        """`migration`: let the started `move` complete, cleanup included."""

    async def enable_copy_ahead(self) -> None:
        """`copy_ahead`: remove any obstacle, such as an old version. Precedes every other call."""

    async def finish_first_round(self, move: Move) -> None:
        """`copy_ahead`: let the copy of `move` go as far as the cloud allows it to."""

    async def finish_abort(self, move: Move) -> None:
        """`copy_ahead`: let both hosts clean up after the cancelled copy of `move`."""
