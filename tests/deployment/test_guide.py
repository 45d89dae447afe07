"""Follows docs/deployment.md on ten machines. Python does only what the guide says in prose."""

import contextlib
import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.deployment.machines import REPOSITORY, boot_machine
from tests.deployment.wheelhouse import build_wheelhouse
from tests.support.waiting import block_until
from tests.support.wheels import build_wheel

pytestmark = pytest.mark.lab
NETWORK_NUMBERS = {"management": 1, "tenant": 2, "migration": 3, "storage": 4, "public": 5}
# For each role: the number of machines, the third byte of their addresses, and their networks.
ROLES = {
    "control": (3, 0, ("management", "public")),
    "network": (2, 1, ("management", "tenant", "public")),
    "host": (3, 2, ("management", "tenant", "migration", "storage")),
    "storage": (1, 3, ("management", "storage")),
}
NODE_ROLES = ("control", "network", "host")
CONTROL_NODES = {"control-0", "control-1", "control-2"}
# Ansible runs on the operator's machine, whose only links lead to the other machines.
OPERATOR_SCRIPT = """
prefix=/opt/hitless/0.4.0
python3 -m venv --without-pip $prefix
packages=$(echo $prefix/lib/*/site-packages)
python3 -m zipfile -e ~/.hitless/wheels/hitless-*.whl $packages
echo /opt/site-packages >$packages/dependencies.pth
printf '#!/bin/sh\\nexec %s -Pm hitless "$@"\\n' $prefix/bin/python3 >/usr/local/bin/hitless
chmod +x /usr/local/bin/hitless
cp deploy/examples/inventory.toml ~/.hitless/
mkdir ~/.ssh; ssh-keygen -q -t ed25519 -N '' -f ~/.ssh/id_ed25519
echo 'StrictHostKeyChecking accept-new' >~/.ssh/config
printf '[ssh_connection]\\ntransfer_method = piped\\n' >~/.ansible.cfg  # Dropbear has no SFTP.
cat ~/.ssh/id_ed25519.pub
"""
NODE_SCRIPT = """
mkdir -p ~/.ssh /etc/dropbear; echo "$key" >~/.ssh/authorized_keys
systemd-run --quiet --unit=ssh dropbear -FRs
cd /; umount --lazy /opt/clone /opt/site-packages; rm /usr/bin/gcc
"""
ADDITIONS = """
[[users]]
name = "bob"
role = "viewer"
expires_at = 2999-01-01T00:00:00Z
[database.parameters]
shared_buffers = "128MB"
"""
LIST_SERVICES = "pgrep -f 'hitless_cloud[.]releases|^/usr/local/bin/hitless-guest'"
INSTALL = "hitless deploy install ~/.hitless/inventory.toml"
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


def prepare_machines(machines, wheel_directory):
    """Step 1 of the guide, without an index. Nodes get SSH, and lose the clone and the compiler."""
    operator = machines["operator"]
    shutil.copytree(wheel_directory, operator.root / "root/.hitless/wheels")
    public_key = operator.run_script(OPERATOR_SCRIPT)
    nodes = [machine for machine in machines.values() if machine is not operator]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: node.run_script(f"key='{public_key}'{NODE_SCRIPT}"), nodes))
    # As after `apt-get install haproxy`, which starts it with Debian's configuration.
    machines["control-1"].run_script("mkdir /run/haproxy; systemctl enable --now haproxy")


def install_inventory(operator, options=""):
    """Return the nodes that have changed."""
    output = operator.run_script(f"{INSTALL} {options}")
    return set(re.findall(r"^(\S+) +: ok=\d+ +changed=[1-9]", output, re.M))


def list_process_ids(machines):
    script = (
        f"{LIST_SERVICES} || true; pgrep -ox postgres || true; pgrep -x haproxy || true\n"
        "systemctl show --property=MainPID hitless-{node,server,database} nbdkit"
    )
    return {name: item.run_script(script) for name, item in machines.items() if name != "operator"}


def add_host(machines):
    operator = machines["operator"]
    others = {name: machine for name, machine in machines.items() if name != "host-2"}
    process_ids = list_process_ids(others)
    operator.run_script(r"sed -i 's/host-\[0:1/host-[0:2/' ~/.hitless/inventory.toml")
    assert install_inventory(operator) == {"host-2"}
    assert list_process_ids(others) == process_ids
    wait_for_members(operator)


def wait_for_probe_deletion(machines, tenant_guest_counts):
    """An upgrade deletes its probe guests in the background, and one may still be starting."""
    sql = "SELECT count(*) FROM tenants WHERE name = 'hitless:probe'"
    machines["control-0"].wait_until_succeeds(
        f'cd /; [ "$(runuser -u postgres -- psql -XAtd cloud -c "{sql}")" = 0 ]'
    )
    for name, count in tenant_guest_counts.items():
        machines[name].wait_until_succeeds(f"[ $(pgrep -cx hitless-guest) = {count} ]")


def change_inventory(machines):
    """New certificates, a user, a database setting and the release, all at once."""
    operator, control = machines["operator"], machines["control-0"]
    hosts = {name: item for name, item in machines.items() if not name.startswith("control")}
    process_ids, proxy_ids = list_process_ids(hosts), control.run_script("pgrep -x haproxy")
    operator.run_script(
        "cd ~/.hitless; hitless certificate renew --within-days 365\n"
        "sed -i 's/^release = .1./release = 2/' inventory.toml\n"
        f"echo '{ADDITIONS}' >>inventory.toml"
    )
    show_setting = "cd /; runuser -u postgres -- psql -XAtc 'SHOW shared_buffers'"
    server_pid = control.get_main_pid("hitless-server")
    assert install_inventory(operator) == machines.keys() - {"operator", "storage-0"}
    assert control.get_main_pid("hitless-server") == server_pid
    assert control.run_script(show_setting) == "512MB"
    assert (
        install_inventory(operator, "--restart-database --limit hitless_control") == CONTROL_NODES
    )
    assert {machines[name].run_script(show_setting) for name in CONTROL_NODES} == {"128MB"}
    assert list_process_ids(hosts) == process_ids
    assert control.run_script("pgrep -x haproxy") == proxy_ids
    assert list_daemon_versions(machines) == {"0.5.0"}
    for address, name in (("10.5.0.10:443", "control-0"), ("10.1.0.10:7003", "control-0-server")):
        operator.wait_until_succeeds(
            f"openssl s_client -connect {address} </dev/null | openssl x509"
            f" | cmp - ~/.hitless/authority/issued/{name}/node.crt"
        )
    operator.wait_until_succeeds(
        "cd ~/.hitless; sed s/alice/bob/ client.toml >bob.toml; hitless --config bob.toml status"
    )


def refuse_another_cloud(machines):
    """The same inventory in another directory gets other keys."""
    read_files = "find /etc/hitless -type f | sort | xargs sha256sum"
    digests = machines["control-0"].run_script(read_files)
    result = machines["operator"].try_script(
        "mkdir ~/other; cd ~/other; cp -r ~/.hitless/{inventory.toml,wheels,hitless-guest} .\n"
        "hitless deploy install inventory.toml --new-cloud --limit control-0"
    )
    assert result.returncode and "is of another certificate authority" in result.stdout, result
    assert machines["control-0"].run_script(read_files) == digests


def find_primary(machines):
    script = f"[ $({DATABASE_STATUS} | grep -cE '(primary|standby) +[0-9]+ +yes') = 3 ]"
    machines["control-0"].wait_until_succeeds(script)
    statuses = json.loads(machines["control-0"].run_script(f"{DATABASE_STATUS} --json"))
    return next(machines[name] for name, item in statuses.items() if item["role"] == "primary")


def wait_for_members(operator, host_count=3):
    count = 11 + 4 * host_count
    operator.wait_until_succeeds(f"[ $({CLIENT} member list | grep -c 'yes *yes') = {count} ]")
    operator.wait_until_succeeds(f"{CLIENT} node check host-0")


def create_guest(operator, host):
    body = json.dumps({"memory_mib": 4, "host": host, "rules": [{"protocol": "icmp"}]})
    options = f"-H 'X-Tenant: first' --json '{body}'"
    reply = operator.run_script(f"{CURL} {options} https://10.5.0.10/v1/servers")
    address = json.loads(reply)["floating_address"]
    operator.wait_until_succeeds(f"ping -c 1 -W 1 {address}")
    return address


def disturb_daemons(machines):
    host = machines["host-0"]
    service_pids = host.run_script(LIST_SERVICES)
    nodes = {name: machine for name, machine in machines.items() if name.startswith(NODE_ROLES)}
    for machine in nodes.values():
        machine.run_script(
            "cd /opt/hitless; cp -al 0.4.0 0.4.9; sed -i s/0.4.0/0.4.9/ 0.4.9/bin/hitless"
        )
    host.run_script("ln -sfn 0.4.9 /opt/hitless/current")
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
    assert "0.4.9" in host.run_script(f"ps -o args= {host.get_main_pid('hitless-node')}")
    for name, machine in nodes.items():
        machine.run_script("/opt/hitless/0.4.9/bin/hitless self replace")
        if name.startswith("control"):
            machine.run_script("systemctl restart hitless-server")
    assert list_daemon_versions(machines) == {"0.4.9"}
    wait_for_members(machines["operator"])
    upgrade_hitless(machines)
    assert host.run_script(LIST_SERVICES) == service_pids


def list_daemon_versions(machines):
    versions = set()
    for name, machine in machines.items():
        units = ["node"] if name.startswith(NODE_ROLES) else []
        for unit in units + ["server", "database"] * name.startswith("control"):
            command = machine.run_script(f"ps -o args= {machine.get_main_pid(f'hitless-{unit}')}")
            versions.add(command.split("/")[3])
    return versions


def upgrade_hitless(machines):
    """To a version whose server does not start, and then to its corrected bundle."""
    operator, primary = machines["operator"], find_primary(machines)
    postmaster_pid = primary.run_script("pgrep -ox postgres")

    def apply_release(appended_sources):
        wheel = build_wheel(operator.root / "root", "0.5.0", appended_sources).name
        options = "--upgrades-from 0.4.9 --key ~/.hitless/authority/release.key"
        bundle = operator.run_script(f"cd; hitless self pack {wheel} {options}")
        operator.run_script(f"cd; {CLIENT} release upload --replace {bundle}")
        options = "--soak 0s --yes --wait-on-pause"
        return operator.try_script(f"{CLIENT} apply --to hitless-0.5.0 {options}")

    result = apply_release({"hitless/server/app.py": "raise SystemExit('defective')\n"})
    assert (result.returncode, list_daemon_versions(machines)) == (3, {"0.4.9"}), result
    assert "`hitless server` of version 0.5.0 exited" in operator.run_script(
        f"{CLIENT} status --json"
    )
    operator.run_script(f"{CLIENT} rollback --yes")
    result = apply_release({})
    assert (result.returncode, list_daemon_versions(machines)) == (0, {"0.5.0"}), result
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


def reinstall_storage_node(machines):
    """It records the volumes that it has lost, and so never creates them again."""
    storage = machines["storage-0"]
    tenant_volumes = machines["operator"].run_script(
        f"{CURL} -H 'X-Tenant: first' https://10.5.0.10/v1/servers"
    )
    volume_ids = set(re.findall(r'"volume_id": ?"([^"]+)"', tenant_volumes))
    assert len(volume_ids) == 2
    storage.run_script(
        "systemctl disable --now nbdkit; rm /etc/systemd/system/nbdkit.service\n"
        "mv /var/lib/volumes /var/lib/backup; rm -r /var/lib/volume-records"
    )
    assert install_inventory(machines["operator"], "--limit storage-0") == {"storage-0"}
    assert set(storage.run_script("ls /var/lib/volume-records").split()) >= volume_ids
    assert not volume_ids & set(storage.run_script("ls /var/lib/volumes").split())
    storage.run_script("mv /var/lib/backup/* /var/lib/volumes")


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
            name: stack.enter_context(boot_machine(name, tmp_path, source=None))
            for name in ("operator", *names)
        }


@pytest.mark.timeout(900)
def test_guide_leads_to_an_upgrade_and_no_daemon_takes_a_guest_down(machines, tmp_path):
    guide = (REPOSITORY / "docs/deployment.md").read_text()
    install_block, upgrade_block = re.findall(r"```sh\n(.*?)```", guide, re.S)
    operator = machines["operator"]
    connect_machines(machines)
    build_wheelhouse(tmp_path / "wheels")
    prepare_machines(machines, tmp_path / "wheels")
    operator.run_script(install_block)
    wait_for_members(operator, host_count=2)
    body = json.dumps({"token": "a-token-of-the-first-tenant"})
    operator.run_script(f"{CURL} -X PUT --json '{body}' https://10.5.0.10/admin/tenants/first")
    address = [create_guest(operator, host) for host in ("host-1", "host-0")][-1]
    guest_pid = machines["host-0"].run_script("pgrep -x hitless-guest")
    ping_pid = operator.run_script(f"ping -qi 0.02 -w 800 {address} >/tmp/pings 2>&1 & echo $!")

    add_host(machines)
    disturb_daemons(machines)
    operator.run_script(upgrade_block)
    wait_for_probe_deletion(machines, {"host-0": 1, "host-1": 1, "host-2": 0})
    change_inventory(machines)
    refuse_another_cloud(machines)

    assert json.loads(operator.run_script(f"{CLIENT} status --json"))["state"] == "finalized"
    assert machines["host-0"].run_script("pgrep -x hitless-guest") == guest_pid
    operator.run_script(f"kill -INT {ping_pid}")
    output = operator.wait_until_succeeds("grep transmitted /tmp/pings")
    sent, received = map(int, re.findall(r"\d+", output)[:2])
    assert received >= sent - 1 > 100  # SIGINT may precede the last reply.
    # After a cloud upgrade, no service on a host uses the previous installation.
    assert machines["host-0"].try_script("pgrep -f '/opt/hitless/0[.]4[.]'").stdout == ""
    kill_node_agent_and_hypervisor(machines, address)
    operator.wait_until_succeeds(f"{CLIENT} node check host-0")
    operator.run_script(f"{CLIENT} host drain host-0; ping -c 1 {address}")
    machines["control-0"].run_script("grep monotonic_time /proc/$(pgrep -nx haproxy)/maps")
    reinstall_storage_node(machines)
    lose_primary(machines)
