"""Splits each host's maintenance at its journal entries, and at its node agent's log lines."""

import collections
import datetime
import re
from pathlib import Path

from hitless.orchestrator.model import records

_SERVING_LINE = re.compile(r"^(\S+ \S+) .* (\w+) of release .* is serving$", re.MULTILINE)


def read_serving_times(node):
    """Return each Unix time at which a component began to serve, with its name."""
    content = Path(node.log_directory, "node_agent.log").read_text(errors="replace")
    return [
        (datetime.datetime.fromisoformat(time_text).timestamp(), component)
        for time_text, component in _SERVING_LINE.findall(content)
    ]


def split_maintenances(description, entries):
    """Return the durations of each part. A component's lasts from the request until it serves."""
    durations_s, times, ended_at = collections.defaultdict(list), {}, None
    for entry in entries:
        match entry.record:
            case records.MaintenanceStarted(node, "host"):
                times[node] = {"start": entry.time}
                durations_s["gap"].append(entry.time - (ended_at or entry.time))
            case records.PhaseStarted(node, phase) if node in times:
                times[node].setdefault(phase, entry.time)
            case records.MaintenanceEnded(node) if node in times:
                ended_at, starts = entry.time, times.pop(node)
                durations_s["maintenance"].append(ended_at - starts["start"])
                if {"switching", "gate"} <= starts.keys():
                    requested_at, switched_at = starts["switching"], starts["gate"]
                    durations_s["cordon"].append(requested_at - starts["start"])
                    durations_s["switch"].append(switched_at - requested_at)
                    durations_s["gate"].append(ended_at - switched_at)
                    for serving_at, component in read_serving_times(description.get_node(node)):
                        if requested_at <= serving_at <= switched_at:
                            durations_s[component].append(serving_at - requested_at)
    return durations_s
