"""Lists the seconds of a lab's run in which pings or API requests were slow.

    python -m benchmarks.stalls LAB_DIRECTORY [--limit-ms 100]

It tells a stall of one host from one of the whole machine, which also delays the API. Times count
from the start of the load, as in the report. A migrated guest counts for its last host.
"""

import argparse
import collections

from hitless_lab.checker.history import UNANSWERED, load_history


def find_slow_hosts(history, limit_s):
    """Return the longest round trip of each slow host, for each second."""
    hosts = {process.guest_id: process.node for process in history.processes}
    seconds = collections.defaultdict(dict)
    for evidence in history.evidence:
        host = hosts.get(evidence.guest_id, "unknown")
        for sent_at, delay_s in zip(*evidence.get_pings(), strict=True):
            delay_s = float("inf") if delay_s == UNANSWERED else delay_s
            if delay_s > limit_s:
                delays_s = seconds[int(sent_at - history.run.started)]
                delays_s[host] = max(delays_s.get(host, 0), delay_s)
    return seconds


def find_slow_requests(history, limit_s):
    seconds = collections.defaultdict(list)
    for call in history.calls:
        if (delay_s := call.finished - call.scheduled) > limit_s:
            seconds[int(call.scheduled - history.run.started)].append(delay_s)
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory")
    parser.add_argument("--limit-ms", type=float, default=100)
    arguments = parser.parse_args()
    history, limit_s = load_history(arguments.directory), arguments.limit_ms / 1000
    hosts, requests = find_slow_hosts(history, limit_s), find_slow_requests(history, limit_s)
    print(f"The load started at {history.run.started:.2f}.")
    for second in sorted(hosts.keys() | requests.keys()):
        parts = []
        if delays_s := hosts.get(second):
            host = max(delays_s, key=delays_s.get)
            parts.append(f"{len(delays_s)} hosts, {host} {delays_s[host] * 1000:.0f} ms")
        if delays_s := requests.get(second):
            parts.append(f"{len(delays_s)} requests, {max(delays_s) * 1000:.0f} ms")
        print(f"{second} s: {'; '.join(parts)}")


if __name__ == "__main__":
    main()
