"""Sends the probe tenant's requests to each API replica directly, and checks the answers."""

import asyncio
import contextlib
import dataclasses
import itertools
import random
import re
import ssl
import time
import uuid
from collections.abc import Awaitable, Callable, Iterator

import msgspec

from hitless_cloud.driver.probes.api_connection import ApiConnection, ApiReply
from hitless_cloud.driver.probes.context import ProbeContext, ProbeGuest
from hitless_cloud.driver.probes.measurements import (
    API_LIFECYCLE_ERRORS,
    API_READ_ERRORS,
    API_READ_LATENCY,
    API_RESOURCE_ERRORS,
    API_WRITE_ERRORS,
    API_WRITE_LATENCY,
)
from hitless_cloud.services.store import probes

# 1% of errors in writes alone is then 9 failures in 30 s.
_CYCLE_INTERVAL_S = 1 / 30
_ROUTE_REFRESH_CYCLE_COUNT = 150
_RESOURCE_CYCLE_COUNT = 30  # The deletion of a volume changes the ledger.
_RESOURCES: tuple[tuple[str, dict[str, object]], ...] = (
    ("/v1/volumes", {"size_gb": 1}),
    ("/v1/groups", {"scope": "rack"}),
)
_UNSCHEDULABLE_POOL = "hitless-probe"
_SPECIAL_TEXT = " '\"\\%_=,;\n\tÄß漢\U0001f600"
_NAME_PATTERN = re.compile(r"probe-([0-9]{1,10})-")


SendRequest = Callable[..., Awaitable[ApiReply]]  # Takes the method, the path and any body.


class _Fields(msgspec.Struct, frozen=True):
    """What a write sets. A release may store each of them in other columns."""

    name: str
    label: str
    priority: int


def _build_fields(number: int) -> _Fields:
    """Successive writes cover the limits of each field, where a schema change tends to fail."""
    name, key = f"probe-{number}-", f"key{number}"
    variants = (
        (name, f"{key}=value={number}", number),
        (name.ljust(255, "n"), f"{key:.<63}={'v' * 255}", 2**31 - 1),
        ("", "", number),
        ((name + _SPECIAL_TEXT * 255)[:255], f"{key}={(_SPECIAL_TEXT * 255)[:255]}", 0),
        (f" {name} ", f"{key.upper()}=", number),
    )
    return _Fields(*variants[number % len(variants)])


def _decode_number(content: bytes) -> int:
    """Return the number of the write that a server reflects, or -1 if its fields disagree."""
    with contextlib.suppress(msgspec.DecodeError):
        fields = msgspec.json.decode(content, type=_Fields)
        match = _NAME_PATTERN.search(fields.name)
        if fields == _build_fields(number := int(match[1]) if match else fields.priority):
            return number
    return -1


class _Resource(msgspec.Struct):
    id: uuid.UUID


class _Page(msgspec.Struct):
    items: list[_Resource]
    next: uuid.UUID | None


class _OpenApiDocument(msgspec.Struct):
    paths: dict[str, dict[str, msgspec.Raw]]


@dataclasses.dataclass
class _Record:
    """A server that never runs, and that one replica writes."""

    server_id: str
    acknowledged_number: int = 0


class ApiProber:
    def __init__(self, context: ProbeContext, tls_context: ssl.SSLContext, token: str) -> None:
        self.addresses: dict[str, str] = {}  # HOST:PORT of each replica that is in service.
        self.server_ids: set[str] = set()  # Those in use. The session deletes any other.
        self._context = context
        self._tls_context = tls_context
        self._token = token
        self._records: dict[str, _Record] = {}  # By the replica that writes it.
        self._request_numbers = itertools.count()
        self._create_numbers = itertools.count()

    async def create_server(self, **fields: object) -> ProbeGuest | None:
        """The server stays pending, since no host has its pool."""
        body = msgspec.structs.asdict(_build_fields(next(self._create_numbers)))
        body |= {"pool": _UNSCHEDULABLE_POOL, "migratable": False} | fields
        reply = await self.change_server("POST", "/v1/servers", body)
        with contextlib.suppress(msgspec.DecodeError):
            server = msgspec.json.decode(reply.content, type=dict[str, object])
            guest = msgspec.convert(server | msgspec.to_builtins(fields), ProbeGuest)
            self.server_ids.add(guest.id)
            return guest
        return None

    async def create_group(self) -> str | None:
        reply = await self.change_server("POST", "/v1/groups", {"scope": "host"})
        with contextlib.suppress(msgspec.DecodeError):
            return str(msgspec.json.decode(reply.content, type=_Resource).id)
        return None

    async def change_server(self, method: str, path: str, body: object = None) -> ApiReply:
        """Send an infrequent write to a random replica, on a new connection."""
        if not (replicas := sorted(self.addresses)):
            return ApiReply(False, b"", 0)
        replica = random.choice(replicas)
        with self._open_client(replica) as send_request:
            reply = await send_request(method, path, body)
        self._context.measurements.record_outcome(
            replica, API_LIFECYCLE_ERRORS, has_failed=not reply.is_success
        )
        return reply

    async def probe_replica(self, replica: str) -> None:
        """One request at a time: an idle connection would delay the API's stop."""
        paths = ["/v1/servers"]
        with self._open_client(replica) as send_request:
            for number in itertools.count():
                due_at = time.monotonic() + _CYCLE_INTERVAL_S
                if number % _ROUTE_REFRESH_CYCLE_COUNT == 0:
                    paths = await _fetch_readable_paths(send_request) or paths
                if record := self._records.get(replica) or await self._create_record(replica):
                    await self._write_record(send_request, replica, record)
                    writers = sorted(self._records)
                    await self._read_record(send_request, replica, writers[number % len(writers)])
                await self._read_path(send_request, replica, paths[number % len(paths)], record)
                if number % _RESOURCE_CYCLE_COUNT == 0:
                    index = number // _RESOURCE_CYCLE_COUNT
                    await self._probe_resource(send_request, replica, index)
                    await self._probe_pages(send_request, replica)
                await asyncio.sleep(due_at - time.monotonic())

    async def _probe_pages(self, send_request: SendRequest, replica: str) -> None:
        """A page of one server and the following page must list every record once, in order."""
        record_ids = {record.server_id for record in self._records.values()}
        is_correct = False
        with contextlib.suppress(msgspec.DecodeError):
            pages = [await _fetch_page(send_request, "limit=1")]
            if pages[0].next:
                pages.append(await _fetch_page(send_request, f"limit=1000&after={pages[0].next}"))
            ids = [str(item.id) for page in pages for item in page.items]
            is_ordered = ids == sorted(set(ids))
            is_correct = is_ordered and len(pages[0].items) <= 1 and record_ids <= set(ids)
        self._context.measurements.record_outcome(
            replica, API_RESOURCE_ERRORS, has_failed=not is_correct
        )

    async def _probe_resource(self, send_request: SendRequest, replica: str, index: int) -> None:
        """Create a volume or a group twice with one key, then read and delete it."""
        path, fields = _RESOURCES[index % len(_RESOURCES)]
        body = {"name": _build_fields(index).name, **fields}
        key, is_correct = str(uuid.uuid4()), False
        first, repeated = [await send_request("POST", path, body, key) for _ in range(2)]
        with contextlib.suppress(msgspec.DecodeError):
            path += f"/{msgspec.json.decode(first.content, type=_Resource).id}"
            anonymous = await send_request("GET", path, token="invalid-token-of-a-probe")
            stored, deletion, deleted = [
                await send_request(method, path) for method in ("GET", "DELETE", "GET")
            ]
            values = msgspec.json.decode(stored.content, type=dict[str, object])
            is_correct = (
                values == msgspec.json.decode(repeated.content)
                and body.items() <= values.items()
                and deletion.is_success
                and not (anonymous.is_success or deleted.is_success)
            )
        self._context.measurements.record_outcome(
            replica, API_RESOURCE_ERRORS, has_failed=not is_correct
        )

    @contextlib.contextmanager
    def _open_client(self, replica: str) -> Iterator[SendRequest]:
        connection = ApiConnection(self.addresses[replica], replica, self._tls_context)

        async def send_request(
            method: str, path: str, body: object = None, idempotency_key: str = "", token: str = ""
        ) -> ApiReply:
            headers = {"Authorization": f"Bearer {token or self._token}"}
            headers |= {"Idempotency-Key": idempotency_key} if idempotency_key else {}
            content = b"" if body is None else msgspec.json.encode(body)
            return await connection.send_request(method, path, headers, content)

        with contextlib.closing(connection):
            yield send_request

    async def _create_record(self, replica: str) -> _Record | None:
        fields = msgspec.structs.asdict(_build_fields(0))
        if server := await self.create_server(memory_mib=1, **fields):
            self._records[replica] = _Record(server.id)
            async with self._context.open_change() as connection:
                await probes.keep_unscheduled(connection, server.id)
        return self._records.get(replica)

    async def _write_record(self, send_request: SendRequest, replica: str, record: _Record) -> None:
        number = next(self._request_numbers)
        path = f"/v1/servers/{record.server_id}"
        reply = await send_request("PATCH", path, _build_fields(number))
        is_correct = reply.is_success and _decode_number(reply.content) == number
        measurements = self._context.measurements
        measurements.record_outcome(replica, API_WRITE_ERRORS, has_failed=not is_correct)
        if is_correct:
            record.acknowledged_number = number
            measurements.record_latency(replica, API_WRITE_LATENCY, reply.latency_s)

    async def _read_record(self, send_request: SendRequest, replica: str, writer: str) -> None:
        """A wrong value may be the fault of either replica, which can run different releases."""
        record = self._records[writer]
        min_number = record.acknowledged_number
        reply = await send_request("GET", f"/v1/servers/{record.server_id}")
        is_wrong = reply.is_success and _decode_number(reply.content) < min_number
        self._record_read(replica, reply._replace(is_success=reply.is_success and not is_wrong))
        if is_wrong:
            self._context.measurements.record_outcome(writer, API_WRITE_ERRORS, has_failed=True)

    async def _read_path(
        self, send_request: SendRequest, replica: str, path: str, record: _Record | None
    ) -> None:
        if record or "{id}" not in path:
            path = path.replace("{id}", record.server_id) if record else path
            reply = await send_request("GET", path)
            if reply.is_success or b'"feature_not_available"' not in reply.content:
                self._record_read(replica, reply)

    def _record_read(self, replica: str, reply: ApiReply) -> None:
        measurements = self._context.measurements
        measurements.record_outcome(replica, API_READ_ERRORS, has_failed=not reply.is_success)
        if reply.is_success:
            measurements.record_latency(replica, API_READ_LATENCY, reply.latency_s)


async def _fetch_page(send_request: SendRequest, query: str) -> _Page:
    reply = await send_request("GET", f"/v1/servers?{query}")
    return msgspec.json.decode(reply.content, type=_Page)


async def _fetch_readable_paths(send_request: SendRequest) -> list[str]:
    """Return the tenant routes that the replica's own release documents, new features too."""
    reply = await send_request("GET", "/openapi.json")
    try:
        document = msgspec.json.decode(reply.content, type=_OpenApiDocument)
    except msgspec.DecodeError:
        return []
    return [
        path
        for path, methods in document.paths.items()
        if "get" in methods
        and path.startswith("/v1/")
        and "{" not in path.removeprefix("/v1/servers/{id}")
    ]
