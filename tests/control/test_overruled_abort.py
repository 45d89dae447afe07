"""A source loses power after it has sent its decision, and reports an abort after its reboot."""

import pytest

from hitless_cloud.services.messages import MigrationReport
from hitless_cloud.services.store.migration_state import MigrationRow


@pytest.mark.parametrize("source_finishes_first", [True, False])
def test_migration_ends_on_the_destination_with_each_report_sent_once(source_finishes_first):
    migration = MigrationRow("migration", "guest", "source", "destination", "copying")
    reports = [("destination", "switched"), ("source", "finished")]
    for host, status in [("source", "aborted"), *reports[:: -1 if source_finishes_first else 1]]:
        migration.apply_report(host, MigrationReport("migration", status))
    assert (migration.phase, migration.reason) == ("switched", "")
    migration.phase = "completed"
    migration.apply_report("destination", MigrationReport("migration", "finished"))
    assert migration.finished


def test_text_of_a_report_sets_no_note():
    row = MigrationRow("move", "guest", "source", "destination", "copying")
    detail = "failed; the destination was declared powered off"

    row.apply_report("destination", MigrationReport("move", "aborted", detail=detail))

    assert (row.phase, row.may_have_switched) == ("aborting", True)
