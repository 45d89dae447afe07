"""Follows docs/deployment.md on nine machines. Python does only what the guide says in prose."""

import contextlib
import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.deployment.machines import REPOSITORY, boot_machine
from tests.support.waiting import block_until
from tests.support.wheels import build_wheel

pytestmark = pytest.mark.lab
NETWORK_NUMBERS = {"management": 1, "tenant": 2, "migration": 3, "storage": 4, "public": 5}
# For each role: the number of machines, the third byte of their addresses, and their networks.
ROLES = {
    "control": (3, 0, ("management", "public")),
    "network": (2, 1, ("management", "tenant", "public")),
    "host": (2, 2, ("management", "tenant", "migration", "storage")),
    "storage": (1, 0, ("storage",)),
}
ROLES_BY_HEADING = {
    "the operator's machine": ("operator",),
    "each control node": ("control",),
    "the storage machine": ("storage",),
    "each host": ("host",),
    "every node": ("control", "network", "host"),
}
CLIENT = "export HITLESS_CONFIG=~/.hitless/client.toml; hitless"
DATABASE_STATUS = "hitless database status --config /etc/hitless/database/database.toml"
CURL = (
    "curl -fsS --cacert ~/.hitless/authority/authority.crt"
    ' -H "Authorization: Bearer $(cat ~/.hitless/admin.token)"'
)


def connect_machines(machines):
    """The operator's machine is also the switches and the upstream router."""
    router = machines["operator"]
    for network in NETWORK_NUMBERS:
        router.run_script(f"ip link add {network} mtu 1550 up type bridge")
    router.run_script(
        "ip address add 10.1.255.1/16 dev management; ip address add 10.5.1.1/16 dev public\n"
        "sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.{all,public}.{rp_filter,send_redirects}=0\n"
        "ip route add 100.64.0.0/16 nexthop via 10.5.1.10 nexthop via 10.5.1.11"
    )
    for role, (count, subnet, networks) in ROLES.items():
        for index in range(count):
            if (machine := machines.get(f"{role}-{index}")) is None:
                continue
            for network in networks:
                number = NETWORK_NUMBERS[network]
                line = (
                    f"link add {machine.name}-{number} mtu 1550 master {network} up type veth"
                    f" peer name eth{number} mtu 1550 netns {machine.pid}"
                )
                subprocess.run(
                    ["nsenter", "-n", f"-t{router.pid}", "ip", *line.split()], check=True
                )
                machine.run_script(
                    f"ip link set eth{number} name {network} up\n"
                    f"ip address add 10.{number}.{subnet}.1{index}/16 dev {network}"
                )
            if role == "control":
                machine.run_script("ip route add 100.64.0.0/16 via 10.5.1.1")


def adapt_example(example, role, index, repository=REPOSITORY):
    """Give the example the node's own name and addresses. Lines that list peers stay."""

    def adapt_line(line):
        if line.startswith("ETCDCTL_ENDPOINTS"):
            return line.replace(f"10.1.0.1{index}", "10.1.0.10")
        if re.search(r"10\.1\.0\.11|node = |^control-\d = |server control-|storage_addr", line):
            return line
        line = re.sub(rf"\b({role}|server)-0", rf"\1-{index}", line)
        return re.sub(r"\b(10\.\d\.\d\.1?1)0\b(?!/2)", rf"\g<1>{index}", line)

    text = (repository / "deploy/examples" / example).read_text()
    if example == "node.toml":
        text = text.replace('"host', f'"{role}').replace("10.1.2.", f"10.1.{ROLES[role][1]}.")
    return "".join(map(adapt_line, text.splitlines(keepends=True)))


def distribute_files(machines):
    home = machines["operator"].root / "root/.hitless"
    shutil.copy(REPOSITORY / "deploy/examples/client.toml", home)
    digest = (home / "alice.sha256").read_text().strip()
    for issued in (home / "authority/issued").iterdir():
        if issued.name not in machines:
            continue
        directory = machines[issued.name].root / "etc/hitless"
        shutil.copytree(issued, directory, dirs_exist_ok=True)
        role, index = issued.name.split("-")
        examples = {"node.toml": "node.toml", "cloud.toml": f"cloud-{role}.toml"}
        if role == "control":
            examples |= {"haproxy.cfg": "haproxy.cfg", "database/database.toml": "database.toml"}
            examples["server/server.toml"] = "server.toml"
        for name, example in examples.items():
            text = adapt_example(example, role, index)
            (directory / name).write_text(text.replace("0" * 64, digest))


def find_primary(machines):
    script = f"[ $({DATABASE_STATUS} | grep -cE '(primary|standby) +[0-9]+ +yes') = 3 ]"
    machines["control-0"].wait_until_succeeds(script)
    statuses = json.loads(machines["control-0"].run_script(f"{DATABASE_STATUS} --json"))
    return next(machines[name] for name, item in statuses.items() if item["role"] == "primary")


def run_block(machines, heading, script):
    if heading == "the primary":
        targets = [find_primary(machines)]
    else:
        roles = ROLES_BY_HEADING[heading]
        targets = [item for name, item in machines.items() if name.startswith(roles)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda machine: machine.run_script(script), targets))


def wait_for_members(operator):
    operator.wait_until_succeeds(f"[ $({CLIENT} member list | grep -c 'yes *yes') = 19 ]")
    operator.wait_until_succeeds(f"{CLIENT} check --to 2")


def create_guest(operator, host):
    body = json.dumps({"memory_mib": 4, "host": host, "rules": [{"protocol": "icmp"}]})
    options = f"-H 'X-Tenant: first' --json '{body}'"
    reply = operator.run_script(f"{CURL} {options} https://10.5.0.10/v1/servers")
    address = json.loads(reply)["floating_address"]
    operator.wait_until_succeeds(f"ping -c 1 -W 1 {address}")
    return address


def disturb_daemons(machines):
    host = machines["host-0"]
    list_services = "pgrep -f 'hitless_cloud[.]releases|^/usr/local/bin/hitless-guest'"
    service_pids = host.run_script(list_services)
    for machine in machines.values():
        machine.install_hitless("0.2.0", is_current=machine is host)
    for script in (
        "systemctl kill --kill-whom=main --signal=KILL hitless-node",
        "systemctl stop hitless-node; sleep 1; systemctl start hitless-node",
        "systemctl restart hitless-node",
    ):
        previous_pid = host.get_main_pid("hitless-node")
        host.run_script(script)
        host.wait_until_succeeds(
            f"! [ -e /proc/{previous_pid} ] && systemctl is-active hitless-node"
        )
    assert "0.2.0" in host.run_script(f"ps -o args= {host.get_main_pid('hitless-node')}")
    for name, machine in machines.items():
        if name.startswith(ROLES_BY_HEADING["every node"]):
            machine.run_script("/opt/hitless/0.2.0/bin/hitless self replace")
        if name.startswith("control"):
            machine.run_script("systemctl restart hitless-server")
    assert list_daemon_versions(machines) == {"0.2.0"}
    wait_for_members(machines["operator"])
    upgrade_hitless(machines)
    assert host.run_script(list_services) == service_pids


def list_daemon_versions(machines):
    versions = set()
    for name, machine in machines.items():
        units = ["node"] if name.startswith(ROLES_BY_HEADING["every node"]) else []
        for unit in units + ["server", "database"] * name.startswith("control"):
            command = machine.run_script(f"ps -o args= {machine.get_main_pid(f'hitless-{unit}')}")
            versions.add(command.split("/")[3])
    return versions


def upgrade_hitless(machines):
    """To a version whose server does not start, and then to its corrected bundle."""
    operator, primary = machines["operator"], find_primary(machines)
    postmaster_pid = primary.run_script("pgrep -ox postgres")

    def apply_release(appended_sources):
        wheel = build_wheel(operator.root / "root", "0.3.0", appended_sources).name
        options = "--upgrades-from 0.2.0 --key ~/.hitless/authority/release.key"
        bundle = operator.run_script(f"cd; hitless self pack {wheel} {options}")
        for index in range(3):
            directory = machines[f"control-{index}"].root / "etc/hitless/server/bundles"
            shutil.copy(operator.root / "root" / bundle, directory)
        options = "--soak 0s --yes --wait-on-pause"
        return operator.try_script(f"{CLIENT} apply --to hitless-0.3.0 {options}")

    result = apply_release({"hitless/server/app.py": "raise SystemExit('defective')\n"})
    assert (result.returncode, list_daemon_versions(machines)) == (3, {"0.2.0"}), result
    assert "`hitless server` of version 0.3.0 exited" in operator.run_script(
        f"{CLIENT} status --json"
    )
    operator.run_script(f"{CLIENT} rollback --yes")
    result = apply_release({})
    assert (result.returncode, list_daemon_versions(machines)) == (0, {"0.3.0"}), result
    operator.run_script(f"{CLIENT} finalize --yes")
    assert primary.run_script("pgrep -ox postgres") == postmaster_pid


def kill_node_agent_and_hypervisor(machines, address):
    host = machines["host-0"]
    guest_pid = host.run_script("pgrep -x hitless-guest")
    hypervisor_pid = host.run_script("pgrep -f 'releases[.]v[0-9]+[.]hypervisor'")
    pids = f"{host.get_main_pid('hitless-node')} {hypervisor_pid}"
    host.run_script(f"kill -STOP {pids}; kill -KILL {pids}")
    machines["operator"].run_script(f"ping -c 1 -w 30 {address}")
    assert host.run_script("pgrep -x hitless-guest") == guest_pid


def lose_primary(machines):
    """Its agent's replacement causes no failover, and the loss of its link does."""
    primary = find_primary(machines)
    postmaster_pid = primary.run_script("pgrep -ox postgres")
    agent_pid = primary.get_main_pid("hitless-database")
    primary.run_script("systemctl kill --kill-whom=main --signal=KILL hitless-database")
    block_until(lambda: primary.get_main_pid("hitless-database") not in (0, agent_pid), 60)
    assert find_primary(machines) is primary
    assert primary.run_script("pgrep -ox postgres") == postmaster_pid
    primary.run_script("ip link set management down")
    standby = next(m for name, m in machines.items() if name.startswith("control") and m != primary)
    standby.wait_until_succeeds(f"{DATABASE_STATUS} | grep -E 'primary +[0-9]+ +yes'")
    machines["operator"].wait_until_succeeds(f"{CLIENT} member list")


@pytest.fixture
def machines(tmp_path):
    names = [f"{role}-{index}" for role, (count, *_) in ROLES.items() for index in range(count)]
    with contextlib.ExitStack() as stack:
        yield {
            name: stack.enter_context(boot_machine(name, tmp_path)) for name in ("operator", *names)
        }


def test_guide_leads_to_an_upgrade_and_no_daemon_takes_a_guest_down(machines):
    guide = (REPOSITORY / "docs/deployment.md").read_text()
    first_block, *blocks, upgrade_block = re.findall(r"```sh\n# On (.*?)\.\n(.*?)```", guide, re.S)
    operator = machines["operator"]
    connect_machines(machines)
    run_block(machines, *first_block)
    distribute_files(machines)
    for block in blocks:
        run_block(machines, *block)
    wait_for_members(operator)
    body = json.dumps({"token": "a-token-of-the-first-tenant"})
    operator.run_script(f"{CURL} -X PUT --json '{body}' https://10.5.0.10/admin/tenants/first")
    address = [create_guest(operator, host) for host in ("host-1", "host-0")][-1]
    guest_pid = machines["host-0"].run_script("pgrep -x hitless-guest")
    ping_pid = operator.run_script(f"ping -qi 0.02 -w 500 {address} >/tmp/pings 2>&1 & echo $!")

    disturb_daemons(machines)
    run_block(machines, *upgrade_block)

    assert json.loads(operator.run_script(f"{CLIENT} status --json"))["state"] == "finalized"
    assert machines["host-0"].run_script("pgrep -x hitless-guest") == guest_pid
    operator.run_script(f"kill -INT {ping_pid}")
    output = operator.wait_until_succeeds("grep transmitted /tmp/pings")
    sent, received = map(int, re.findall(r"\d+", output)[:2])
    assert received >= sent - 1 > 100  # SIGINT may precede the last reply.
    # After a cloud upgrade, no service on a host uses the previous installation.
    assert machines["host-0"].try_script("pgrep -f '/opt/hitless/0[.]1'").stdout == ""
    kill_node_agent_and_hypervisor(machines, address)
    operator.wait_until_succeeds(f"{CLIENT} node check host-0")
    operator.run_script(f"{CLIENT} host drain host-0; ping -c 1 {address}")
    machines["control-0"].run_script("grep monotonic_time /proc/$(pgrep -nx haproxy)/maps")
    lose_primary(machines)
