"""Sends requests to OpenStack's APIs, through openstacksdk."""

import asyncio
import concurrent.futures
from collections.abc import Callable
from http import HTTPStatus
from typing import Any

import keystoneauth1.exceptions
import openstack.config
import openstack.connection
import openstack.exceptions

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.node_api import StaleEpochError
from hitless_openstack.node.holds import EPOCH_HEADER, SUPERSEDED_REPLY

_MICROVERSIONS = {"compute": "2.68", "placement": "1.28"}
_REQUEST_TIMEOUT_S = 30
_RETRYABLE_STATUSES = (401, 408, 429)
_MAX_CONCURRENT_REQUEST_COUNT = 10  # The size of the SDK's connection pool.


class RequestRefusedError(BlockedError):
    def __init__(self, request: str, status_code: int, text: str) -> None:
        super().__init__(Blocker("step_failed", request, f"HTTP {status_code}: {text[:300]}"))
        self.status_code = status_code


class Client:
    """Raises ConnectionError if a request may be repeated, and otherwise RequestRefusedError."""

    def __init__(self, clouds_file: str, cloud: str) -> None:
        try:
            loader = openstack.config.OpenStackConfig(config_files=[clouds_file])
            region = loader.get_one(cloud, api_timeout=_REQUEST_TIMEOUT_S)
        except openstack.exceptions.ConfigException as error:
            raise ConfigurationError(f"clouds_file={clouds_file!r}: {error}") from None
        self._connection = openstack.connection.Connection(config=region)
        self._executor = concurrent.futures.ThreadPoolExecutor(_MAX_CONCURRENT_REQUEST_COUNT)
        self._epoch_headers: dict[str, str] = {}
        self._epoch = 0
        self._fencing: asyncio.Task[int] | None = None

    def set_epoch(self, epoch: int, fencing: asyncio.Task[int]) -> None:
        """Later requests name `epoch`, and wait until `fencing` has returned the latest epoch.

        They raise StaleEpochError if HAProxy knows a later one. After the loss of the database,
        that makes the election raise the epoch.
        """
        self._epoch = epoch
        self._epoch_headers, self._fencing = {EPOCH_HEADER: str(epoch)}, fencing

    async def has_service(self, service: str) -> bool:
        def search_catalog() -> bool:
            region, service_type = self._connection.config, service.replace("_", "-")
            try:
                return bool(
                    region.get_endpoint(service_type)
                    or self._connection.session.get_endpoint(
                        service_type=service_type, interface=region.get_interface(service_type)
                    )
                )
            except keystoneauth1.exceptions.EndpointNotFound:
                return False

        return bool(await self._call(f"the catalog's entry for {service}", search_catalog))

    async def find(self, service: str, path: str, method: str = "GET", **options: Any) -> Any:
        """Return None for HTTP 404."""
        try:
            return await self.request(service, method, path, **options)
        except RequestRefusedError as error:
            if error.status_code != HTTPStatus.NOT_FOUND:
                raise
            return None

    async def request(self, service: str, method: str, path: str, **options: Any) -> Any:
        options.setdefault("microversion", _MICROVERSIONS.get(service))
        options["headers"] = dict(self._epoch_headers)
        if fencing := self._fencing:
            if not fencing.done():
                await asyncio.wait([fencing])
            if not (fencing.cancelled() or fencing.exception()) and fencing.result() > self._epoch:
                raise StaleEpochError(f"HAProxy knows the epoch {fencing.result()}")
        response = await self._call(
            f"{method} {path}",
            lambda: getattr(self._connection, service).request(path, method, **options),
        )
        if response.status_code >= 500 or response.status_code in _RETRYABLE_STATUSES:
            raise ConnectionError(f"{method} {path}: HTTP {response.status_code}")
        if not response.ok:
            if response.text == SUPERSEDED_REPLY:
                raise StaleEpochError(f"{method} {path}: {SUPERSEDED_REPLY}")
            raise RequestRefusedError(f"{method} {path}", response.status_code, response.text)
        return response.json() if response.content else None

    async def _call(self, description: str, function: Callable[[], Any]) -> Any:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function)
        except (
            keystoneauth1.exceptions.ClientException,
            openstack.exceptions.SDKException,
        ) as error:
            raise ConnectionError(f"{description}: {error}") from None
