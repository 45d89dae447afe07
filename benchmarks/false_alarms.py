"""Measures the analysis's false-alarm rate on resampled recordings of good upgrades.

    python benchmarks/false_alarms.py build/good/*.json.gz

Recordings come from good_release.py or `hitless report --recording`. A resample keeps the schedule
of a recording, permutes the nodes of each role, and draws the samples in blocks of consecutive
intervals (a stationary bootstrap). Bursts, and the correlation between nodes, thus survive.
"""

import argparse
import collections
import concurrent.futures
import functools
import gzip
import random
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hitless.orchestrator.control.analysis.analyzer import Analyzer
from hitless.orchestrator.control.analysis.sequential import FALSE_ALARM_RATE
from hitless.orchestrator.model.analysis import Interval, Recording

MEAN_BLOCK_LENGTH = 60  # In intervals.


@functools.lru_cache(maxsize=1)
def load_recording(path: Path) -> Recording:
    """Gauges become differences, so that joining two blocks adds no step."""
    content = path.read_bytes()
    recording = msgspec.json.decode(
        gzip.decompress(content) if path.suffix == ".gz" else content, type=Recording
    )
    gauges = {metric.name for metric in recording.metrics if metric.kind == "gauge"}
    levels: dict[tuple[str, str], float] = {}
    for interval in recording.intervals:
        for index, sample in enumerate(interval.samples):
            if sample.metric in gauges and sample.values:
                key, level = (sample.node, sample.metric), sample.values[0]
                interval.samples[index] = replace(sample, values=(level - levels.get(key, level),))
                levels[key] = level
    return recording


def resample_intervals(recording: Recording, generator: random.Random) -> Iterator[Interval]:
    intervals = recording.intervals
    roles = {name: state.role for item in intervals for name, state in item.nodes.items()}
    new_names: dict[str, str] = {}
    for role in sorted(set(roles.values())):
        names = [name for name in roles if roles[name] == role]
        new_names |= zip(names, generator.sample(names, len(names)), strict=True)
    gauges = {metric.name for metric in recording.metrics if metric.kind == "gauge"}
    levels: dict[tuple[str, str], float] = collections.defaultdict(float)
    index = generator.randrange(len(intervals))
    for interval in intervals:
        starts_block = generator.random() < 1 / MEAN_BLOCK_LENGTH
        index = (
            generator.randrange(len(intervals)) if starts_block else (index + 1) % len(intervals)
        )
        samples = []
        for sample in intervals[index].samples:
            values = sample.values
            if sample.metric in gauges and values:
                levels[sample.node, sample.metric] += values[0]
                values = (levels[sample.node, sample.metric],)
            samples.append(replace(sample, node=new_names[sample.node], values=values))
        yield replace(interval, samples=samples)


def find_alarm(path: Path, seed: int) -> str | None:
    recording = load_recording(path)
    analyzer = Analyzer(recording.metrics, {})
    for interval in resample_intervals(recording, random.Random(seed)):
        for item in analyzer.add_interval(interval):
            phase = interval.nodes[item.node].phase
            return f"{path.name} seed={seed} {item.node} ({phase}): {item.format_values()}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recordings", type=Path, nargs="+")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--process-count", type=int, default=4)
    options = parser.parse_args()
    paths = sorted(options.recordings[i % len(options.recordings)] for i in range(options.count))
    seeds = range(options.first_seed, options.first_seed + options.count)
    with concurrent.futures.ProcessPoolExecutor(options.process_count) as pool:
        alarms = list(filter(None, pool.map(find_alarm, paths, seeds, chunksize=10)))
    print(*alarms, f"{len(alarms)} false alarms in {options.count} upgrades", sep="\n")
    sys.exit(len(alarms) > FALSE_ALARM_RATE * options.count)


if __name__ == "__main__":
    main()
