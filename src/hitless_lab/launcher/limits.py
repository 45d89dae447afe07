"""Refuses a scenario that the built-in cloud would refuse only after the lab has booted."""

import collections
from collections.abc import Iterator

from hitless.rpc.peer import MAX_REPLY_BYTES
from hitless_cloud.services.api.access import REQUESTS_PER_S
from hitless_lab.guests import SPARE_CONNECTION_COUNT
from hitless_lab.layout import Layout
from hitless_lab.scenario import Scenario, ScenarioError

_CONNECTION_BYTES = 4300  # In the RAM of the lab's guest, rounded up.
_RULE_BYTES = 80  # In a host's desired state, at most.


def check_limits(scenario: Scenario, layout: Layout) -> None:
    if problems := list(dict.fromkeys(_find_problems(scenario, layout))):
        raise ScenarioError("the scenario exceeds a limit:\n  " + "\n  ".join(problems[:20]))


def _find_problems(scenario: Scenario, layout: Layout) -> Iterator[str]:
    api, api_count = scenario.api, scenario.fleet.control_node_count
    max_rate = REQUESTS_PER_S * api.tenant_count * api_count
    rate = max([api.requests_per_s, *(fault.requests_per_s or 0 for fault in scenario.faults)])
    if rate > max_rate:
        yield (
            f"requests_per_s={rate:g} exceeds the rate limit of {max_rate:g} for"
            f" tenant_count={api.tenant_count} and control_node_count={api_count}"
        )
    sizes = [(guest.memory_mib, guest.connection_count) for guest in layout.guests]
    created_sizes = [fault.guests.memory_mib for fault in scenario.faults if fault.guests]
    if scenario.churn.creates_per_minute:
        created_sizes += scenario.get_created_sizes_mib()
    sizes += [(memory_mib, scenario.guests.connection_count) for memory_mib in created_sizes]
    for memory_mib, connection_count in sizes:
        if (connection_count + SPARE_CONNECTION_COUNT) * _CONNECTION_BYTES >= memory_mib << 20:
            yield f"{connection_count=} does not fit a guest with {memory_mib=}"
    rule_counts = collections.Counter[str]()
    for guest in layout.guests:
        rule_counts[guest.host] += guest.flow_rule_count
    for host, rule_count in rule_counts.items():
        if rule_count > (max_count := MAX_REPLY_BYTES // _RULE_BYTES):
            yield f"flow_rules_per_guest gives {host} {rule_count} rules, over {max_count}"
