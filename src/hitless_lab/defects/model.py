"""A defect, and the catalogue of them."""

import functools
import math
import random
from pathlib import Path
from typing import Literal

from hitless.protocol.configuration import Name, Strict, load_toml
from hitless_lab.scenario_values import NonNegative, Ratio

_ROLES_BY_COMPONENT = {
    **dict.fromkeys(("api", "scheduler", "conductor"), ("control",)),
    **dict.fromkeys(("compute_agent", "storage_agent", "hypervisor"), ("host",)),
    "network_agent": ("network", "host"),
    "schema": ("control", "network", "host"),
}


class Defect(Strict, frozen=True, omit_defaults=True):
    component: str  # One of the seven, or "schema".
    # Python that runs at the component's start, with the names of `runtime.py` in scope. For the
    # schema, SQL that ends the expansion.
    source: str
    undo_sql: str = ""  # Begins the undo of the expansion.
    role: Literal["network", "host"] | None = None  # Of the nodes whose network agent it affects.
    hardware_class: Name | None = None  # Of the hosts that it affects.
    delay_s: NonNegative = 0  # From the switch until it is active.
    host_ratio: Ratio = 1  # The share of the hosts that it affects, drawn with the scenario's seed.
    simulated_loss_ratio: Ratio = 0  # Stands for `source` in the simulator: a host's packet loss.
    needs_activation: bool = False
    harms: tuple[
        str, ...
    ] = ()  # The promises that even a canary breaks, which the checker excuses.

    def __post_init__(self) -> None:
        if self.component not in _ROLES_BY_COMPONENT:
            raise ValueError(f"component={self.component!r} is not among {[*_ROLES_BY_COMPONENT]}")
        if self.role not in (None, *_ROLES_BY_COMPONENT[self.component]):
            raise ValueError(f"role={self.role!r} does not run component={self.component!r}")
        if self.host_ratio < 1 and (self.role or _ROLES_BY_COMPONENT[self.component][0]) != "host":
            raise ValueError(f"host_ratio={self.host_ratio} needs a defect of the hosts alone")
        if self.component != "schema":
            try:
                compile(self.source, "source", "exec")
            except SyntaxError as error:
                raise ValueError(f"source is not valid Python: {error}") from None

    def select_hosts(self, host_count: int, seed: int) -> frozenset[str]:
        indexes = random.Random(f"defect {seed}").sample(
            range(host_count), math.ceil(self.host_ratio * host_count)
        )
        return frozenset(f"host-{index}" for index in indexes)

    def affects_node(self, role: str, hardware_class: str) -> bool:
        return (
            role in _ROLES_BY_COMPONENT[self.component]
            and self.role in (None, role)
            and self.hardware_class in (None, hardware_class)
        )


@functools.cache
def load_catalogue() -> dict[str, Defect]:
    return load_toml(Path(__file__).with_name("catalogue.toml"), dict[str, Defect])


def resolve_defect(defect: str | Defect | None) -> Defect | None:
    if not isinstance(defect, str):
        return defect
    if defect not in load_catalogue():
        raise ValueError(f"defect={defect!r} is not among {[*load_catalogue()]}")
    return load_catalogue()[defect]
