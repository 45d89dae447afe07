"""The manifest's `systemd` switch method, with a node agent and a unit under a real systemd."""

import asyncio
import os
from pathlib import Path

import msgspec
import pytest

from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.protocol.logs import LOGS_QUERY, LogReply, LogRequest
from hitless.protocol.usage import NODE_AGENT
from hitless_cloud.linux.namespaces import enter_network_namespace
from tests.deployment.machines import boot_machine
from tests.node.conftest import NodeHarness
from tests.support.waiting import wait_until

# `env -i` erases /proc/PID/environ, as a service that sets its process title does.
UNIT = """
[Service]
EnvironmentFile=/var/lib/hitless/units/web.env
ExecStart=/bin/sh -c 'printf %%s "$$TEXT" >/run/web/text; exec env -i sleep 600'
RuntimeDirectory=web
Restart=always
"""
SLOW_UNIT = UNIT.replace("printf", "until [ -e /run/proceed ]; do sleep 0.1; done; printf")
START_TIMEOUT_S = 5
TEXT = "two words \"quoted\" 'single' $HOME `id` \\n %n # é\nsecond line"


def build_bundle(node, release, text, *others, **fields):
    component = {
        "name": "web",
        "roles": ["host"],
        "switch": "systemd",
        "unit": "web.service",
        "environment": {"TEXT": text},
        "readiness_command": ["test", "-s", "/run/web/text"],
        "pre_stop_command": ["sh", "-c", f"echo {release} >>/run/stopped"],
        "start_timeout_s": START_TIMEOUT_S,
    }
    components = [component | fields, *(component | other for other in others)]
    sources = [] if release == "1" else ["1"]
    return node.build_bundle(release, components=components, upgrades_from=sources)


@pytest.fixture
def machine(tmp_path):
    with boot_machine("node-0", tmp_path) as machine:
        descriptor = os.open(f"/proc/{machine.pid}/ns/net", os.O_RDONLY)
        with enter_network_namespace(descriptor):
            yield machine
        os.close(descriptor)


@pytest.fixture
async def node(machine):
    directory = machine.root / "etc/hitless"
    node = NodeHarness(directory)
    config = msgspec.structs.replace(
        node.config, state_directory="/var/lib/hitless", runtime_directory="/run/hitless"
    )
    content = msgspec.toml.encode(config).replace(bytes(machine.root), b"")
    (directory / "node.toml").write_bytes(content)
    Path(config.initial_bundle).write_bytes(build_bundle(node, "1", "first").content)
    (machine.root / "etc/systemd/system/web.service").write_text(UNIT)
    machine.run_script(
        "cp deploy/hitless-node.service /etc/systemd/system/; systemctl enable --now hitless-node"
    )
    await node.wait_until_settled()
    yield node
    node.client.close()


async def get_unit_process(node):
    process = (await node.wait_until_settled())["web"]
    return process.release, process.pid


async def test_unit_switches_both_ways_and_outlives_the_node_agent(machine, node):
    assert (await node.switch_to(build_bundle(node, "2", TEXT), "up")).state == "succeeded"
    assert (machine.root / "run/web/text").read_text() == TEXT
    pid = machine.get_main_pid("web")
    machine.run_script("systemctl restart hitless-node")
    assert await get_unit_process(node) == ("2", pid)
    assert (await node.client.switch(node.name, "down", "1")).state == "succeeded"
    assert machine.run_script("cat /run/web/text /run/stopped") == "first1\n2"


@pytest.mark.parametrize(
    "script", ["cp /run/node-state.jsonl /var/lib/hitless/", "rm -r /var/lib/hitless/*"]
)
async def test_running_unit_outranks_an_old_or_empty_disk(machine, node, script):
    machine.run_script("cp /var/lib/hitless/node-state.jsonl /run/")
    assert (await node.switch_to(build_bundle(node, "2", "second"), "up")).state == "succeeded"
    pid = machine.get_main_pid("web")
    machine.run_script(f"systemctl stop hitless-node; {script}; systemctl start hitless-node")
    assert await get_unit_process(node) == ("2", pid)
    assert (await node.client.get_status(node.name)).selected == {"web": "2"}
    assert machine.run_script("cat /run/stopped") == "1"


async def test_unit_of_an_unknown_release_is_restarted_after_its_pre_stop_command(machine, node):
    pid = machine.get_main_pid("web")
    machine.run_script(
        "systemctl stop hitless-node; rm -r /{run,var/lib}/hitless/units\n"
        "systemctl start hitless-node"
    )
    release, new_pid = await get_unit_process(node)
    assert release == "1" and new_pid != pid
    assert machine.run_script("cat /run/stopped") == "1"


async def test_node_reports_its_status_while_systemctl_fails(machine, node):
    machine.run_script("mount --bind /bin/false /bin/systemctl")
    status = await node.client.get_status(node.name)
    assert (status.selected, status.processes) == ({"web": "1"}, ())


async def test_unit_that_does_not_become_ready_is_restored(machine, node):
    assert (await node.switch_to(build_bundle(node, "2", ""), "up")).state == "failed"
    assert (await get_unit_process(node))[0] == "1"
    assert machine.run_script("cat /run/web/text") == "first"


async def read_log_text(node, component=""):
    argument = msgspec.msgpack.encode(LogRequest(component=component))
    reply = await node.client.query(node.name, NODE_AGENT, LOGS_QUERY, argument)
    return "\n".join(msgspec.msgpack.decode(reply, type=LogReply).lines)


async def start_journal(machine, node):
    """The test machines' units otherwise write to files."""
    for name in ("systemd-journald.service", "systemd-journald.socket"):
        write_unit(machine, name, Path("/lib/systemd/system", name).read_text())
    machine.run_script(
        "rm /usr/lib/systemd/system/service.d/log.conf; systemctl daemon-reload\n"
        "systemctl start systemd-journald; systemctl restart hitless-node"
    )
    await node.wait_until_settled()


async def test_failed_switch_has_the_last_lines_from_the_journal(machine, node):
    await start_journal(machine, node)
    write_unit(machine, "web.service", UNIT.replace("printf", 'echo "text=$$TEXT."; printf'))
    outcome = await node.switch_to(build_bundle(node, "2", ""), "unit")
    assert outcome.detail.endswith("; its last lines: text=.")
    assert "text=." in await read_log_text(node, "web")

    process = {
        "name": "worker",
        "switch": "restart",
        "unit": "",
        "command": ["sh", "-c", "echo bad schema >&2; exec sleep 600"],
        "readiness_command": ["false"],
    }
    outcome = await node.switch_to(build_bundle(node, "3", "third", process), "process")
    assert outcome.detail.endswith("; its last lines: bad schema")
    assert "bad schema" in await read_log_text(node)
    assert "bad schema" not in await read_log_text(node, "web")


async def test_unit_is_started_again_after_systemd_has_given_up(machine, node):
    """A release that crashes at its start exhausts the unit's start limit."""
    unit = UNIT.replace("printf", '[ "$$TEXT" != crash ] || exit 1; printf') + "RestartSec=0\n"
    (machine.root / "etc/systemd/system/web.service").write_text(unit)
    machine.run_script("systemctl daemon-reload")
    assert (await node.switch_to(build_bundle(node, "2", "crash"), "up")).state == "failed"
    assert machine.run_script("cat /run/web/text") == "first"


async def test_unit_that_is_ready_after_its_start_timeout_is_reported_serving(machine, node):
    (machine.root / "etc/systemd/system/web.service").write_text(SLOW_UNIT)
    machine.run_script(
        "systemctl daemon-reload; systemctl stop web; systemctl restart hitless-node"
    )
    await asyncio.sleep(START_TIMEOUT_S + 3)
    [process] = (await node.client.get_status(node.name)).processes
    assert process.phase == "activating"
    machine.run_script("touch /run/proceed")
    assert await get_unit_process(node) == ("1", process.pid)


async def test_unit_whose_restore_is_late_is_reported_serving(machine, node):
    (machine.root / "etc/systemd/system/web.service").write_text(SLOW_UNIT)
    machine.run_script("systemctl daemon-reload")
    assert (await node.switch_to(build_bundle(node, "2", "second"), "up")).state == "failed"
    machine.run_script("touch /run/proceed")
    assert (await get_unit_process(node))[0] == "1"


def write_unit(machine, name, text):
    (machine.root / "etc/systemd/system" / name).write_text(text)
    machine.run_script("systemctl daemon-reload")


async def roll_back(node):
    assert (await node.client.switch(node.name, "down", "1")).state == "succeeded"


def list_active_units(machine, *names):
    return [
        name for name in names if not machine.try_script(f"systemctl is-active {name}").returncode
    ]


async def test_release_with_another_unit_stops_the_previous_one(machine, node):
    write_unit(machine, "web-2.service", UNIT)
    bundle = build_bundle(node, "2", "second", unit="web-2.service")
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    assert list_active_units(machine, "web", "web-2") == ["web-2"]
    await roll_back(node)
    assert list_active_units(machine, "web", "web-2") == ["web"]
    assert machine.run_script("cat /run/web/text /run/stopped") == "first1\n2"


async def test_pre_stop_command_runs_when_the_method_changes(machine, node):
    fields = {"switch": "restart", "unit": "", "command": ["sleep", "600"]}
    bundle = build_bundle(node, "2", "", **fields, readiness_command=["true"])
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    await roll_back(node)
    assert machine.run_script("cat /run/stopped") == "1\n2"


async def test_defective_pre_stop_command_does_not_block_the_rollback(machine, node):
    bundle = build_bundle(node, "2", "second", pre_stop_command=["ture"])
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    await roll_back(node)
    assert machine.run_script("cat /run/web/text /run/stopped") == "first1\n1"


async def test_unit_that_is_no_service_fails_its_switch_and_nothing_else(machine, node):
    write_unit(machine, "worker.target", "[Unit]")
    bundle = build_bundle(node, "2", "second", {"name": "worker", "unit": "worker.target"})
    assert "is not a service" in (await node.switch_to(bundle, "up")).detail
    await asyncio.sleep(2)
    assert machine.run_script("systemctl show -P NRestarts hitless-node") == "0"
    await roll_back(node)


async def test_restarted_unit_serves_only_once_it_is_ready_again(machine, node):
    write_unit(machine, "web.service", SLOW_UNIT)
    machine.run_script("systemctl restart web")
    await asyncio.sleep(2)
    for _ in range(2):
        [process] = (await node.client.get_status(node.name)).processes
        assert process.phase == "activating"
        await asyncio.sleep(1.5)
    machine.run_script("touch /run/proceed")
    assert await get_unit_process(node) == ("1", process.pid)


async def test_unit_that_an_interrupted_switch_has_added_is_stopped_by_the_rollback(machine, node):
    unit = "[Service]\nEnvironmentFile=/var/lib/hitless/units/worker.env\nExecStart=sleep 600"
    write_unit(machine, "worker.service", unit)
    worker = {"name": "worker", "unit": "worker.service", "readiness_command": ["false"]}
    switch = asyncio.create_task(node.switch_to(build_bundle(node, "2", "second", worker), "up"))
    await wait_until(lambda: list_active_units(machine, "worker"))
    machine.run_script("systemctl kill --kill-whom=main -sKILL hitless-node")
    await asyncio.gather(switch, return_exceptions=True)
    await call_with_retry(lambda: roll_back(node), node_retry_s=30)
    assert list_active_units(machine, "web", "worker") == ["web"]
    assert not (machine.root / "var/lib/hitless/units/worker.env").exists()


async def test_unit_that_ignores_sigterm_is_killed_after_its_stop_timeout(machine, node):
    write_unit(machine, "web.service", UNIT.replace("printf", 'trap "" TERM; printf'))
    bundle = build_bundle(node, "2", "second", stop_timeout_s=1)
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    await roll_back(node)
    assert machine.run_script("cat /run/web/text") == "first"


async def test_unit_is_reported_while_the_temporary_directory_is_full(machine, node):
    machine.run_script("mount -t tmpfs -o size=4k tmpfs /tmp; cat /dev/zero >/tmp/filler || true")
    [process] = (await node.client.get_status(node.name)).processes
    assert process.phase == "serving"


async def test_unit_that_the_node_lacks_does_not_block_the_rollback(machine, node):
    bundle = build_bundle(node, "2", "second", unit="absent.service")
    assert (await node.switch_to(bundle, "up")).state == "failed"
    await roll_back(node)
    assert machine.run_script("cat /run/web/text") == "first"


@pytest.mark.parametrize(
    ("directory", "key"),
    [("/etc/systemd/system", "WantedBy"), ("/opt", "WantedBy"), ("/opt", "RequiredBy")],
)
async def test_replaced_unit_does_not_start_at_a_boot_and_can_be_restored(
    machine, node, directory, key
):
    write_unit(machine, "web-2.service", UNIT)
    write_unit(machine, "web.service", f"{UNIT}[Install]\n{key}=multi-user.target\n")
    if directory == "/opt":
        machine.run_script("mv /etc/systemd/system/web.service /opt/")
    machine.run_script(f"systemctl enable {directory}/web.service")
    bundle = build_bundle(node, "2", "second", unit="web-2.service")
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    machine.run_script("systemctl daemon-reload")
    assert "web.service" not in machine.run_script(
        "systemctl show -P Wants,Requires multi-user.target"
    )
    await roll_back(node)
    assert list_active_units(machine, "web", "web-2") == ["web"]


async def test_replaced_unit_keeps_the_alias_that_its_release_names(machine, node):
    install = "[Install]\nWantedBy=multi-user.target\nAlias=shop.service\n"
    write_unit(machine, "web-2.service", UNIT + install)
    machine.run_script("systemctl enable web-2")
    bundle = build_bundle(node, "2", "second", unit="shop.service")
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    await roll_back(node)
    assert list_active_units(machine, "web", "web-2") == ["web"]
    assert machine.run_script("systemctl show -P Id shop") == "web-2.service"
    assert not list(machine.root.glob("etc/systemd/system/*.wants/web-2.service"))


async def test_unit_that_a_boot_has_started_does_not_outrank_the_selection(machine, node):
    """The files are those of a boot into release 2, in which systemd has started the unit."""
    machine.run_script("cp /var/lib/hitless/units/web.env /run/")
    assert (await node.switch_to(build_bundle(node, "2", "second"), "up")).state == "succeeded"
    machine.run_script(
        "systemctl stop hitless-node; cp /run/web.env /var/lib/hitless/units/\n"
        "rm -r /run/hitless/units; systemctl restart web; systemctl start hitless-node"
    )
    assert (await get_unit_process(node))[0] == "2"
    assert machine.run_script("cat /run/web/text") == "second"


async def test_renamed_component_keeps_its_unit(machine, node):
    files = "EnvironmentFile=-/var/lib/hitless/units/"
    unit = UNIT.replace("EnvironmentFile=", "EnvironmentFile=-") + f"{files}frontend.env\n"
    write_unit(machine, "web.service", unit)
    bundle = build_bundle(node, "2", "second", name="frontend")
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    assert machine.run_script("cat /run/web/text") == "second"
    await roll_back(node)
    assert machine.run_script("cat /run/web/text /run/stopped") == "first1\n2"
