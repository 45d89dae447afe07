"""A power loss can keep any sectors of the node state's last append from the disk."""

import pytest

from hitless.node.state import NodeState, NodeStateError, Selection, StepRecord
from hitless.protocol.node_api import StepOutcome

INTENT = StepRecord("step", StepOutcome("running"))


def write_state(path):
    """Return the acknowledged content, and that of the append after it."""
    state = NodeState(path)
    state.append(Selection({"a": "1"}))
    state.append(INTENT)
    acknowledged = path.read_bytes()
    state.append(Selection({"a": "2"}), StepRecord("step", StepOutcome("succeeded")))
    return acknowledged, path.read_bytes().removeprefix(acknowledged)


def test_append_without_its_first_sector_is_ignored(tmp_path):
    path = tmp_path / "state"
    acknowledged, appended = write_state(path)
    for size in range(1, len(appended) + 1):
        path.write_bytes(acknowledged + bytes(size) + appended[size:])
        state = NodeState(path)
        assert (state.selected, state.steps) == ({"a": "1"}, {"step": INTENT})
    path.write_bytes(acknowledged + bytes(1) + appended[1:])
    NodeState(path).append(Selection({"a": "3"}))
    assert NodeState(path).selected == {"a": "3"}


def test_zeros_in_an_earlier_append_are_an_error(tmp_path):
    path = tmp_path / "state"
    acknowledged, appended = write_state(path)
    path.write_bytes(acknowledged[:-5] + bytes(4) + b"\n" + appended)
    with pytest.raises(NodeStateError, match="line 4"):
        NodeState(path)
