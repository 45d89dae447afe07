import collections
import tomllib
from pathlib import Path

import pytest

from hitless_lab.guests import build_rules
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import ScenarioError, convert_scenario, load_scenario
from tests.support.lab import run_lab_command, write_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
EXAMPLE_PATH = SCENARIO_DIRECTORY / "example.toml"


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.rglob("*.toml")), ids=lambda p: p.stem)
def test_layout_respects_capacity_pools_and_groups(path):
    scenario = load_scenario(path)
    layout = expand_scenario(scenario)
    hosts = {host.name: host for host in layout.hosts}
    used_mib = collections.Counter()
    domains = collections.Counter()
    for guest in layout.guests:
        host = hosts[guest.host]
        assert host.pool == guest.pool
        used_mib[host.name] += guest.memory_mib
        if guest.group:
            domains[guest.group, host.rack if guest.group_scope == "rack" else host.name] += 1
    assert all(used_mib[name] <= host.memory_mib for name, host in hosts.items())
    assert set(domains.values()) <= {1}
    assert len({guest.name for guest in layout.guests}) == scenario.guests.guest_count


def test_layout_depends_only_on_the_scenario():
    document = tomllib.loads(EXAMPLE_PATH.read_text())
    first, second, other = (
        expand_scenario(convert_scenario(document | {"seed": seed})) for seed in (1, 1, 2)
    )
    assert first == second != other


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        ({"api": {"requests_per_s": 7000, "tenant_count": 1}}, "rate limit of 6000"),
        ({"guests": {"connection_count": 1000}}, "connection_count=1000 does not fit"),
        ({"guests": {"flow_rules_per_guest": [{"share": 1, "count": 2001}]}}, "<= 2000"),
    ],
)
def test_scenario_past_a_limit_is_refused_before_the_lab_boots(tmp_path, tables, message):
    path, directory = write_scenario(tmp_path, "smoke", **tables), tmp_path / "lab"
    result = run_lab_command("up", path, "--directory", directory, expected_code=1)
    assert message in result.stderr
    assert not directory.exists()


def test_guest_at_the_rule_limit_has_room_for_the_rules_that_the_load_adds():
    assert len(build_rules(2000)) == 1997


def test_gib_keys_are_converted():
    text = EXAMPLE_PATH.read_text().replace("memory_mib = 512", "memory_gib = 0.5")
    assert convert_scenario(tomllib.loads(text)) == load_scenario(EXAMPLE_PATH)


@pytest.mark.parametrize(
    ("original", "replacement", "message"),
    [
        ("seed = 1", "sead = 1", "unknown field `sead`"),
        ("host_count = 12", "host_count = 13", "hold 12 hosts, but host_count=13"),
        ("[[0, 1]]", "[[0, 12]]", r"\[0, 12\] is not an ascending range"),
        ("share = 0.9,", "share = 0.8,", "add up to 0.9"),
        ("memory_mib = 512", "memory_mib = 512, memory_gib = 1", "both set"),
        ("count = 120", "count = 1200", "pool 'general' need 10560 MiB"),
        ("member_count = 3", "member_count = 30", "member_count=30"),
        ("hosts = [1]", "hosts = [40]", "host 40 does not exist"),
        (", value = 0.75", "", "needs value"),
        ('action = "sigstop"', 'action = "add_host"', "needs host"),
        ('action = "sigstop"', 'action = "slow_host"', "needs speed_ratio"),
        ('action = "sigstop"', 'action = "slow_host"\nspeed_ratio = 0', ">= 0.001"),
        ('action = "sigstop"', 'action = "fail_migrations"', "needs ratio"),
        ('release = "old" }', "host = 12 }", "target.host=12"),
        ('action = "sigstop"', 'action = "cut_replication"', "needs a target.database_role"),
        ('release = "old" }', 'database_role = "standbys" }', "selects several"),
        ("count = 50 }", "count = 2001 }", r"<= 2000 .*flow_rules_per_guest\[1\]"),
        ("memory_mib = 8, count = 120", "memory_gib = 20000, count = 1", "<= 16777216"),
        ("[upgrade]", "[upgrade]\nwindow_s = 3e6", r"<= 2592000.*window_s"),
    ],
)
def test_invalid_scenario_names_its_cause(original, replacement, message):
    document = tomllib.loads(EXAMPLE_PATH.read_text().replace(original, replacement))
    with pytest.raises(ScenarioError, match=message):
        expand_scenario(convert_scenario(document))
