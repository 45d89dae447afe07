"""Selects control nodes by their role in the database, as PostgreSQL reports it."""

from hitless.database.client import Database
from hitless_cloud.compat.member import retry_until_answered
from hitless_lab.database_processes import is_cloning_database
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.scenario_faults import DatabaseRole, Fault

_ROLE_SLICES = {
    "primary": slice(0, 1),
    "first_standby": slice(1, 2),
    "second_standby": slice(2, 3),
    "standbys": slice(1, None),
}


class DatabaseRoles:
    def __init__(self, description: LabDescription, database: Database) -> None:
        self._nodes = description.get_nodes("control")
        self._database = database
        self._nodes_by_fault: dict[str, list[LabNode]] = {}  # The primary first.

    async def find_primary(self) -> LabNode:
        """Wait until a server can commit."""
        sql = "SELECT host(inet_server_addr())"
        (row,) = await retry_until_answered(lambda: self._database.fetch(sql))
        return next(node for node in self._nodes if node.addresses["management"] == row[0])

    async def find_nodes(self, fault: Fault, role: DatabaseRole) -> list[LabNode]:
        """A fault that another one triggers keeps its roles, so a sequence can name a node twice.

        The standbys are in the order of their names.
        """
        if role == "clone_source":
            return [await self.find_primary()] if any(map(is_cloning_database, self._nodes)) else []
        nodes = self._nodes_by_fault.get(fault.when.fault or "")
        if nodes is None:
            primary = await self.find_primary()
            nodes = sorted(self._nodes, key=lambda node: node != primary)
        self._nodes_by_fault[fault.id] = nodes
        return nodes[_ROLE_SLICES[role]]

    def get_primary(self, fault: Fault) -> LabNode:
        """Return the primary of the roles that `find_nodes` last used for `fault`."""
        return self._nodes_by_fault[fault.id][0]
