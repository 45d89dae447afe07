"""What `nights.toml` and `morrow-nights.toml` must leave in their journals."""

from msgspec.structs import replace

from hitless.orchestrator.model import records
from hitless.orchestrator.model.report import build_reports


def assert_unattended_campaign(journal, dead_hosts, pinned_host):
    assert [type(entry.record) for entry in journal if entry.actor] == [records.OperationStarted]
    assert sum(isinstance(entry.record, records.WindowOpened) for entry in journal) == 3
    assert len({entry.epoch for entry in journal}) == 2
    (lost_host,) = {e.record.node for e in journal if isinstance(e.record, records.SlotReleased)}
    # A lab's history lacks the entries before its observation, which concern no operation.
    entries = [replace(entry, sequence=index) for index, entry in enumerate(journal, 1)]
    outstanding = build_reports(entries)[-1][-1].outstanding
    assert {item.subject: item.kind for item in outstanding if item.kind != "step"} == {
        **dict.fromkeys([*dead_hosts, lost_host], "lost"),
        pinned_host: "reboot",
    }
