"""Scales a scenario to another number of hosts."""

import tomllib


def load_scaled_document(path, host_count):
    """Return the scenario's TOML document, with its guests and its load in proportion."""
    document = tomllib.loads(path.read_text())
    fleet, guests = document["fleet"], document["guests"]
    ratio = host_count / fleet["host_count"]
    for tables, key in (
        ([*fleet["racks"], *fleet["host_classes"], *guests["sizes"]], "count"),
        (guests.get("volume_sizes", ()), "count"),
        (guests["anti_affinity_groups"], "group_count"),
        ([fleet], "host_count"),
        ([document["api"]], "requests_per_s"),
        ([document["api"]], "soft_deleted_row_count"),
        ([document["churn"]], "creates_per_minute"),
    ):
        for table in tables:
            if key in table:
                table[key] = round(table[key] * ratio)
    return document
