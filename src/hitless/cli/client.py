"""The client of the operator API. It finds the leader, and follows it through a failover.

A request whose outcome is unknown is sent again. With `observed`, the status that the operator has
seen, neither that nor a delay lets a command act on a later operation or pause.
"""

import asyncio
import functools
import ssl
import time
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Self, TypeVar
from urllib.parse import quote, urlencode

import httpx
import msgspec

from hitless.linux.files import read_secret
from hitless.orchestrator.driver import Member
from hitless.orchestrator.model.analysis import Recording
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.records import Entry, Event, Heartbeat
from hitless.orchestrator.model.status import HostStatus, ReleaseStatus, Status
from hitless.placement.model import Host
from hitless.protocol.installation import InstallationStatus
from hitless.protocol.logs import LogReply
from hitless.protocol.node_api import NodeStatus
from hitless.rpc.tasks import TaskSet
from hitless.rpc.tls import name_files_in_errors
from hitless.server.api.messages import (
    OBSERVED_HEADER,
    ApplyRequest,
    CheckReply,
    CheckRequest,
    ErrorCode,
    ErrorReply,
    HostAction,
    HostsRequest,
    LabelsRequest,
    LeaderReply,
    PauseRequest,
    PolicyChange,
    ReleaseRequest,
    RemoveHostReply,
    RemoveHostRequest,
    RemoveUploadReply,
    RollbackRequest,
    UsersReply,
)
from hitless.server.config import ClientConfig

T = TypeVar("T")
_FIRST_REPORT_S = 5.0  # Longer than a takeover or a failover, which need no explanation.
_RETRY_INTERVAL_S = 0.2
_RESPONSE_TIMEOUT_S = 3.0  # Of requests that a server answers from memory, and of an idle feed.
_USERS_TIMEOUT_S = 15.0  # That request is not repeated.
_TRANSPORT_ERRORS = (httpx.TransportError, ssl.SSLError, ConnectionError)


class ApiError(Exception):
    """The server answered and refused."""

    def __init__(self, reply: ErrorReply) -> None:
        super().__init__(reply.message)
        self.code = reply.code
        self.blockers = reply.blockers


class OperatorClient:
    """Methods raise ApiError or ConnectionError.

    ConnectionError means `retry_timeout_s` without a leader, or of failed attempts at one leader.
    Each change of leader restarts both periods, so a request also ends at the first failure after
    `total_retry_timeout_s`. That total excludes attempts that ran for over `retry_timeout_s`,
    and no timeout interrupts an attempt, because a command may run for hours.
    """

    def __init__(
        self,
        config: ClientConfig,
        *,
        retry_timeout_s: float = 45,
        total_retry_timeout_s: float = 300,
        report_wait: Callable[[str], None] = lambda _cause: None,
    ) -> None:
        self._report_wait = report_wait
        self._urls = [url.rstrip("/") for url in config.urls]
        self._retry_timeout_s = retry_timeout_s
        self._total_retry_timeout_s = total_retry_timeout_s
        self._leader_url: str | None = None
        token = read_secret(config.token_file)
        with name_files_in_errors(config.authority):
            context = ssl.create_default_context(cafile=config.authority)
        self._http = httpx.AsyncClient(
            verify=context,
            headers={b"Authorization": f"Bearer {token}".encode()},
            timeout=_RESPONSE_TIMEOUT_S,
            # A cancelled request may keep its connection, which must not block later requests.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=20),
            trust_env=False,
        )
        self._tasks = TaskSet()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._tasks.cancel()
        await self._http.aclose()

    async def get_leader(self) -> LeaderReply:
        return await self.request("GET", "/v1/leader", LeaderReply)

    async def get_status(self) -> Status:
        return await self.request("GET", "/v1/status", Status)

    async def get_history(self, after_sequence: int = 0) -> list[Entry]:
        entries: list[Entry] = []
        while page := await self.request("GET", f"/v1/history?after={after_sequence}", list[Entry]):
            entries += page
            after_sequence = page[-1].sequence
        return entries

    async def get_recording(self) -> Recording:
        return await self.request("GET", "/v1/recording", Recording)

    async def check(self, release: str | None) -> CheckReply:
        return await self.request("POST", "/v1/check", CheckReply, CheckRequest(release))

    async def stage(self, release: str) -> None:
        await self.request("POST", "/v1/stage", dict, ReleaseRequest(release))

    async def plan(self, request: ApplyRequest) -> Plan:
        body = msgspec.to_builtins(request)
        if not request.policy.wave_ratios:  # A server without a ramp then has its default waves.
            del body["policy"]["wave_ratios"]
        return await self.request("POST", "/v1/plan", Plan, body)

    async def plan_rollback(self, request: RollbackRequest) -> Plan:
        return await self.request("POST", "/v1/rollback/plan", Plan, request)

    async def apply(self, request: ApplyRequest, observed: Status | None = None) -> Status:
        """Return once the upgrade is journaled."""
        return await self.request("POST", "/v1/apply", Status, request, observed)

    async def roll_back(self, request: RollbackRequest, observed: Status | None = None) -> Status:
        return await self.request("POST", "/v1/rollback", Status, request, observed)

    async def pause(self, comment: str = "") -> Status:
        return await self.request("POST", "/v1/pause", Status, PauseRequest(comment))

    async def resume(
        self,
        change: PolicyChange | None = None,
        observed: Status | None = None,
        window_end: float | None = None,
    ) -> Status:
        body = functools.partial(_set_window, change or PolicyChange(), window_end)
        return await self.request("POST", "/v1/resume", Status, body, observed)

    async def change_policy(
        self, change: PolicyChange, observed: Status | None = None, window_end: float | None = None
    ) -> Status:
        body = functools.partial(_set_window, change, window_end)
        return await self.request("PATCH", "/v1/policy", Status, body, observed)

    async def finalize(self, observed: Status | None = None) -> Status:
        return await self.request("POST", "/v1/finalize", Status, None, observed)

    async def list_hosts(self, selector: str = "") -> list[HostStatus]:
        path = f"/v1/hosts?{urlencode({'selector': selector})}" if selector else "/v1/hosts"
        hosts = await self.request("GET", path, list[HostStatus])
        if selector and not all(host.labels for host in hosts):  # It has ignored the parameter.
            raise ApiError(ErrorReply("refused", "the server's version has no selectors"))
        return hosts

    async def label_nodes(self, nodes: Iterable[str], labels: dict[str, str | None]) -> None:
        await self.request("POST", "/v1/labels", dict, LabelsRequest(tuple(nodes), labels))

    async def roll_back_hosts(self, hosts: Iterable[str], *, is_undo: bool = False) -> None:
        path = "/v1/rollback/hosts/undo" if is_undo else "/v1/rollback/hosts"
        await self.request("POST", path, dict, HostsRequest(tuple(hosts)))

    async def get_inventory(self) -> list[Host]:
        return await self.request("GET", "/v1/inventory", list[Host])

    async def run_host_action(
        self, host: str, action: HostAction, observed: Status | None = None
    ) -> None:
        """Return once the action is complete: for "drain", once the host is empty."""
        await self.request("POST", _format_path("hosts", host, action), dict, None, observed)

    async def rebalance_hosts(self) -> None:
        await self.request("POST", "/v1/rebalance", dict)

    async def remove_host(self, host: str, *, powered_off: bool = False) -> RemoveHostReply:
        path = _format_path("hosts", host, "remove")
        return await self.request("POST", path, RemoveHostReply, RemoveHostRequest(powered_off))

    async def list_members(self) -> list[Member]:
        return await self.request("GET", "/v1/members", list[Member])

    async def remove_member(self, node: str, component: str) -> None:
        await self.request("DELETE", _format_path("members", node, component), dict)

    async def list_releases(self) -> list[ReleaseStatus]:
        return await self.request("GET", "/v1/releases", list[ReleaseStatus])

    async def upload_release(self, content: bytes, *, replace: bool = False) -> ReleaseStatus:
        path = "/v1/uploads?replace=true" if replace else "/v1/uploads"
        return await self.request("POST", path, ReleaseStatus, content)

    async def remove_upload(self, release: str) -> RemoveUploadReply:
        return await self.request("DELETE", _format_path("uploads", release), RemoveUploadReply)

    async def get_node_status(self, node: str) -> NodeStatus:
        return await self.request("GET", _format_path("nodes", node), NodeStatus)

    async def get_installation(self, node: str) -> InstallationStatus:
        path = _format_path("nodes", node, "installation")
        return await self.request("GET", path, InstallationStatus)

    async def read_node_log(self, node: str, line_count: int, component: str = "") -> LogReply:
        query = urlencode({"lines": line_count, "component": component})
        return await self.request("GET", f"{_format_path('nodes', node, 'logs')}?{query}", LogReply)

    async def list_users(self) -> tuple[list[UsersReply], list[str]]:
        """Ask every server once. Return the replies, and an error for each other server."""
        replies, errors = [], []
        for url in self._urls:
            try:
                response = await self._http.get(f"{url}/v1/users", timeout=_USERS_TIMEOUT_S)
                _check_response(response)
                replies.append(msgspec.json.decode(response.content, type=UsersReply))
            except (*_TRANSPORT_ERRORS, ApiError) as error:
                errors.append(f"{url}: {_describe_error(error)}")
        return replies, errors

    async def stage_node(self, node: str, release: str) -> NodeStatus:
        path = _format_path("nodes", node, "stage")
        return await self.request("POST", path, NodeStatus, ReleaseRequest(release))

    async def switch_node(self, node: str, release: str) -> NodeStatus:
        path = _format_path("nodes", node, "switch")
        return await self.request("POST", path, NodeStatus, ReleaseRequest(release))

    async def update_node(self, node: str) -> NodeStatus:
        return await self.request("POST", _format_path("nodes", node, "update"), NodeStatus)

    async def check_node(self, node: str) -> CheckReply:
        return await self.request("POST", _format_path("nodes", node, "check"), CheckReply)

    async def follow_events(self, after_sequence: int = 0) -> AsyncIterator[Event]:
        """Yield each entry after `after_sequence` once and in order, and the live notices."""
        decoder = msgspec.json.Decoder(Event)
        while True:
            await self.get_leader()
            url = f"{self._leader_url}/v1/events?after={after_sequence}"
            try:
                async with self._http.stream("GET", url) as response:
                    if response.is_error:
                        await response.aread()
                        _check_response(response)
                    async for line in response.aiter_lines():
                        event = decoder.decode(line)
                        if isinstance(event, Entry):
                            after_sequence = event.sequence
                        if not isinstance(event, Heartbeat):
                            yield event
            except _TRANSPORT_ERRORS:
                await asyncio.sleep(_RETRY_INTERVAL_S)
            self._leader_url = None

    async def request(
        self,
        method: str,
        path: str,
        reply_type: type[T],
        body: object = None,
        observed: Status | None = None,
    ) -> T:
        """`body` is sent as JSON, unless it is bytes. A function returns that of each attempt."""
        media_type = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        headers = {"Content-Type": media_type}
        if observed:
            headers[OBSERVED_HEADER] = f"{observed.operation_id}:{observed.sequence}"
        summary = f"{method} {path} failed for {self._retry_timeout_s:g} s"
        loop = asyncio.get_running_loop()
        total_deadline = loop.time() + self._total_retry_timeout_s
        url = self._leader_url or await self._wait_for_leader(summary, is_unsent=True)
        deadline = None  # Limits the retries at a server that remains the leader.
        attempt_count = 0
        while True:
            attempt_count += 1
            self._leader_url, sent_at = url, loop.time()
            value = body() if callable(body) else body
            content = value if isinstance(value, bytes | None) else msgspec.json.encode(value)
            try:
                response = await self._send_to_leader(url, method, path, content, headers)
                _check_response(response)
                return msgspec.json.decode(response.content, type=reply_type)
            except _TRANSPORT_ERRORS as error:
                self._leader_url = None
                if (attempt_s := loop.time() - sent_at) > self._retry_timeout_s:
                    deadline, total_deadline = None, total_deadline + attempt_s
                deadline = deadline or loop.time() + self._retry_timeout_s
                if loop.time() >= total_deadline:
                    raise ConnectionError(
                        f"{method} {path} was interrupted {attempt_count} times in over"
                        f" {self._total_retry_timeout_s:g} s. It may have taken effect, and can be"
                        f" repeated. The last error: {_describe_error(error)}"
                    ) from None
                await asyncio.sleep(_RETRY_INTERVAL_S)
                if (leader_url := await self._try_find_leader()) != url:
                    # A long command may see several failovers. Each gets the whole timeout.
                    url, deadline = leader_url or await self._wait_for_leader(summary), None
                elif loop.time() >= deadline:
                    raise ConnectionError(f"{summary}: {_describe_error(error)}") from None

    async def _try_find_leader(self) -> str | None:
        try:
            return await self._find_leader()
        except ConnectionError:
            return None

    async def _wait_for_leader(self, error_summary: str, *, is_unsent: bool = False) -> str:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + self._retry_timeout_s
        report_at = loop.time() + _FIRST_REPORT_S
        while True:
            try:
                return await self._find_leader(is_unsent=is_unsent)
            except ConnectionError as error:
                if loop.time() >= report_at:
                    self._report_wait(str(error))
                    report_at = deadline + self._retry_timeout_s
                if loop.time() >= deadline:
                    raise ConnectionError(f"{error_summary}: {error}") from None
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _send_to_leader(
        self, url: str, method: str, path: str, content: bytes | None, headers: dict[str, str]
    ) -> httpx.Response:
        """A command may run for hours, so it waits for as long as `url` remains the leader."""
        timeout = httpx.Timeout(_RESPONSE_TIMEOUT_S, read=None, write=None)
        sending = asyncio.create_task(
            self._http.request(
                method, url + path, content=content, headers=headers, timeout=timeout
            )
        )
        try:
            while not (await asyncio.wait([sending], timeout=1))[0]:
                if await self._find_leader() != url and not sending.done():
                    raise ConnectionError(f"{url} is no longer the leader")
            return sending.result()
        finally:
            sending.cancel()

    async def _find_leader(self, *, is_unsent: bool = False) -> str:
        """An unresponsive server does not delay the result: the others are queried meanwhile.

        Raises ApiError only with `is_unsent`, if every server that answers refuses the query.
        """
        failures: dict[str, str] = {}
        answers: dict[str, Exception] = {}

        async def query_server(url: str) -> str:
            while True:
                # httpcore never frees the connection of a request that is cancelled as it ends.
                reply = await asyncio.shield(
                    self._tasks.spawn_isolated(self._query_leadership(url))
                )
                try:
                    if isinstance(reply, Exception):
                        raise reply
                    _check_response(reply)
                    return url
                except (*_TRANSPORT_ERRORS, ApiError) as error:
                    failures[url] = f"{url}: {_describe_error(error)}"
                    if isinstance(reply, httpx.Response) and reply.status_code not in (502, 504):
                        answers[url] = error
                if failures.keys() == set(self._urls):
                    refusals = [item for item in answers.values() if isinstance(item, ApiError)]
                    if is_unsent and refusals and len(refusals) == len(answers):
                        raise refusals[0]
                    raise ConnectionError(f"no leader ({'; '.join(sorted(failures.values()))})")
                await asyncio.sleep(_RETRY_INTERVAL_S)

        tasks = [asyncio.create_task(query_server(url)) for url in self._urls]
        try:
            return await next(iter(asyncio.as_completed(tasks)))
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _query_leadership(self, url: str) -> httpx.Response | Exception:
        """Returns its error, because it may outlive the search that started it."""
        try:
            return await self._http.get(f"{url}/v1/leader")
        except _TRANSPORT_ERRORS as error:
            return error


def _set_window(change: PolicyChange, window_end: float | None) -> PolicyChange:
    if window_end is None:
        return change
    return msgspec.structs.replace(change, window_s=max(window_end - time.time(), 0))


def _describe_error(error: Exception) -> str:
    return str(error) or type(error).__name__


def _format_path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)


def _check_response(response: httpx.Response) -> None:
    if not response.is_error:
        return
    try:
        reply = msgspec.json.decode(response.content, type=ErrorReply)
    except msgspec.DecodeError:
        # A proxy's error leaves the outcome unknown.
        code: ErrorCode = "unavailable" if response.status_code in (502, 503, 504) else "refused"
        reply = ErrorReply(code, f"HTTP {response.status_code}: {response.text[:200]}")
    if reply.code in ("not_leader", "unavailable"):
        raise ConnectionError(reply.message)
    raise ApiError(reply)
