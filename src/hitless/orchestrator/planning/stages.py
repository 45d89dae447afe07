"""Assigns the hosts that a policy selects to its stages."""

from collections.abc import Mapping
from typing import NamedTuple

from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.selectors import Labels, parse_selector


class Stage(NamedTuple):
    name: str  # Its selector.
    hosts: list[str]


def build_stages(policy: Policy, host_labels: Mapping[str, Labels]) -> list[Stage]:
    """A host is in the first stage that matches it, or else in a last one, or is not selected.

    The operator's canaries are in the first stage, since nothing starts before them.
    """
    selector = parse_selector(policy.hosts or "")
    remaining = {host: labels for host, labels in host_labels.items() if selector.matches(labels)}
    canaries = [host for host in policy.canary_hosts if remaining.pop(host, None)]
    stages = []
    for text in policy.stages or ():
        for name, hosts in parse_selector(text).split_nodes(remaining).items():
            stages.append(Stage(name, hosts))
            for host in hosts:
                del remaining[host]
    if remaining or not stages:
        stages.append(Stage("all other hosts" if stages else "all selected hosts", [*remaining]))
    stages[0].hosts.extend(canaries)
    return stages
