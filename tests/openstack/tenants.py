"""Clients of every API. None retries, and each follows an accepted request to its effect."""

import collections
import functools
import secrets
import threading
import time

import httpx

from tests.openstack.guests import RESOURCE_NAME, is_listening
from tests.openstack.settings import CREDENTIALS, ENDPOINTS
from tests.openstack.waiting import Workers, wait_until

EFFECT_TIMEOUT_S = 180
_READ_PATHS = {
    "identity": "/projects",
    "placement": "/resource_providers",
    "image": "/v2/images",
    "block-storage": "/volumes",
    "network": "/v2.0/networks",
    "compute": "/servers",
}


class Tenants(Workers):
    def __init__(self, cloud):
        cycles = [self._cycle_token, self._cycle_trait, self._cycle_image, self._cycle_volume]
        cycles += [self._cycle_backup, self._cycle_port, self._cycle_server]
        super().__init__(
            "API",
            *map(self._build_loop, cycles),
            *(self._build_loop(self._send, name, "GET", p) for name, p in _READ_PATHS.items()),
        )
        self.request_counts = collections.Counter()
        self.failed_request_counts = collections.Counter()
        self.cycle_counts = collections.Counter(dict.fromkeys((c.__name__ for c in cycles), 0))
        self._lock = threading.Lock()
        connection = cloud.connect()
        self._image_id = connection.image.find_image(RESOURCE_NAME).id
        self._flavor_id = connection.compute.find_flavor(RESOURCE_NAME).id
        self._network_id = connection.network.find_network(RESOURCE_NAME).id
        self._client = httpx.Client(
            headers={"X-Auth-Token": connection.auth_token},
            timeout=120,
            trust_env=False,
        )

    def _build_loop(self, function, *arguments):
        @functools.wraps(function)
        def run_loop():
            for _ in self.iterate(0.5 if arguments else 2):
                with self.record_failure(function.__name__):
                    function(*arguments)
                    if not arguments:
                        self.cycle_counts[function.__name__] += 1

        return run_loop

    def _send(self, service, method, path, json=None, *, may_be_missing=False, **options):
        if service == "placement":
            options["headers"] = {"OpenStack-API-Version": "placement 1.39"}
        is_success = False
        try:
            response = self._client.request(method, ENDPOINTS[service] + path, json=json, **options)
            is_success = response.is_success or (may_be_missing and response.status_code == 404)
        finally:
            with self._lock:
                self.request_counts[service] += 1
                self.failed_request_counts[service] += not is_success
        assert is_success, f"{service} {method} {path}: {response.status_code} {response.text:.200}"
        return response

    def _wait_for_status(self, service, path, expected_status):
        """`expected_status` is None for a resource that must disappear."""

        def has_status():
            time.sleep(0.5)
            response = self._send(service, "GET", path, may_be_missing=expected_status is None)
            if response.status_code == 404:
                return True
            [resource] = response.json().values()
            assert "error" not in resource["status"].lower(), f"{path}: {resource.get('fault')}"
            return resource["status"] == expected_status

        wait_until(has_status, EFFECT_TIMEOUT_S, f"status {expected_status} of {path}")

    def _delete(self, service, path):
        self._send(service, "DELETE", path)
        self._wait_for_status(service, path, None)

    def _cycle_token(self):
        domain = {"domain": {"name": "Default"}}
        user = {"name": CREDENTIALS["username"], "password": CREDENTIALS["password"], **domain}
        body = {"auth": {"identity": {"methods": ["password"], "password": {"user": user}}}}
        token = self._send("identity", "POST", "/auth/tokens", body).headers["X-Subject-Token"]
        self._send("identity", "GET", "/auth/tokens", headers={"X-Subject-Token": token})

    def _cycle_trait(self):
        path = f"/traits/CUSTOM_{secrets.token_hex(8).upper()}"
        for method in ("PUT", "GET", "DELETE"):
            self._send("placement", method, path)

    def _cycle_image(self):
        body = {"name": "tenant", "disk_format": "raw", "container_format": "bare"}
        path = self._send("image", "POST", "/v2/images", body).json()["self"]
        data, headers = secrets.token_hex(32768), {"Content-Type": "application/octet-stream"}
        self._send("image", "PUT", f"{path}/file", content=data, headers=headers)
        assert self._send("image", "GET", f"{path}/file").text == data
        self._send("image", "DELETE", path)

    def _cycle_port(self):
        body = {"port": {"name": "tenant", "network_id": self._network_id}}
        port_id = self._send("network", "POST", "/v2.0/ports", body).json()["port"]["id"]
        for method in ("GET", "DELETE"):
            self._send("network", method, f"/v2.0/ports/{port_id}")

    def _create_volume(self):
        body = {"volume": {"name": "tenant", "size": 1}}
        volume_id = self._send("block-storage", "POST", "/volumes", body).json()["volume"]["id"]
        self._wait_for_status("block-storage", f"/volumes/{volume_id}", "available")
        return volume_id

    def _cycle_volume(self):
        self._delete("block-storage", f"/volumes/{self._create_volume()}")

    def _cycle_backup(self):
        volume_id = self._create_volume()
        body = {"backup": {"name": "tenant", "volume_id": volume_id}}
        backup_id = self._send("block-storage", "POST", "/backups", body).json()["backup"]["id"]
        for path in (f"/backups/{backup_id}", f"/volumes/{volume_id}"):
            self._wait_for_status("block-storage", path, "available")
        for path in (f"/backups/{backup_id}", f"/volumes/{volume_id}"):
            self._delete("block-storage", path)

    def _cycle_server(self):
        server = {
            "name": "tenant",
            "imageRef": self._image_id,
            "flavorRef": self._flavor_id,
            "networks": [{"uuid": self._network_id}],
            "security_groups": [{"name": RESOURCE_NAME}],
        }
        server = self._send("compute", "POST", "/servers", {"server": server}).json()["server"]
        path = f"/servers/{server['id']}"
        volume_id = self._create_volume()
        self._wait_for_status("compute", path, "ACTIVE")
        addresses = self._send("compute", "GET", f"{path}/ips").json()["addresses"]
        address = addresses[RESOURCE_NAME][0]["addr"]
        wait_until(lambda: is_listening(address), EFFECT_TIMEOUT_S, f"the boot of {path}")
        attachment = {"volumeAttachment": {"volumeId": volume_id}}
        self._send("compute", "POST", f"{path}/os-volume_attachments", attachment)
        self._wait_for_status("block-storage", f"/volumes/{volume_id}", "in-use")
        self._send("compute", "DELETE", f"{path}/os-volume_attachments/{volume_id}")
        self._wait_for_status("block-storage", f"/volumes/{volume_id}", "available")
        self._delete("compute", path)
        self._delete("block-storage", f"/volumes/{volume_id}")
