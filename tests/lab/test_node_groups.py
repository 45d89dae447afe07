"""The control groups of a lab's nodes."""

import subprocess
import sys
import uuid

import pytest

from hitless_cloud.linux.cgroups import DEFAULT_WEIGHT, find_own_group

pytestmark = pytest.mark.skipif(find_own_group() is None, reason="needs the CPU controller")

LAB_PROGRAM = """
import sys, types
from hitless_cloud.linux.cgroups import find_own_group
from hitless_lab.launcher.cpu_shares import NodeGroups
find_own_group().get_child(sys.argv[1]).add_calling_thread()
groups = NodeGroups(is_enabled=True)
print(groups.create_group(types.SimpleNamespace(name="host-0")).path.split("/")[-2], flush=True)
sys.stdin.read()
groups.close()
"""


def start_lab(parent_name):
    """Return the process, which exits at the end of its input, and the name of its group."""
    command = [sys.executable, "-c", LAB_PROGRAM, parent_name]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    return process, process.stdout.readline().strip()


def test_next_lab_removes_only_the_groups_of_a_killed_lab(request):
    parent_name = f"hitless-test-{uuid.uuid4().hex}"
    parent = find_own_group().create_child(parent_name, DEFAULT_WEIGHT)
    request.addfinalizer(parent.remove_tree)
    (running, running_name), (killed, _) = start_lab(parent_name), start_lab(parent_name)
    killed.kill()
    killed.communicate()
    newest, newest_name = start_lab(parent_name)
    with running, newest:
        assert set(parent.list_children()) == {running_name, newest_name}
    assert parent.list_children() == []
