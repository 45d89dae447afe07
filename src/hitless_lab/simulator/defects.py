"""A release whose hosts lose packets, and how far it comes."""

import math

from hitless_lab.defects.model import Defect
from hitless_lab.scenario import Scenario
from hitless_lab.simulator.loop import get_time


class SimulatedDefect:
    def __init__(self, defect: Defect, scenario: Scenario) -> None:
        self._defect, self._release = defect, str(scenario.upgrade.releases[1])
        self._hosts = defect.select_hosts(scenario.fleet.host_count, scenario.seed)
        self._onset_times: dict[str, float] = {}  # Of the affected hosts that run the release.
        self._first_onset_time = self._pause_time = math.inf
        self._reached_hosts: set[str] = set()
        self._harmed_hosts: set[str] = set()  # Those that have left the release after their onset.

    def observe_release(self, node: str, release: str) -> None:
        if self.get_loss_ratio(node):
            self._harmed_hosts.add(node)
            self._first_onset_time = min(self._first_onset_time, self._onset_times[node])
        self._onset_times.pop(node, None)
        if release == self._release and node in self._hosts:
            self._onset_times[node] = get_time() + self._defect.delay_s
            self._reached_hosts.add(node)

    def observe_pause(self) -> None:
        self._pause_time = min(self._pause_time, get_time())

    def get_loss_ratio(self, node: str) -> float:
        return self._defect.simulated_loss_ratio * (
            self._onset_times.get(node, math.inf) <= get_time()
        )

    def summarize_figures(self) -> dict[str, float]:
        """A host that keeps the release counts as harmed, whenever its onset is."""
        figures = {
            "defect_reached_host": float(len(self._reached_hosts)),
            "defect_harmed_host_count": float(len(self._harmed_hosts.union(self._onset_times))),
        }
        if self._pause_time < math.inf:
            onset_time = min([self._first_onset_time, *self._onset_times.values()])
            figures["defect_detection_s"] = round(max(self._pause_time - onset_time, 0), 1)
        return figures
