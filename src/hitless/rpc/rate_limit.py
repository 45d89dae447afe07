"""Request rate limits."""

import time


class RateLimiter:
    """Admits `requests_per_s` for each key, with a burst of one second's worth."""

    def __init__(self, requests_per_s: float) -> None:
        self.requests_per_s = requests_per_s
        self._refill_times: dict[str, float] = {}

    def admit(self, key: str) -> bool:
        now = time.monotonic()
        refill_time = max(self._refill_times.get(key, now), now) + 1 / self.requests_per_s
        if refill_time > now + 1:
            return False
        self._refill_times[key] = refill_time
        return True
