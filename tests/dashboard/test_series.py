"""The bounded series behind the charts lose no error, gap or peak."""

import random

import pytest

from hitless.server.monitoring.api_series import MAX_SAMPLE_COUNT, ApiSample, add_probe
from hitless.server.monitoring.history import MAX_PAUSE_COUNT, Pause, add_pause


def create_probe(time, latency_ms, epoch=1):
    return ApiSample(time + 0.01, latency_ms, int(latency_ms is None), time, 1, 0, epoch)


def test_merged_probes_keep_an_old_outage_a_gap_and_the_peak():
    series = {}
    for index in range(3 * MAX_SAMPLE_COUNT):
        latency_ms = None if 100 <= index < 122 else 900 if index == 50 else 5
        is_second_term = index >= 200
        time = index / 2 + 0.7 * is_second_term
        add_probe(series, create_probe(time, latency_ms, 1 + is_second_term))
    samples = list(series.values())
    failed = [sample for sample in samples if sample.error_count]
    assert len(samples) == MAX_SAMPLE_COUNT
    assert sum(sample.probe_count for sample in samples) == 3 * MAX_SAMPLE_COUNT
    assert sum(sample.error_count for sample in failed) == 22
    assert (failed[0].start_time, failed[-1].time) == pytest.approx((50, 60.51))
    assert [sample.gap_s for sample in samples if sample.gap_s] == [1.19]
    assert max(sample.latency_ms or 0 for sample in samples) == 900
    assert {sample.probe_count for sample in samples[-100:]} == {1}


def test_clock_that_steps_back_causes_no_gap_and_loses_no_probe():
    series = {}
    for time, epoch in ((100, 1), (40, 2), (40.5, 2), (50, 2)):
        add_probe(series, create_probe(time, 5, epoch))
    assert [sample.gap_s for sample in series.values()] == [0, 0, 0, 9.49, 0]


@pytest.mark.parametrize("interval_s", [0, 0.3])
def test_thinned_pauses_keep_their_count_and_the_longest(interval_s):
    generator, pauses = random.Random(1), []
    added = [Pause(index * interval_s, generator.random(), f"h{index}") for index in range(20_000)]
    for pause in added:
        add_pause(pauses, pause)
    assert len(pauses) <= MAX_PAUSE_COUNT
    assert sum(pause.pause_count for pause in pauses) == len(added)
    assert max(p[1:3] for p in pauses) == max(p[1:3] for p in added)
