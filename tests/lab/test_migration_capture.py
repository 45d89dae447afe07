"""V1's evidence includes the migration streams between two releases."""

import struct

import msgspec
import pytest

from hitless_lab.checker.history import load_history
from hitless_lab.probes.decoders import run_decoder
from tests.lab.test_runs import SMALL_LOAD
from tests.support.lab import run_scenario_file, write_scenario

pytestmark = pytest.mark.lab


def test_streams_are_decoded_by_the_code_of_their_receiver(tmp_path):
    fleet = {"reboot_required_ranges": [[0, 2]], "host_count": 3, "reboot_duration_s": 1}
    fleet["host_classes"] = [{"count": 3, "memory_mib": 64}]
    run_scenario_file(write_scenario(tmp_path, "drain-serial", fleet=fleet, **SMALL_LOAD), tmp_path)

    messages = load_history(tmp_path / "lab").messages
    methods = {item.method for item in messages if item.is_between_releases}
    assert methods >= {"Hello", "Pages", "EndRound", "Checkpoint", "Forward", "Accepted"}

    body = msgspec.msgpack.encode({"unknown": 1})
    stream = struct.pack("!BHI", 0, 1, len(body)) + body
    output = run_decoder("stream_decoder.py", tmp_path / "lab/release-2.zip", 2, stream)
    [(_, _, error)] = msgspec.msgpack.decode(output)
    assert "unknown" in error
