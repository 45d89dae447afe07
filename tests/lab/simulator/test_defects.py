"""Defects that begin late, or on few hosts."""

from pathlib import Path

import pytest

import hitless_lab.defects
from hitless.protocol.configuration import load_toml
from hitless_lab.defects.model import Defect

LATE_DEFECTS = load_toml(
    Path(hitless_lab.defects.__file__).with_name("late.toml"), dict[str, Defect]
)


def test_hosts_follow_the_ratio_and_the_seed():
    defect = LATE_DEFECTS["drops_everything_on_5_percent_of_hosts"]
    assert [len(defect.select_hosts(count, 1)) for count in (5, 20, 400)] == [1, 1, 20]
    assert defect.select_hosts(400, 1) == defect.select_hosts(400, 1) != defect.select_hosts(400, 2)


def test_host_ratio_is_refused_for_a_control_service():
    with pytest.raises(ValueError, match=r"host_ratio=0\.5 needs a defect of the hosts"):
        Defect("api", "pass", host_ratio=0.5)
