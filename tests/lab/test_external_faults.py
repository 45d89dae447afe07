"""A scenario's faults on nodes, in a lab on several machines."""

import pytest

from hitless_lab.description import LabError
from hitless_lab.faults.external import DeclaredFault, ExternalFaults, check_declarable
from hitless_lab.scenario_faults import Fault, Target, Trigger

TRIGGER = Trigger("upgrade_started")
STOP = Fault("stop", TRIGGER, "sigstop", Target("compute_agent"))
POWER_LOSS = Fault("lose_primary", TRIGGER, "power_loss", Target("database"))
ROLLBACK = Fault("roll_back", TRIGGER, "request_rollback")


def test_declaration_stands_for_one_fault_of_the_scenario():
    faults = ExternalFaults([POWER_LOSS, ROLLBACK, STOP])
    declared = DeclaredFault("sigstop", ("host-3",), 7)
    first, second = faults.match_declaration(declared), faults.match_declaration(declared)
    assert (first.id, first.target, first.duration_s) == ("stop", STOP.target, 7)
    assert (second.id, second.target) == ("declared-1", None)
    assert faults.pending == [POWER_LOSS]
    assert faults.match_declaration(DeclaredFault("power_loss", ("control-0",), 1)).target is None
    assert faults.pending == []


def test_fault_that_needs_only_a_supervisor_is_injected():
    slow_rack = Fault("slow", TRIGGER, "slow_host", Target(rack=1), speed_ratio=0.5)
    power_loss = Fault("off", TRIGGER, "power_loss", Target(host=1), declared=False)
    by_process = Fault("old", TRIGGER, "fail_reboot", Target(release="old"))
    assert ExternalFaults([slow_rack, power_loss, by_process]).pending == [by_process]


def test_fault_that_cannot_be_declared_is_refused():
    check_declarable([STOP, POWER_LOSS, ROLLBACK])
    empty_disk = Fault("empty_disk", TRIGGER, "power_loss", disk="empty")
    with pytest.raises(LabError, match=r"\['fill', 'empty_disk'\]"):
        check_declarable([STOP, Fault("fill", TRIGGER, "fill_disk"), empty_disk])
