import pytest

from hitless.protocol.configuration import ConfigurationError
from hitless_cloud.deployment.generation import generate_deployment
from hitless_cloud.deployment.validation import load_inventory

SECOND_RACK = """migration_mib_per_s = 1100
[[hosts]]
name = "{}"
management = "{}"
tenant = "10.2.9.10"
migration = "10.3.9.10"
rack = "rack-0"
memory_mib = 1
migration_mib_per_s = 1
{}"""
LAST_LINE = "migration_mib_per_s = 1100"
UNSAFE_NAMES = (
    *("a b", "a;id", "$(id)", "{{ a }}", "a: b", "*a", "-a", "../a", "a\\n", "é", "a..b", "a."),
    *("", "10.1.2.3", "a" * 64, "a[0:1][0:1]", "a[a:b]"),
)


def edit_inventory(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        *(("host-[0:1]", name, r"must be a host name.*hosts\[0\]") for name in UNSAFE_NAMES),
        ("host-[0:1]", "localhost", "'localhost' is reserved"),
        ("host-[0:1]", "host-[1:0]", "has 0 names"),
        ("host-[0:1]", "host-[0:999999999]", "has 1000000000 names"),
        ("host-[0:1]", "Network-[1:2]", "name 'network-1' occurs 2 times"),
        ("host-[0:1]", "control-0-server", "name 'control-0-server' occurs 2 times"),
        ("control-[0:2]", "control-[0:1]", "control_nodes has 2 nodes, expected 3"),
        ("control-[0:2]", "control-[0:3]", "control_nodes has 4 nodes, expected 3"),
        ('"control-[0:2]"', '"c[0:2]"\nserver_name = "s"', "server_name='s' has 1 names"),
        ("network-[0:1]", "network", "network_nodes has 1 nodes"),
        (
            LAST_LINE,
            SECOND_RACK.format("other", "10.1.2.11", ""),
            "10.1.2.11 is both the management address of host-1 and .* of other",
        ),
        (
            LAST_LINE,
            SECOND_RACK.format("other", "10.1.9.1", "rack_uplink_mib_per_s = 5"),
            "rack-0 has rack_uplink_mib_per_s=0 at host-0 and 5 at other",
        ),
        ("10.2.1.110", "10.2.1.10", "both the tenant address of network-0 and the tenant_health"),
        ('"10.5.1.1"', '"10.5.0.12"', "public address of control-2 and the public_gateway"),
        ("10.3.2.10", "172.20.3.4", "migration address of host-0, but the guests' private_network"),
        ("10.3.2.10", "10.3.2.10/16", "migration='10.3.2.10/16' is not an IPv4 address"),
        ("10.3.2.10", "127.0.0.1", "not an address that other machines can reach"),
        ("10.3.2.10", "223.255.255.255", "the last migration address='224.0.0.0'"),
        ("100.64.0.0/16", "172.20.0.0/16", "overlaps floating_network"),
        ("100.64.0.0/16", "100.64.0.0/15", "differ in size"),
        ("100.64.0.0/16", "100.64.0.1/16", "floating_network=.* has host bits set"),
        ("100.64.0.0/16", "100.64.0.0", "needs a prefix length"),
        ('"rack-0"', '"rack 0"', "rack='rack 0' must be"),
        ('"tenant"', '"a; flush ruleset"', "tenant_interface='a; flush ruleset' must be 1 to 15"),
        ('"alice"', '"../alice"', r"name='../alice' must be.*users\[0\]"),
        ('"alice"', '"admin"', "admin.token is the tenant API's"),
        ('"operator"', '"viewer"', 'no user with role="operator"'),
        ('"operator"', '"root"', "role='root' is not one of"),
        ('release = "1"', 'release = "../1"', "release='../1' must be"),
        ('release = "1"', 'release = 1\nstorage_addresses = ["10.4.0.1"]', "not ADDRESS:PORT"),
        ('"/usr/local/bin/hitless-guest"', '"hitless-guest"', "needs an absolute path"),
        ('["hitless-guest"]', '["absent"]', "host_programs: .*absent: No such file"),
        ("262144", "0", r"hosts\[0\].memory_mib"),
        ("1100", "nan", r"hosts\[0\].migration_mib_per_s"),
        ("memory_mib", "memory_gib", "unknown field `memory_gib`"),
        ("[hyper", '[database.parameters]\nfsync = "off"\n[hyper', "set by the database agent"),
        ("[hyper", '[database]\nclient_networks = ["10.9.0.0/16"]\n[hyper', "excludes control-0"),
        ("[hyper", '[[server.signals]]\nname = "a"\nalert = "b"\n[hyper', "server.prometheus"),
    ],
)
def test_bad_inventory_is_refused_before_any_file_is_written(inventory_path, old, new, message):
    edit_inventory(inventory_path, old, new)
    paths = set(inventory_path.parent.iterdir())
    with pytest.raises(ConfigurationError, match=message):
        generate_deployment(inventory_path)
    assert set(inventory_path.parent.iterdir()) == paths


def test_range_keeps_its_zeros_and_its_addresses_count_up(inventory_path):
    edit_inventory(inventory_path, "host-[0:1]", "h[008:255].example")
    hosts = [node for node in load_inventory(inventory_path).list_nodes() if node.role == "host"]
    assert [(node.name, node.addresses["tenant"]) for node in (hosts[0], hosts[-1])] == [
        ("h008.example", "10.2.2.10"),
        ("h255.example", "10.2.3.1"),
    ]


def test_host_may_use_one_address_for_two_networks(inventory_path):
    edit_inventory(inventory_path, "10.3.2.10", "10.1.2.10")
    assert load_inventory(inventory_path).hosts[0].migration == "10.1.2.10"


def test_file_saved_on_windows_reads_the_same(inventory_path):
    expected = load_inventory(inventory_path)
    inventory_path.write_text(inventory_path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_inventory(inventory_path) == expected


def test_user_has_two_tokens_during_a_rotation(inventory_path):
    entry = f'[[users]]\nname = "alice"\nrole = "operator"\ntoken_sha256 = "{"a" * 64}"\n'
    edit_inventory(inventory_path, "[hyper", f"{entry}[hyper")
    assert [user.name for user in load_inventory(inventory_path).users] == ["alice", "alice"]
    edit_inventory(inventory_path, "[hyper", f"{entry}[hyper")
    with pytest.raises(ConfigurationError, match=r"token_sha256 .* occurs 2 times"):
        load_inventory(inventory_path)
