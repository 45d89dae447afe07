"""The node agent's part in an upgrade of hitless itself."""

import asyncio
import concurrent.futures
from pathlib import Path

from hitless.linux.files import Buffer
from hitless.node.self_upgrade.daemons import list_daemons
from hitless.node.self_upgrade.installations import (
    find_installations,
    get_installations,
    get_running_version,
)
from hitless.node.self_upgrade.replacement import Replacement
from hitless.protocol.bundle import open_bundle
from hitless.protocol.installation import RELEASE_PREFIX, InstallationStatus, is_hitless_release
from hitless.protocol.node_api import NodeRefusedError, StepOutcome
from hitless.rpc.tasks import TaskSet, wait_for_exit


class InstallationSteps:
    def __init__(self, release_key: str) -> None:
        self._release_key = Path(release_key)
        self._installations = find_installations()
        # An installation takes seconds, and must not occupy the node agent's only other thread.
        self._executor = concurrent.futures.ThreadPoolExecutor(max_workers=1)
        self._tasks = TaskSet()

    def get_status(self) -> InstallationStatus:
        if (installations := self._installations) is None:
            return InstallationStatus(get_running_version())
        return InstallationStatus(
            installations.running_version,
            installations.get_selected_version(),
            installations.list_digests(),
            tuple(list_daemons(installations.root)),
        )

    async def stage_bundle(self, content: Buffer) -> None:
        def install_bundle() -> None:
            bundle = open_bundle(content, self._release_key.read_bytes())
            get_installations().install_bundle(bundle)

        await asyncio.get_running_loop().run_in_executor(self._executor, install_bundle)

    def get_staged_version(self, release: str) -> str:
        version, digests = release.removeprefix(RELEASE_PREFIX), get_installations().list_digests()
        if not (is_hitless_release(release) and version in digests):
            raise NodeRefusedError(f"{release!r} is not among the versions {sorted(digests)}")
        return version

    async def start_replacement(self, step_id: str, version: str) -> StepOutcome:
        """The result stands in the node state. `observe_step` overrides it while it can."""
        start_step = Replacement(get_installations()).start_step
        child = await asyncio.to_thread(start_step, step_id, version)  # It syncs a file.
        self._tasks.spawn(wait_for_exit(child.pid)).add_done_callback(lambda _: child.poll())
        return StepOutcome("interrupted")

    def observe_step(self, step_id: str) -> StepOutcome | None:
        if self._installations is None:
            return None
        return Replacement(self._installations).observe_step(step_id)
