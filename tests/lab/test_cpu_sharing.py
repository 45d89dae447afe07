"""When a lab or a timed test starts, with and without a shortage of CPU time."""

import fcntl
import os

import pytest

from hitless_lab.report import CpuUsage
from tests.support import cpu_sharing


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(cpu_sharing, "PROBE_DURATION_S", 1000)
    monkeypatch.setattr(cpu_sharing, "SERIAL_DURATION_S", 3000)
    return tmp_path / "cpu-shortage"


def record_shortage(path, age_s=0):
    with path.open("a") as file:
        print("sample", file=file)
    os.utime(path, (modified_at := path.stat().st_mtime - age_s, modified_at))


def can_start_another_test(path):
    with path.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


@pytest.mark.parametrize(
    ("busy_count", "stolen_count", "expected"), [(6.5, 7, True), (29, 2.5, False), (2, 0.5, False)]
)
def test_shortage_is_relative_to_the_demand(busy_count, stolen_count, expected):
    assert cpu_sharing.is_shortage(CpuUsage(busy_count, 0, stolen_count)) == expected


@pytest.mark.parametrize(
    ("age_s", "duration_s", "is_serial"),
    [(None, 1000, False), (2000, 1000, True), (4000, 1000, False), (0, 0, False)],
)
def test_only_a_recent_shortage_excludes_other_tests(path, age_s, duration_s, is_serial):
    admission = cpu_sharing.Admission(path, duration_s)
    if age_s is not None:
        record_shortage(path, age_s)
    admission.acquire_lock()
    assert can_start_another_test(path) != is_serial
    admission.release_lock()
    assert can_start_another_test(path)


@pytest.mark.parametrize("sample_count", [3, 1000])
def test_wait_ends_with_the_shortage_or_at_its_limit(path, monkeypatch, sample_count):
    def probe_cpus():
        is_last = len(cpu_sharing.list_shortages(path)) + 1 == sample_count
        record_shortage(path, 2000 * is_last)

    monkeypatch.setattr(cpu_sharing, "probe_cpus", probe_cpus)
    admission = cpu_sharing.Admission(path, 1000)
    record_shortage(path)
    admission.acquire_lock()
    expected_count = min(sample_count, cpu_sharing.MAX_WAIT_SAMPLE_COUNT)
    assert len(cpu_sharing.list_shortages(path)) == expected_count
