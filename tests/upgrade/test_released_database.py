"""Follows docs/leaving-patroni.md under load, from the released guide's deployment."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import time

import pytest

from hitless.database.config import DatabaseConfig
from hitless.drivers.discovery import load_driver_factory
from hitless.protocol.configuration import load_toml
from hitless.server.config import OperatorConfig
from hitless_cloud.failover.settings import SLOT_PREFIX
from hitless_cloud.linux.namespaces import enter_network_namespace
from tests.deployment.machines import REPOSITORY, boot_machine
from tests.deployment.test_guide import connect_machines, find_primary
from tests.failover.load import Load
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.upgrade.released_lab import adapt_example, extract_released_commit, list_blocks

pytestmark = pytest.mark.lab
NAMES = ("control-0", "control-1", "control-2")
PSQL = "cd /; runuser -u postgres -- psql -XAt"
QUORUM_SQL = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
MAX_OUTAGE_S = 10
ETCDCTL = (
    "etcdctl --cacert /etc/etcd/authority.crt --cert /etc/etcd/node.crt --key /etc/etcd/node.key"
    " --endpoints https://10.1.0.10:2379,https://10.1.0.11:2379,https://10.1.0.12:2379"
)


@pytest.fixture
def machines(tmp_path):
    released = extract_released_commit(tmp_path / "released")
    options = {"source": "/opt/released", "mounts": [(released, "/opt/released")]}
    with contextlib.ExitStack() as stack:
        machines = {
            name: stack.enter_context(boot_machine(name, tmp_path, **options))
            for name in ("operator", *NAMES)
        }
        deploy_released_database(machines, released)
        yield machines


def deploy_released_database(machines, released):
    keys_block, database_block, *_ = list_blocks(released / "docs/deployment.md")
    connect_machines(machines)
    # The load needs an address that may log in.
    machines["operator"].run_script(f"ip address add 10.1.0.1/24 dev management\n{keys_block}")
    for index, name in enumerate(NAMES):
        directory = machines[name].root / "etc/hitless"
        issued = machines["operator"].root / "root/.hitless/authority/issued" / name
        shutil.copytree(issued, directory, dirs_exist_ok=True)
        for path in ("patroni.yml", "etcd.env", "haproxy.cfg", "server/server.toml"):
            text = adapt_example(os.path.basename(path), "control", index, released)
            (directory / path).write_text(text)
        machines[name].run_script(f"cd /opt/released\n{database_block}")
    password = (machines["operator"].root / "root/.hitless/cloud.password").read_text().strip()
    wait_for_primary(machines).run_script(
        f"{PSQL} -c \"CREATE ROLE cloud LOGIN PASSWORD '{password}'\""
        " -c 'CREATE DATABASE cloud OWNER cloud'"
    )


def wait_for_primary(machines):
    """Return the one that has both standbys, under Patroni or under the agents."""
    deadline = time.monotonic() + 90
    while True:
        for name in NAMES:
            if machines[name].try_script(f'{PSQL} -c "{QUORUM_SQL}"').stdout.strip() == "2":
                return machines[name]
        assert time.monotonic() < deadline, machines[name].run_script("tail -n 30 /var/log/*.log")
        time.sleep(0.1)


def kill_primary(machines):
    wait_for_primary(machines).run_script("kill -KILL $(pgrep -x postgres) || true")
    wait_for_primary(machines)


def configure_agents(machines):
    """Return the guide's later steps."""
    configure, *later_steps = list_blocks(REPOSITORY / "docs/leaving-patroni.md")
    for index, name in enumerate(NAMES):
        machines[name].install_hitless("0.2.1", is_current=False)
        (directory := machines[name].root / "etc/hitless/database").mkdir()
        (directory / "database.toml").write_text(adapt_example("database.toml", "control", index))
        machines[name].run_script(configure)
    return later_steps


def leave_patroni(machines):
    switch, clean_up = configure_agents(machines)
    kill_primary(machines)
    for name in NAMES[:-1]:
        machines[name].run_script(switch)
        machines[name].wait_until_succeeds("grep waiting /var/log/hitless-leave-patroni.log")
        kill_primary(machines)
        machines[name].run_script("systemctl is-active patroni")
    machines[NAMES[-1]].run_script(switch)
    find_primary(machines)
    kill_primary(machines)
    for name in NAMES:
        machines[name].run_script(clean_up)
    kill_primary(machines)


def test_released_database_changes_to_the_agents_and_loses_no_write(machines):
    home = machines["operator"].root / "root/.hitless"
    addresses = tuple(f"10.1.0.1{index}:5432" for index in range(3))
    files = (str(home / "cloud.password"), str(home / "authority/authority.crt"))

    async def run_under_load():
        load = Load(DatabaseConfig(addresses, "cloud", "cloud", *files), 1, 100)
        await load.start()
        await asyncio.to_thread(leave_patroni, machines)
        await asyncio.sleep(2)
        return await load.finish(), load.list_commit_times()

    with (
        open(f"/proc/{machines['operator'].pid}/ns/net") as namespace,
        enter_network_namespace(namespace.fileno()),
    ):
        violations, commit_times = asyncio.run(run_under_load())
    outages = sorted(round(b - a, 1) for a, b in itertools.pairwise(commit_times))
    print("longest write outages in s:", outages[-8:])
    assert violations == []
    assert len(commit_times) > 300 and outages[-1] < MAX_OUTAGE_S
    for name in NAMES:
        assert machines[name].try_script("pgrep -f 'bin/patron[i]|^etcd'").stdout == ""
        slots = machines[name].run_script(f"{PSQL} -c 'SELECT slot_name FROM pg_replication_slots'")
        assert all(slot.startswith(SLOT_PREFIX) for slot in slots.split())
    config = load_toml(machines[NAMES[0]].root / "etc/hitless/server/server.toml", OperatorConfig)
    assert config.server.driver["database_agents"]["control-1"] == "10.1.0.11:8008"
    assert load_driver_factory(config.server.driver)


def prepare_standbys(machines, switch):
    """Return the primary, and the standbys, which wait for it."""
    primary = wait_for_primary(machines)
    standbys = [machines[name] for name in NAMES if name != primary.name]
    for machine in standbys:
        machine.run_script(switch)
        machine.wait_until_succeeds("grep waiting /var/log/hitless-leave-patroni.log")
    return primary, standbys


def can_commit(standbys, timeout_s):
    script = f"timeout 5 sh -c \"{PSQL} -c 'CREATE TEMPORARY TABLE t (); SELECT txid_current()'\""
    deadline = time.monotonic() + timeout_s
    while all(machine.try_script(script).returncode for machine in standbys):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def test_patroni_stays_in_charge_with_a_wrong_file_and_between_the_rendezvous(machines):
    switch, _ = configure_agents(machines)
    primary = wait_for_primary(machines)
    path = primary.root / "etc/hitless/database/database.toml"
    other_name = next(name for name in NAMES if name != primary.name)
    text = path.read_text().replace(f'name = "{primary.name}"', f'name = "{other_name}"')
    path.write_text(text + 'work_men = "8MB"\n')
    primary.run_script(switch)
    _, standbys = prepare_standbys(machines, switch)
    primary.wait_until_succeeds("grep 'is not the member.*work_men' /var/log/*leave-patroni.log")

    # As the primary's script does just before its machine dies.
    primary.run_script(f"systemctl stop hitless-leave-patroni; {ETCDCTL} put /hitless/switch yes")
    standbys[0].wait_until_succeeds(f"[ $({ETCDCTL} get --prefix /hitless/ready | wc -l) = 4 ]")
    os.kill(primary.pid, signal.SIGKILL)
    assert can_commit(standbys, 60)
    for machine in standbys:
        machine.run_script("systemctl is-active hitless-failure-detector")


@pytest.mark.chaos
@mark_known_issue("node-lost-while-leaving-patroni")
def test_database_survives_the_loss_of_a_node_after_the_last_rendezvous(machines):
    primary, standbys = prepare_standbys(machines, configure_agents(machines)[0])
    primary.run_script(f"{ETCDCTL} put /hitless/ready/{primary.name} yes")
    primary.run_script(f"{ETCDCTL} put /hitless/switch yes")
    os.kill(primary.pid, signal.SIGKILL)
    standbys[0].wait_until_succeeds("systemctl is-active hitless-database")
    with expect_known_issue():
        assert can_commit(standbys, 40)
