"""A release that replaces columns which the driver uses, under servers that do not know it."""

import json

import pytest

from hitless.protocol.bundle import pack_bundle
from tests.lab.test_release_commands import APPLY_OPTIONS, Lab
from tests.support.lab import run_lab_command, write_scenario
from tests.support.renamed_columns import RENAMES, collect_renaming_release

HOST = "host-1"


@pytest.fixture
def lab(tmp_path):
    options = ("--directory", tmp_path / "lab")
    run_lab_command("up", write_scenario(tmp_path, "smoke", upgrade={"releases": [3, 4]}), *options)
    yield Lab(tmp_path / "lab")
    run_lab_command("down", *options)


def list_guests(lab):
    output = run_lab_command("inventory", "--json", "--directory", lab.directory).stdout
    return json.loads(output)["guests"]


def assert_columns_are_absent(lab, index):
    for table, names in RENAMES.items():
        lab.run_sql(f"BEGIN; ALTER TABLE {table} ADD {names[index]} text; ROLLBACK")


@pytest.mark.lab
def test_server_upgrades_rolls_back_finalizes_and_drains(lab):
    guests = list_guests(lab)
    assert HOST in {guest["host"] for guest in guests}
    lab.install_bundle("4", pack_bundle(collect_renaming_release(), lab.key))

    lab.run_command("hitless", "apply", "--to", "4", *APPLY_OPTIONS)
    lab.run_command("hitless", "rollback", *APPLY_OPTIONS)
    assert_columns_are_absent(lab, 1)
    lab.run_command("hitless", "apply", "--to", "4", "--finalize", *APPLY_OPTIONS)
    assert lab.get_status()["version"] == {"cap": "4", "floor": "4", "contracted": "4"}
    assert_columns_are_absent(lab, 0)
    lab.run_command("hitless", "host", "drain", HOST)

    moved_guests = list_guests(lab)
    assert {guest["id"] for guest in moved_guests} == {guest["id"] for guest in guests}
    assert HOST not in {guest["host"] for guest in moved_guests}
    for guest in moved_guests:
        lab.run_command("ping", "-c1", "-w5", guest["address"])
