"""Checks the operator's selectors and budgets against the live fleet."""

from collections.abc import Mapping

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Budget, Policy
from hitless.orchestrator.model.selectors import (
    GROUP_KEY,
    Labels,
    build_labels,
    check_selector,
    parse_selector,
)
from hitless.orchestrator.planning.budgets import build_budget_index
from hitless.orchestrator.planning.dry_run.admission import FleetFacts
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.placement.model import Host
from hitless.protocol.manifest import Manifest


async def list_labels(
    environment: Environment, hosts: Mapping[str, Host]
) -> dict[str, dict[str, str]]:
    nodes = await call_with_retry(environment.driver.list_nodes)
    return build_labels(nodes, hosts, environment.recorder.state.labels)


async def list_unavailable_nodes(environment: Environment) -> frozenset[str]:
    """Return the dead and the deferred ones."""
    members = await call_with_retry(lambda: environment.driver.list_members(unreachable_only=True))
    return frozenset(item.node for item in members) | environment.recorder.state.deferred_hosts


async def collect_fleet_facts(
    environment: Environment, plan: Plan, hosts: Mapping[str, Host]
) -> FleetFacts:
    """Return what the forecast of `plan` needs."""
    policy, operation = plan.policy, environment.recorder.state.get_unfinished_operation()
    is_current = operation and operation.plan.target_release == plan.target_release
    is_labeled = policy.hosts or policy.stages or policy.budgets
    return FleetFacts(
        await list_labels(environment, hosts) if is_labeled else {},
        await list_unavailable_nodes(environment) if policy.budgets else frozenset(),
        frozenset(operation.rolled_back_hosts if operation and is_current else ()),
    )


def select_host_labels(labels: Mapping[str, Labels], manifest: Manifest) -> dict[str, Labels]:
    roles = {role.name for role in manifest.roles if role.runs_guests}
    return {node: item for node, item in labels.items() if item["role"] in roles}


async def check_selection(environment: Environment, release: str, policy: Policy) -> None:
    """Raises RefusedError. What the unfinished operation has already is not checked again."""
    operation = environment.recorder.state.get_unfinished_operation()
    current = operation.policy if operation else Policy()
    budgets = [item for item in policy.budgets or () if item not in (current.budgets or ())]
    stages = [text for text in policy.stages or () if text not in (current.stages or ())]
    selection = policy.hosts if policy.hosts != current.hosts else ""
    if not (budgets or stages or selection):
        return
    environment = environment.select_for_release(release)
    hosts = await list_hosts(environment)
    labels = await list_labels(environment, hosts)
    host_labels = select_host_labels(labels, environment.get_bundle(release).manifest)
    try:
        policy.check_selectors()
        for text in (selection, *stages):
            if text:
                check_selector(text, host_labels, "host")
        for budget in budgets:
            _check_budget(budget, labels, host_labels, hosts)
    except ValueError as error:
        raise RefusedError(str(error)) from None
    selector = parse_selector(policy.hosts or "")
    for host in policy.canary_hosts if selection else ():
        if host in host_labels and not selector.matches(host_labels[host]):
            raise RefusedError(f"the canary {host} does not match the selector {policy.hosts!r}")


def _check_budget(
    budget: Budget,
    labels: Mapping[str, Labels],
    host_labels: Mapping[str, Labels],
    hosts: Mapping[str, Host],
) -> None:
    selector = parse_selector(budget.selector)
    if not budget.has_guests:
        has_role = "role" in selector.keys
        check_selector(budget.selector, *(labels, "node") if has_role else (host_labels, "host"))
    elif selector.keys != {GROUP_KEY}:
        raise ValueError(f"selector {budget.selector!r} combines {GROUP_KEY} with another label")
    elif any(term.values != ("*",) for term in selector.terms):
        group_ids = {guest.group_id for host in hosts.values() for guest in host.guests}
        groups = {key: {GROUP_KEY: key} for key in group_ids}  # "" stands for the ungrouped guests.
        check_selector(budget.selector, groups, "guest")


async def require_budgets(environment: Environment, node: str) -> None:
    """Raises BlockedError if a job on `node` would exceed a budget of the unfinished operation."""
    state = environment.recorder.state
    operation = state.get_unfinished_operation()
    if not (operation and operation.policy.budgets):
        return
    hosts = await list_hosts(environment)
    labels = await list_labels(environment, hosts)
    manifest = environment.get_bundle(operation.newer_release).manifest
    host_labels = select_host_labels(labels, manifest)
    index = build_budget_index(operation.policy.budgets, labels, host_labels, hosts)
    unavailable = await list_unavailable_nodes(environment) | state.maintenances.keys()
    if group := index.find_blocking_group(node, unavailable):
        raise BlockedError(group.build_wait(unavailable).build_blocker(node))
