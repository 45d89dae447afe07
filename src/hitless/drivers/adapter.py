"""Completes a driver, so that its callers need not know which capabilities it has."""

import asyncio
from collections.abc import Collection, Mapping, Sequence
from typing import NoReturn

from hitless.drivers.capabilities import (
    Capability,
    describe_missing,
    detect_capabilities,
    find_capability_problems,
)
from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    CloudVersion,
    CoreDriver,
    Member,
    Metric,
    Migration,
    Move,
    Node,
    RemovedNode,
    Sample,
    SchemaProgress,
)
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep


class DriverAdapter:
    """Each method here is a default, which the driver's method of the same name replaces.

    Without a capability, a read finds nothing, and an effect that a release or an operator asks
    for raises BlockedError. Only `find_release_problems` extends the driver's method.
    """

    def __init__(self, driver: CoreDriver) -> None:
        self.capabilities = detect_capabilities(driver)
        self.guarantees = driver.guarantees
        self.fence = driver.fence
        self.list_nodes = driver.list_nodes
        self.get_version = driver.get_version
        self.set_cap = driver.set_cap
        self.commit_contract = driver.commit_contract
        self.check_node = driver.check_node
        self._find_own_problems = getattr(driver, "find_release_problems", None)
        for name in vars(DriverAdapter).keys() - {"find_release_problems"}:
            if not name.startswith("_") and hasattr(driver, name):
                setattr(self, name, getattr(driver, name))

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        # Only a driver that cannot migrate depends on which guests there are.
        hosts = {} if "migration" in self.capabilities else await self.list_hosts({})
        problems = find_capability_problems(
            bundle.manifest, self.capabilities, filter(None, hosts.values())
        )
        if self._find_own_problems:
            problems += await self._find_own_problems(bundle)
        return problems

    def get_saved_cordons(self, node: str) -> frozenset[str] | None:
        return None

    async def restore_cordons(self, owners: Mapping[str, frozenset[str]]) -> None:
        pass

    async def restore_version(self, version: CloudVersion | None) -> None:
        pass

    async def record_baseline(self, node: str) -> bytes:
        return b""

    async def prepare_switch(self, node: str) -> None:
        pass

    async def finish_switch(self, node: str) -> None:
        pass

    async def check_migration(self, host: str, peers: Sequence[str]) -> list[Blocker] | None:
        return []

    async def check_cloud(self) -> list[Blocker]:
        return []

    async def set_preferred(self, hosts: Collection[str]) -> None:
        pass

    async def measure_api_latency(self) -> float | None:
        raise NotImplementedError("the driver knows no API")

    async def warm_up(self) -> None:
        pass

    async def close(self) -> None:
        pass

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        return []

    async def list_removed_nodes(self) -> list[RemovedNode]:
        return []

    async def remove_member(self, node: str, component: str) -> None:
        _refuse("members", f"{node}/{component}")

    async def remove_host(self, host: str, *, powered_off: bool) -> list[str]:
        _refuse("members", host)

    async def advance_schema_step(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        _refuse("schema", step.name)

    async def undo_schema_step(self, bundle: Bundle, step: SchemaStep) -> None:
        _refuse("schema", step.name)

    async def cordon(self, node: str, owner: str) -> Host | None:
        _refuse("cordon", node)

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        pass

    async def exchange_cordons(
        self, released: Mapping[str, bool | None], added: Sequence[str], owner: str
    ) -> dict[str, Host]:
        raise NotImplementedError("the driver guarantees exchanges_cordons, and lacks the method")

    async def prepare_reboot(self, node: str) -> None:
        _refuse("cordon", node)

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        return {}

    async def get_host(self, name: str) -> Host | None:
        return None

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        """The drain of a host without guests is only its cordon."""
        if moves:
            detail = describe_missing("migration")
            raise BlockedError(Blocker("guest_not_migratable", moves[0].guest_id, detail))
        if cordon is not None:
            await self.cordon(cordon, owner)
        return True

    async def exchange_reservations(
        self, released_ids: Collection[str], moves: Sequence[Move]
    ) -> bool:
        return False

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        _refuse("migration", migration_id)

    async def cancel_migration(self, migration_id: str) -> None:
        pass

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        return []

    async def get_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        migrations = await self.list_migrations(migration_ids)
        return [item for item in migrations if item.move.migration_id in migration_ids]

    async def wait_for_change(self, timeout_s: float) -> Collection[str] | None:
        await asyncio.sleep(timeout_s)
        return None

    async def find_copy_ahead_obstacle(self) -> str:
        return f"it {describe_missing('copy_ahead')}"

    async def copy_ahead(self, migration_id: str, link_mib_per_s: float) -> None:
        _refuse("copy_ahead", migration_id)

    async def list_metrics(self) -> list[Metric]:
        return []

    async def collect_evidence(self, nodes: Sequence[Node]) -> list[Sample]:
        return []

    async def stop_evidence(self) -> None:
        pass


def _refuse(capability: Capability, subject: str) -> NoReturn:
    raise BlockedError(Blocker("step_failed", subject, describe_missing(capability)))
