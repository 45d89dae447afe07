"""Drops tenant traffic while the filter's table is missing, as after `nft flush ruleset`.

Only the socket that created a table with the flag `owner` can change it. Such a table drops each
forwarded packet that the filter's table has not marked. It ends with that socket, which the node
agent holds until the next network agent has started. So it outlasts a crash, and never remains
under an agent that does not restore the mark.
"""

from hitless.linux.nftables_netlink import Hook
from hitless_cloud.services.network.ruleset import Ruleset, declare_chain

_MARK = 0x40000000  # One bit of the packet's mark, set only within the forward hook.


def build_marking_rules() -> Ruleset:
    """Return the chains for the filter's table."""
    ruleset = Ruleset()
    for name, operation, priority in (
        ("guard_mark", f"| {_MARK}", 1),
        ("guard_unmark", f"& {_MARK ^ 0xFFFFFFFF}", 3),
    ):
        rule = f"meta mark set meta mark {operation}"
        ruleset.add_chain(name, rule, hook=Hook("forward", priority, "accept"))
    return ruleset


def build_guard_commands(prefix: str, base: Ruleset) -> list[str]:
    """Create the table of the agent whose generation has `prefix`, with `base`'s isolation."""
    # hitless 0.1.0 lists the family inet as JSON, which libnftables 1.0.6 fails on with this flag.
    table, isolation = f"ip hitless_{prefix}guard", base.chains["isolation"]
    return [
        f"add table {table} {{ flags owner; }}",
        declare_chain(table, "unfiltered", Hook("forward", 2, "accept")),
        f"add rule {table} unfiltered meta mark & {_MARK} == 0 drop",
        declare_chain(table, "isolation", isolation.hook),
        *(f"add rule {table} isolation {rule}" for rule in isolation.rules),
    ]
