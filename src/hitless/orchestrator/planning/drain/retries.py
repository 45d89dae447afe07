"""Sets a host aside after one guest's migrations have failed, while the other drains go on."""

from hitless.orchestrator.driver import Blocker

FIRST_RETRY_DELAY_S = 30.0  # It doubles with each further attempt.
MAX_ATTEMPT_COUNT = 4  # Drains of one host.
# This many hosts, with no completed drain between them, suggest a cause that is not local.
_MAX_CONSECUTIVE_HOST_COUNT = 3


class DrainRetries:
    def __init__(self) -> None:
        self._has_completed_drain = False
        self._consecutive_hosts: set[str] = set()
        self._attempt_counts: dict[str, int] = {}
        self._retry_times: dict[str, float] = {}
        self._exhausted: dict[str, Blocker] = {}

    def add_failure(self, blocker: Blocker, now: float) -> bool:
        """Return whether the failure is local to its host. That of the first drains never is."""
        host = blocker.subject
        if host not in self._attempt_counts:
            self._consecutive_hosts.add(host)
        is_correlated = len(self._consecutive_hosts) >= _MAX_CONSECUTIVE_HOST_COUNT
        if is_correlated or not self._has_completed_drain:
            return False
        count = self._attempt_counts[host] = self._attempt_counts.get(host, 0) + 1
        self._retry_times[host] = now + FIRST_RETRY_DELAY_S * 2 ** (count - 1)
        if count >= MAX_ATTEMPT_COUNT:
            self._exhausted[host] = blocker
        return True

    def add_completion(self, host: str) -> None:
        self._has_completed_drain = True
        self._consecutive_hosts.clear()
        self._attempt_counts.pop(host, None)

    def forget_failures(self) -> None:
        self._consecutive_hosts.clear()
        self._attempt_counts.clear()
        self._retry_times.clear()
        self._exhausted.clear()

    def list_waiting_hosts(self, now: float) -> set[str]:
        """Return the hosts whose next attempt is not due yet."""
        waiting = {host for host, retry_time in self._retry_times.items() if now < retry_time}
        return waiting - self._exhausted.keys()

    def get_exhausted_hosts(self) -> dict[str, Blocker]:
        return self._exhausted
