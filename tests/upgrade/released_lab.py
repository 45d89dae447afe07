"""A lab whose bundles, daemons, configuration and database come from the released commit."""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path
from unittest import mock

import msgspec
import tomli_w

from hitless.protocol.configuration import load_toml
from hitless_cloud.failover.config import AgentConfig
from hitless_lab.launcher import installations, lifecycle
from hitless_lab.launcher.commands import run_program
from hitless_lab.launcher.node_init import BOOT_FILE, NODE_MOUNT, PYTHON_MOUNT
from hitless_lab.launcher.topology import NETWORKS
from hitless_lab.launcher.units import BootFile, Unit
from hitless_lab.scenario import load_scenario
from tests.deployment.machines import REPOSITORY
from tests.support.lab import SCENARIO_DIRECTORY

COMMIT = load_scenario(SCENARIO_DIRECTORY / "released-upgrade.toml").upgrade.released_commit
SECOND_COMMIT = "5fda0d7"  # hitless 0.2.0.
DATA_DIRECTORY = f"{NODE_MOUNT}/disk/postgres/data"
_SUBNETS = {"control": 0, "network": 1, "host": 2}  # In the released guide's addresses.
# Gives a node the paths of docs/deployment.md, in its own mount namespace.
MOUNT_SCRIPT = f"""
for directory in /etc /opt /usr/local /var/lib/postgresql; do
    layer=/run/overlays$directory
    mkdir -p $layer/upper $layer/work
    mount -t overlay overlay -o lowerdir=$directory,upperdir=$layer/upper,workdir=$layer/work \
        $directory
done
mkdir -p /usr/local/lib/hitless /etc/systemd/system/multi-user.target.wants
touch /etc/systemd/system/patroni.service /etc/systemd/system/hitless-failure-detector.service
install {Path(__file__).with_name("systemctl.sh")} /usr/local/sbin/systemctl
ln -sT {installations.MOUNTED_ROOT} /opt/hitless
ln -sT {NODE_MOUNT}/config /etc/hitless
ln -sT {NODE_MOUNT}/config/patroni /etc/patroni
ln -sT {DATA_DIRECTORY} /var/lib/postgresql/cloud
ln -sT . /etc/hitless/server
touch /run/hold-hitless-database /run/hold-hitless-leave-patroni
"""


def list_blocks(path):
    return re.findall(r"```sh\n# On .*?\.\n(.*?)```", path.read_text(), re.S)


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
        text = text.replace('"host', f'"{role}').replace("10.1.2.", f"10.1.{_SUBNETS[role]}.")
    return "".join(map(adapt_line, text.splitlines(keepends=True)))


def extract_released_commit(directory, commit=COMMIT):
    directory.mkdir()
    archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory


def read_start_command(unit_name):
    text = (REPOSITORY / f"deploy/{unit_name}.service").read_text()
    return tuple(re.search("ExecStart=(.*)", text)[1].split())


def adapt_units(units):
    """Start hitless from the link `current`, and add the units of docs/leaving-patroni.md."""
    by_name = {unit.name: unit for unit in units}
    for name in by_name.keys() & {"node_agent", "server"}:
        arguments = by_name[name].command[by_name[name].command.index("hitless") + 1 :]
        command = (installations.PROGRAM, *arguments)
        by_name[name] = msgspec.structs.replace(by_name[name], command=command)
    if "patroni" in by_name:
        library_path = {"LD_LIBRARY_PATH": f"{PYTHON_MOUNT}/lib"}
        as_postgres = ("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups")
        for name, prefix, environment in (
            ("hitless-database", as_postgres, {"HOME": "/run/postgresql"}),
            ("hitless-leave-patroni", (), by_name["etcd"].environment),
        ):
            command = (*prefix, *read_start_command(name))
            by_name[name] = Unit(name, command, environment | library_path)
        by_name["hitless-failure-detector"] = by_name.pop("failure_detector")
    record_pid = ("sh", "-c", 'echo $$ >/run/pid-$0; exec "$@"')
    return [
        msgspec.structs.replace(unit, name=name, command=(*record_pid, name, *unit.command))
        for name, unit in by_name.items()
    ]


def write_released_nodes(description, scenario_path, released):
    document = tomllib.loads(scenario_path.read_text()) | {"faults": []}
    document["upgrade"] = {"releases": [1, 2, 3]}
    (released / "scenario.toml").write_text(tomli_w.dumps(document))
    script = Path(__file__).with_name("write_released_nodes.py")
    command = [sys.executable, "-P", script, released / "scenario.toml", description.directory]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": str(released / "src")}, check=True)
    for node in description.nodes:
        if node.role in ("client", "storage"):
            continue
        installations.install_version(node, "0.1.0", released / "src")
        path = Path(node.directory, BOOT_FILE)
        boot = msgspec.json.decode(path.read_bytes(), type=BootFile)
        if node.role == "control":
            boot.boot_commands.append(("sh", "-ec", MOUNT_SCRIPT))
        boot.units[:] = adapt_units(boot.units)
        path.write_bytes(msgspec.json.encode(boot))


@contextlib.asynccontextmanager
async def open_released_lab(scenario_path, directory):
    released = extract_released_commit(directory / "released")

    def configure_node(description, _credentials, node, _release):
        if not node.config_directory.exists():  # The first call writes every node.
            write_released_nodes(description, scenario_path, released)

    options = lifecycle.LaunchOptions(directory / "lab")
    with (
        mock.patch.object(lifecycle, "seed_databases", mock.AsyncMock()),
        mock.patch.object(lifecycle.configuration, "configure_node", configure_node),
    ):
        async with lifecycle.open_lab(load_scenario(scenario_path), options) as description:
            yield description


async def run_script(node, script):
    """Run `script` as root on `node`, in the repository."""
    namespaces = (
        f"--{option}={node.init_directory}/ns/{name}"
        for option, name in (("mount", "mnt"), ("pid", "pid"), ("net", "net"))
    )
    shell = ("env", "-i", "PATH=/usr/local/sbin:/usr/sbin:/usr/bin", "bash", "-euc")
    async with asyncio.timeout(120):
        await run_program("nsenter", *namespaces, *shell, f"cd {REPOSITORY}\n{script}")


def write_database_config(description, node):
    """The example, with the lab's addresses and data directory."""
    config = msgspec.structs.replace(
        load_toml(REPOSITORY / "deploy/examples/database.toml", AgentConfig),
        name=node.name,
        members={n.name: n.addresses["management"] for n in description.get_nodes("control")},
        client_networks=(str(NETWORKS["management"]),),
        data_directory=DATA_DIRECTORY,
    )
    (directory := node.config_directory / "database").mkdir()
    (directory / "database.toml").write_bytes(msgspec.toml.encode(config))
