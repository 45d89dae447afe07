"""The status's expected finish."""

from hitless.orchestrator.model.status import Status
from hitless.server.leadership.forecasts import Forecaster


async def test_cached_estimate_never_lies_in_the_past():
    forecaster = Forecaster(None, None)

    async def estimate_finish(status):
        forecaster._expected_finish = status.time + 2

    forecaster._estimate_finish = estimate_finish
    for time, soak_end, earliest in ((100, None, 101), (110, None, 110), (111, 200, 200)):
        status = await forecaster.add_to_status(Status("running", 1, 1, time, soak_end=soak_end))
        assert status.expected_finish > earliest
