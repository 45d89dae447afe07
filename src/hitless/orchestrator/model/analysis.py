"""The input and the output of the analysis."""

from typing import Literal

import msgspec

from hitless.orchestrator.driver import Metric, Sample

# "unchanged": a reference for the other nodes of its role.
# "canary", "changed": it runs the new release, before and after the soak of its hardware class.
# "shared": a change of all nodes soaks, such as activation, so there is no reference.
# "unreachable": a fault explains failed probes, so only events count.
Phase = Literal["unchanged", "canary", "changed", "shared", "unreachable"]


class NodeState(msgspec.Struct, frozen=True, array_like=True):
    role: str
    phase: Phase
    change_id: str = ""  # The node's tests restart when it differs from the previous interval's.


class Interval(msgspec.Struct, frozen=True):
    monotonic_s: float
    nodes: dict[str, NodeState]  # The samples of other nodes are ignored.
    samples: list[Sample]


class Recording(msgspec.Struct, frozen=True):
    """The latest input of one leader's analysis."""

    metrics: list[Metric]
    intervals: list[Interval]
    format_version: Literal[1] = 1


class Comparison(msgspec.Struct, frozen=True, omit_defaults=True):
    """The state of the test of one metric on one node."""

    node: str
    metric: str
    value: float  # Of the latest samples: a ratio, a latency, growth per second or an event count.
    reference: float | None = None  # The same on the unchanged nodes of the role.
    past: float | None = None  # The same on this node before the change.
    unit: str = ""
    block_count: int = 0
    worse_count: int = 0  # Blocks that exceeded `reference` and `past` by the minimum effect.
    score: float = 0  # From 0, no evidence of harm, to 1, harm.

    @property
    def is_harmful(self) -> bool:
        return self.score >= 1

    def format_values(self) -> str:
        def format_value(value: float) -> str:
            return f"{value:.2%}" if self.unit == "ratio" else f"{value:.4g} {self.unit}".strip()

        text = f"{self.metric} is {format_value(self.value)}"
        if self.reference is not None:
            text += f", {format_value(self.reference)} on unchanged nodes"
        if self.past is not None:
            text += f", {format_value(self.past)} before the change"
        if self.block_count:
            text += f"; worse in {self.worse_count} of {self.block_count} intervals"
        return text
