import time
from unittest.mock import AsyncMock

import pytest

from hitless.node.certificates.issuance import create_release_keys
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.hooks import RetryLater
from hitless.orchestrator.model.records import MaintenanceStarted
from hitless.orchestrator.model.state import JournalState, Maintenance
from hitless.protocol.bundle import pack_bundle
from hitless.protocol.node_api import StaleEpochError
from hitless.server.config import Hook
from hitless.server.leadership.hooks import CommandHooks
from hitless.server.storage.bundles import BundleDirectory

MANIFEST = b'format_version = 1\nrelease = "2"\nroles = []\ncomponents = []\n'


def test_directory_serves_only_one_validly_signed_bundle_for_each_release(tmp_path):
    keys = create_release_keys()
    (tmp_path / "release.pub").write_bytes(keys.public)
    bundles = BundleDirectory(str(tmp_path), str(tmp_path / "release.pub"))
    assert bundles.get("2") is None

    foreign_key = create_release_keys().private
    (tmp_path / "a.bundle").write_bytes(pack_bundle({"manifest.toml": MANIFEST}, foreign_key))
    with pytest.raises(RefusedError, match="signature"):
        bundles.get("2")

    (tmp_path / "b.bundle").write_bytes(pack_bundle({"manifest.toml": MANIFEST}, keys.private))
    assert [bundle.manifest.release for bundle in bundles.values()] == ["2"]

    files = {"manifest.toml": MANIFEST, "other": b""}
    (tmp_path / "c.bundle").write_bytes(pack_bundle(files, keys.private))
    with pytest.raises(RefusedError, match="2 bundles of release 2"):
        bundles.get("2")


async def test_hook_gets_the_host_as_text_and_its_failure_is_a_blocker():
    command = ("sh", "-c", 'echo "$HITLESS_HOST $HITLESS_RELEASE"; exit 1')
    hooks = CommandHooks(
        [
            Hook("raid", "check_host", command),
            Hook("slow", "before_host", ("sleep", "60"), timeout_s=0.05),
            Hook("notify", "after_host", ("true",)),
        ],
        AsyncMock(return_value=1),
    )
    [blocker] = await hooks.run("check_host", "$(id)", "2")
    assert (blocker.reason, blocker.subject) == ("step_failed", "$(id)/raid")
    assert "$(id) 2" in blocker.detail
    assert [item.subject for item in await hooks.run("before_host", "a", "2")] == ["a/slow"]
    assert await hooks.run("after_host", "a", "2") == []


async def test_each_hook_needs_a_confirmed_epoch(tmp_path):
    hook = Hook("log", "before_host", ("sh", "-c", f"echo $HITLESS_EPOCH >>{tmp_path}/epochs"))
    confirm_epoch = AsyncMock(side_effect=[ConnectionError(), 7, StaleEpochError()])
    with pytest.raises(StaleEpochError):
        await CommandHooks([hook, hook], confirm_epoch).run("before_host", "a", "2")
    assert (tmp_path / "epochs").read_text() == "7\n"


async def test_only_a_before_host_hook_can_answer_later_and_each_gets_the_guests():
    command = ("sh", "-c", 'echo "$HITLESS_GUESTS" | tr "\\n" +; exit 75')
    start = MaintenanceStarted("a", "host", "reboot")
    state = JournalState(maintenances={"a": Maintenance(start, 1, 0, b"", guest_ids=("g 1", "g2"))})
    hooks = CommandHooks(
        [
            Hook("ask", "before_host", command, retry_delay_s=900),
            Hook("log", "after_host", command),
        ],
        AsyncMock(return_value=1),
        lambda: state,
    )
    earliest = time.time() + 900
    [later] = await hooks.run("before_host", "a", "2")
    assert earliest <= later.retry_time <= time.time() + 900
    assert later.detail.endswith("g 1+g2+")
    [failure] = await hooks.run("after_host", "a", "2")
    assert not isinstance(failure, RetryLater)
