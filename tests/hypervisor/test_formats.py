import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless_cloud.compat.codec import UnreadableFormatError
from hitless_cloud.releases.v1.handoff import STATE_CODEC as CODEC_V1
from hitless_cloud.releases.v2.handoff import STATE_CODEC as CODEC_V2
from hitless_cloud.releases.v3.handoff import STATE_CODEC as CODEC_V3
from hitless_cloud.services.hypervisor.state import (
    ConnectionPhase,
    GuestInventory,
    GuestRecord,
    VolumeSnapshot,
    VolumeState,
)
from tests.hypervisor.host import build_spec

CODECS = {1: CODEC_V1, 2: CODEC_V2, 3: CODEC_V3}

volume_states = st.builds(
    VolumeState,
    st.text(max_size=4),
    st.sampled_from(ConnectionPhase),
    st.lists(st.binary(), max_size=2).map(tuple),
    st.binary(),
    st.binary(),
)


@settings(derandomize=True, max_examples=30, deadline=None)
@given(st.lists(volume_states, unique_by=lambda state: state.guest_id, max_size=4))
def test_adjacent_releases_exchange_state_in_the_older_format(volumes):
    record = GuestRecord(1, build_spec(0), "running", False, 42, 7, 3, 0.5, None, None, b"state")
    for value in (VolumeSnapshot(tuple(volumes)), GuestInventory((record,))):
        for sender, receiver in ((1, 2), (2, 1), (2, 3), (3, 2), (3, 3)):
            version = min(sender, receiver)
            content = CODECS[sender].encode(value, version)
            assert CODECS[receiver].decode(content, type(value), version) == value


@pytest.mark.parametrize("version", [2, 3])
def test_older_release_cannot_read_the_newer_format(version):
    content = CODECS[version].encode(VolumeSnapshot(()), version)
    with pytest.raises(UnreadableFormatError):
        CODECS[version - 1].decode(content, VolumeSnapshot, version - 1)
