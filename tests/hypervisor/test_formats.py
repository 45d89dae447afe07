import hashlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless.cloud.hypervisor.state import (
    HANDOFF_TYPES,
    ConnectionPhase,
    GuestInventory,
    GuestRecord,
    VolumeSnapshot,
    VolumeState,
)
from hitless.compat.codec import UnreadableFormatError
from hitless.releases.v1.handoff import STATE_CODEC as CODEC_V1
from hitless.releases.v2.handoff import STATE_CODEC as CODEC_V2
from hitless.releases.v3.handoff import STATE_CODEC as CODEC_V3
from tests.hypervisor.host import build_spec

CODECS = {1: CODEC_V1, 2: CODEC_V2, 3: CODEC_V3}
# A released format never changes. To change the state, add a release with a new version.
FINGERPRINTS = {1: "668e286c2764fa72", 2: "8876d7d4683ec9d2", 3: "8c5ff7e0ee37c552"}
STORE_FINGERPRINT = "1cb795df50d26c27"

volume_states = st.builds(
    VolumeState,
    st.text(max_size=4),
    st.sampled_from(ConnectionPhase),
    st.lists(st.binary(), max_size=2).map(tuple),
    st.binary(),
    st.binary(),
)


def compute_fingerprint(*wire_types):
    def describe(value):
        """Return the structure that determines the encoding, without class names."""
        if isinstance(value, msgspec.Struct):
            names = [name for name in value.__struct_fields__ if not name.startswith("default")]
            return [type(value).__name__, *(describe(getattr(value, name)) for name in names)]
        if isinstance(value, tuple):
            return list(map(describe, value))
        if isinstance(value, type):
            return [member.value for member in value] if value is ConnectionPhase else None
        return value

    description = repr(describe(msgspec.inspect.multi_type_info(wire_types)))
    return hashlib.sha256(description.encode()).hexdigest()[:16]


@pytest.mark.parametrize("version", CODECS)
def test_handoff_format_is_unchanged(version):
    formats = CODECS[version].formats_by_version[version]
    wire_types = [formats[kind].wire_type if kind in formats else kind for kind in HANDOFF_TYPES]
    assert compute_fingerprint(*wire_types) == FINGERPRINTS[version]


def test_store_format_is_unchanged():
    assert compute_fingerprint(GuestRecord) == STORE_FINGERPRINT


@settings(derandomize=True, max_examples=30, deadline=None)
@given(st.lists(volume_states, unique_by=lambda state: state.guest_id, max_size=4))
def test_adjacent_releases_exchange_state_in_the_older_format(volumes):
    record = GuestRecord(1, build_spec(0), "running", False, 42, 7, 0.5, None, None, b"state")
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
