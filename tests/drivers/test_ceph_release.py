"""deploy/ceph on a mock of Ceph. `make test-libvirt` runs it on a real cluster."""

import json
import types

import pytest

from hitless.orchestrator.driver import Guarantees
from hitless.orchestrator.planning.planner import build_upgrade_steps
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from tests.deployment.machines import REPOSITORY

RELEASES = REPOSITORY / "deploy/ceph/releases"
VERSION = "ceph version {}.2.7 (0123) name (stable)"


class Node:
    """Has osd.1 of three OSDs. A reply that is an exception is raised."""

    def __init__(self, release, directory):
        path = RELEASES / release / "ceph_node.py"
        self.program = program = types.ModuleType("ceph_node")
        program.__file__ = path
        exec(path.read_text(), vars(program))  # An import would write bytecode into the release.
        (directory / "osd/ceph-1").mkdir(parents=True)
        (directory / "osd/ceph-1/keyring").touch()
        program.DATA_DIRECTORY = program.UNIT_DIRECTORY = directory
        program.WAIT_TIMEOUT_S = program._REQUEST_TIMEOUT_S = program.PROBE_TIMEOUT_S = 0
        program.run_program, program.query_daemon = self._run_program, self._query_daemon
        self.osds = [{"osd": n, "up": 1, "in": 1, "up_from": 20, "state": []} for n in range(3)]
        self.osds[1]["state"] = ["noout"]  # Its cordon.
        self.group = {"pgid": "2.a", "state": "active+clean", "reported_epoch": 21}
        self.pool = {"pool_name": "volumes", "size": 3, "min_size": 2}
        monitors = [{"name": name} for name in "abc"]
        self.commands, self.running_version = [], 16
        self.replies = {
            "osd dump": {"osds": self.osds, "pools": [self.pool], "require_osd_release": "reef"},
            "mon dump": {"min_mon_release": 18, "min_mon_release_name": "reef", "mons": monitors},
            "quorum_status": {"monmap": {"mons": monitors}, "quorum_names": ["a", "b", "c"]},
            "status": {"pgmap": {"pgs_by_state": [{"state_name": "active+clean", "count": 1}]}},
            "osd count-metadata osd_objectstore": {"bluestore": 3},
            "pg ls-by-osd osd.1": {"pg_ready": True, "pg_stats": [self.group]},
            "versions": {kind: {VERSION.format(18): 3} for kind in ("mon", "mgr", "osd")},
        }

    def _run_program(self, *command):
        if command[-1] == "--version":
            return VERSION.format(18)
        text = " ".join(item for item in command if item != "ceph" and not item.startswith("--"))
        self.commands.append(text)
        if text.endswith("set-group noout osd.1"):
            self.osds[1]["state"] = [] if "unset" in text else ["noout"]
        if text.startswith("systemctl restart"):
            self.running_version = 18
        if isinstance(reply := self.replies.get(text, 0), Exception):
            raise reply
        return reply if isinstance(reply, str) else json.dumps(reply)

    def _query_daemon(self, kind, name, prefix):
        return {"version": f"{self.running_version}.2.7", "state": "active"}

    def has_restarted(self):
        return "systemctl restart ceph-osd@1.service" in self.commands


@pytest.fixture
def node(tmp_path):
    return Node("18", tmp_path)


def test_plan_has_the_documented_order_and_holds_before_the_first_monitor():
    manifest = load_toml(RELEASES / "18/manifest.toml", Manifest)
    assert [step.name for step in build_upgrade_steps(manifest, Guarantees(True))][2:] == [
        *("expand:check-cluster", "hold", "role:mon/mon", "role:mon/mgr", "role:mon", "role:osd"),
        *("activate", "commit_contract", "contract:require-osd-release"),
    ]
    initial = load_toml(RELEASES / "16/manifest.toml", Manifest)
    assert (initial.components, initial.commands) == (manifest.components, manifest.commands)


def test_osd_restarts_only_if_it_may_stop_with_those_of_other_maintenances(node):
    node.osds[2]["state"] = ["noout"]
    node.replies["osd ok-to-stop 1 2"] = node.program.StepError("3 PGs would become offline")
    with pytest.raises(SystemExit, match="switch-osd: after 0 s, 3 PGs would become offline"):
        node.program.main(["switch-osd"])
    assert not node.has_restarted()
    node.osds[2]["state"] = []
    node.program.main(["switch-osd"])
    assert node.has_restarted()


@pytest.mark.parametrize(
    ("other_id", "is_up", "keeps_flag"), [(0, 1, False), (2, 1, True), (0, 0, True)]
)
def test_nodes_that_share_a_group_take_turns(node, other_id, is_up, keeps_flag):
    node.osds[other_id]["state"], node.osds[1]["up"] = ["noout"], is_up
    query = f"osd ok-to-stop {min(other_id, 1)} {max(other_id, 1)}"
    node.replies[query] = node.program.StepError("1 PGs would become offline")
    with pytest.raises(SystemExit, match="1 PGs would become offline"):
        node.program.main(["wait-ok-to-stop"])
    assert bool(node.osds[1]["state"]) == keeps_flag
    node.osds[other_id]["state"] = []
    node.program.WAIT_TIMEOUT_S, node.program._POLL_INTERVAL_S = 60, 0
    node.program.main(["wait-ok-to-stop"])
    assert (node.osds[1]["state"], node.commands[-1]) == (["noout"], "osd ok-to-stop 1")


def test_osd_waits_for_the_last_monitor(node):
    node.replies["mon dump"]["min_mon_release"] = 16
    with pytest.raises(SystemExit, match="min_mon_release is 16"):
        node.program.main(["switch-osd"])
    assert not node.has_restarted()


def test_previous_release_restarts_nothing_on_the_new_packages(tmp_path):
    node = Node("16", tmp_path)
    with pytest.raises(SystemExit, match="ceph-osd 18 is installed, not 16"):
        node.program.main(["switch-osd"])
    assert not node.has_restarted()


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({"reported_epoch": 19}, "2.a of osd.1 is not reported since the restart"),
        ({"state": "active+recovering+degraded"}, r"is active\+recovering"),
        ({"state": "activating"}, "is activating"),
    ],
)
def test_node_is_not_done_before_its_groups_have_recovered(node, change, expected):
    node.program.main(["wait-recovered"])
    node.group.update(change)
    with pytest.raises(SystemExit, match=expected):
        node.program.main(["wait-recovered"])


def test_contract_refuses_an_old_osd_that_no_inventory_has(node):
    node.replies["versions"]["osd"][VERSION.format(16)] = 1
    with pytest.raises(SystemExit, match="1 of the osd daemons run ceph version 16"):
        node.program.main(["require-osd-release"])
    assert "osd require-osd-release reef" not in node.commands


def test_probe_ignores_a_masked_osd(node, tmp_path):
    with pytest.raises(SystemExit, match=r"osd\.1 runs version 16\.2\.7, not 18"):
        node.program.main(["probe-osd"])
    (tmp_path / "ceph-osd@1.service").symlink_to("/dev/null")
    node.program.main(["probe-osd"])


@pytest.mark.parametrize(
    ("query", "change", "expected"),
    [
        ("mon dump", {"mons": [{"name": "a"}, {"name": "b"}]}, "a quorum of 2 monitors"),
        (
            "osd dump",
            {"pools": [{"pool_name": "scratch", "size": 2, "min_size": 2}]},
            "pool 'scratch' has size=2 and min_size=2",
        ),
        ("osd count-metadata osd_objectstore", {"filestore": 1}, "1 OSDs use FileStore"),
    ],
)
def test_cluster_that_could_not_finish_is_refused_before_the_hold(node, query, change, expected):
    node.program.main(["check-cluster"])
    node.replies[query].update(change)
    with pytest.raises(SystemExit, match=expected):
        node.program.main(["check-cluster"])


def test_infinite_score_of_reef_is_read_and_other_output_is_named(node):
    document = json.dumps(node.replies["osd dump"])
    node.replies["osd dump"] = document[:-1] + ',"score_acting":inf,"score_stable":-nan}'
    node.program.main(["wait-recovered"])
    node.replies["osd dump"] = "Welcome"
    with pytest.raises(SystemExit, match="`ceph osd dump` printed no JSON"):
        node.program.main(["wait-recovered"])
