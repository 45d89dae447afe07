import pytest

from hitless.rpc.backoff import Backoff


@pytest.mark.parametrize(
    ("options", "expected_bounds_s"),
    [
        ({}, [1, 2, 4, 8, 10, 10]),
        ({"factor": 3}, [1, 3, 9, 10]),
        ({"is_first_immediate": True}, [0, 1, 2, 4]),
    ],
)
def test_delays_are_spread_below_growing_bounds(options, expected_bounds_s):
    backoff, last_delays_s = Backoff(1, 10, **options), set()
    for _ in range(100):
        for bound_s in expected_bounds_s:
            delay_s = backoff.take_delay_s()
            assert bound_s / 2 <= delay_s <= bound_s
        assert backoff.retry_count == len(expected_bounds_s)
        last_delays_s.add(delay_s)
        backoff.reset()
    assert len(last_delays_s) > 1
