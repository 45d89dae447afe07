"""Tenants that use Nova's API with no retries."""

import collections
import threading
import time
import uuid

from tests.openstack.cloud import wait_until
from tests.openstack.stubs import IMAGE

MAX_LOAD_S = 2400
LIVE_SERVER_COUNT = 10


class Load(threading.Thread):
    def __init__(self, cloud):
        super().__init__(daemon=True)
        self.compute = cloud.connect().compute
        self.errors = []
        self.stopping = threading.Event()

    def run(self):
        deadline = time.monotonic() + MAX_LOAD_S
        while not self.stopping.wait(1) and time.monotonic() < deadline:
            try:
                self._run_round()
            except Exception as error:
                self.errors.append(f"{time.strftime('%X')} {error!r}")


class Tenant(Load):
    """Creates, lists and deletes servers."""

    def __init__(self, cloud):
        super().__init__(cloud)
        self.flavor = self.compute.create_flavor(name=self.name, ram=512, vcpus=1, disk=1)
        self.live_ids, self.deleted_ids = collections.deque(), set()
        self.request_count = 0
        self.avoided_host = None  # Nova would queue the delete of a stopped compute's server.

    def create_server(self, **options):
        return self.compute.create_server(
            name="server",
            image_id=IMAGE["id"],
            flavor_id=self.flavor.id,
            networks="none",
            **options,
        ).id

    def create_active_server(self, host):
        server_id = self.create_server(availability_zone=f"nova:{host}")
        return self.compute.wait_for_server(self.compute.get_server(server_id), interval=0.5).id

    def list_servers(self):
        return {server.id: server for server in self.compute.servers()}

    def _run_round(self):
        self.live_ids.append(self.create_server())
        servers = self.list_servers()
        self.request_count += 2
        assert set(self.live_ids) <= servers.keys(), "a list lacks an accepted server"
        # Two deletes for each create, so that the backlog of a slow period shrinks again.
        for _ in range(min(2, len(self.live_ids) - LIVE_SERVER_COUNT)):
            oldest = servers[self.live_ids[0]]
            assert oldest.status != "ERROR", f"{oldest.id} failed: {oldest.fault}"
            if oldest.status == "ACTIVE" and oldest.compute_host != self.avoided_host:
                self.compute.delete_server(oldest, ignore_missing=False)
                self.deleted_ids.add(self.live_ids.popleft())
                self.request_count += 1
            else:
                self.live_ids.rotate(-1)


class VolumeTenant(Load):
    """Attaches a new volume to each server in turn, and detaches it."""

    def __init__(self, cloud, server_ids):
        super().__init__(cloud)
        self.volume_ids = set()
        self._cloud = cloud
        self._server_ids = collections.deque(server_ids)

    def _run_round(self):
        self._server_ids.rotate()
        server_id, volume_id = self._server_ids[0], str(uuid.uuid4())
        wait_until(lambda: self.compute.get_server(server_id).status == "ACTIVE")
        path = f"/servers/{server_id}/os-volume_attachments"
        request = {"volumeAttachment": {"volumeId": volume_id}}
        response = self.compute.post(path, json=request, microversion="2.79")
        assert response.ok, response.text
        self.volume_ids.add(volume_id)
        wait_until(lambda: volume_id in self._cloud.read_attached_volume_ids(), 60)
        response = self.compute.delete(f"{path}/{volume_id}")
        assert response.ok, response.text
