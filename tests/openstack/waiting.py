"""Waits and threads."""

import concurrent.futures
import contextlib
import threading
import time

MAX_LOAD_DURATION_S = 3600


def wait_until(condition, timeout_s=300, description=None):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{description or condition}: {timeout_s} s timeout"
        time.sleep(0.2)
    return result


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        return list(executor.map(function, items))


def run_concurrently(*functions):
    map_concurrently(lambda function: function(), functions)


class Workers:
    """A context in which each function runs in a thread. `failures` collects their exceptions."""

    def __init__(self, name, *functions):
        self.failures = []
        self.stopping = threading.Event()
        self._name = name
        self._threads = [threading.Thread(target=self._run, args=[item]) for item in functions]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self.stopping.set()
        for thread in self._threads:
            thread.join()

    def iterate(self, interval_s):
        deadline = time.monotonic() + MAX_LOAD_DURATION_S
        for index in range(int(MAX_LOAD_DURATION_S / interval_s) + 1):
            assert time.monotonic() < deadline, f"the load exceeded {MAX_LOAD_DURATION_S} s"
            yield index
            if self.stopping.wait(interval_s):
                return

    @contextlib.contextmanager
    def record_failure(self, operation):
        try:
            yield
        except Exception as error:
            self.failures.append(f"{time.strftime('%T')} {self._name}: {operation}: {error!r}")
            print(self.failures[-1], flush=True)

    def _run(self, function):
        with self.record_failure(function.__name__):
            function()
