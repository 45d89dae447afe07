"""Evaluates queries and alerts through Prometheus's HTTP API. Missing evidence is a failure."""

import asyncio
import math
import ssl
from typing import Generic, TypeVar

import httpx
import msgspec

from hitless.linux.files import read_secret
from hitless.server.signal_config import PrometheusConfig, SignalConfig

T = TypeVar("T")
_MAX_REPLY_BYTES = 16 << 20
_RETRY_INTERVAL_S = 0.5


class _Reply(msgspec.Struct, Generic[T]):
    data: T
    warnings: list[str] = []


class _QueryResult(msgspec.Struct, rename="camel"):
    result_type: str
    result: msgspec.Raw


class _Sample(msgspec.Struct):
    metric: dict[str, str]
    value: tuple[float, str]


class _Alert(msgspec.Struct):
    labels: dict[str, str]
    state: str
    value: str


class _Rule(msgspec.Struct, rename="camel"):
    name: str
    health: str
    last_error: str = ""
    alerts: list[_Alert] = []


class _RuleGroup(msgspec.Struct):
    rules: list[_Rule]


class _RuleGroups(msgspec.Struct):
    groups: list[_RuleGroup]


class NoAnswerError(Exception):
    """Prometheus has not evaluated the signal."""


async def evaluate_signal(config: PrometheusConfig, signal: SignalConfig) -> str:
    """Return why `signal` fails, or "". Raises NoAnswerError, after retries within its timeout."""
    cause = "the request timed out"
    evaluate = _evaluate_query if signal.query else _evaluate_alert
    try:
        async with asyncio.timeout(signal.timeout_s):
            # In a thread, since loading the system's authorities would stall the executor.
            async with await asyncio.to_thread(_create_client, config) as client:
                while True:
                    try:
                        return await evaluate(client, signal)
                    except httpx.TransportError as error:
                        cause = f"{type(error).__name__}: {error}"
                    await asyncio.sleep(_RETRY_INTERVAL_S)
    except TimeoutError:
        detail = f"no answer from {config.url} within timeout_s={signal.timeout_s:g}: {cause}"
        raise NoAnswerError(detail) from None
    except (OSError, ValueError, httpx.HTTPError, httpx.InvalidURL) as error:
        raise NoAnswerError(f"cannot query {config.url}: {error}") from None


def _create_client(config: PrometheusConfig) -> httpx.AsyncClient:
    """Reads the files each time, so that renewed credentials need no restart."""
    try:
        context = ssl.create_default_context(cafile=config.authority or None)
        if config.certificate:
            context.load_cert_chain(config.certificate, config.key, password="")
    except OSError as error:
        paths = list(filter(None, (config.authority, config.certificate, config.key)))
        raise OSError(f"cannot load {paths}: {error}") from None
    token = read_secret(config.token_file) if config.token_file else ""
    return httpx.AsyncClient(
        base_url=config.url,
        verify=context,
        auth=(config.username, read_secret(config.password_file)) if config.username else None,
        headers={"Authorization": f"Bearer {token}"} if token else {},
        timeout=None,
        trust_env=False,
    )


async def _fetch_data(
    client: httpx.AsyncClient, path: str, reply_type: type[_Reply[T]], **parameters: str
) -> T:
    content = bytearray()
    async with client.stream("GET", f"api/v1/{path}", params=parameters) as response:
        async for chunk in response.aiter_bytes():
            content += chunk
            if len(content) > _MAX_REPLY_BYTES:
                raise ValueError(f"the reply exceeds {_MAX_REPLY_BYTES} bytes")
    if not response.is_success:
        text = content[:300].decode(errors="replace").strip()
        raise ValueError(f"status {response.status_code}: {text}")
    reply = msgspec.json.decode(content, type=reply_type)
    if reply.warnings:
        raise ValueError(f"the result may be partial: {reply.warnings[0]}")
    return reply.data


async def _evaluate_query(client: httpx.AsyncClient, signal: SignalConfig) -> str:
    data = await _fetch_data(client, "query", _Reply[_QueryResult], query=signal.query)
    if data.result_type == "scalar":
        samples = [_Sample({}, msgspec.json.decode(data.result, type=tuple[float, str]))]
    elif data.result_type == "vector":
        samples = msgspec.json.decode(data.result, type=list[_Sample])
    else:
        return f"the query returns a {data.result_type}, expected an instant vector or a scalar"
    if not samples:
        return "the query returns no data"
    values = [(float(sample.value[1]), sample.metric) for sample in samples]
    failures = [
        (value, labels)
        for value, labels in values
        if not (math.isfinite(value) and signal.min <= value <= signal.max)
    ]
    limits = {"min": signal.min, "max": signal.max}
    expected = " and ".join(f"{k}={limit:g}" for k, limit in limits.items() if math.isfinite(limit))
    return f"is {_format_values(failures)}, expected {expected}" if failures else ""


async def _evaluate_alert(client: httpx.AsyncClient, signal: SignalConfig) -> str:
    # The list of active alerts cannot tell an inactive rule from a misspelled or failing one.
    data = await _fetch_data(client, "rules", _Reply[_RuleGroups], type="alert")
    rules = [rule for group in data.groups for rule in group.rules if rule.name == signal.alert]
    if not rules:
        return f"Prometheus has no alerting rule {signal.alert}"
    for rule in rules:
        if rule.health != "ok":
            return f"the rule {rule.name} has health={rule.health} {rule.last_error}".rstrip()
    alerts = [alert for rule in rules for alert in rule.alerts if alert.state == "firing"]
    values = [(float(alert.value), alert.labels) for alert in alerts]
    return f"{signal.alert} is firing with {_format_values(values)}" if values else ""


def _format_values(values: list[tuple[float, dict[str, str]]]) -> str:
    value, labels = values[0]
    pairs = ", ".join(f"{name}={text!r}" for name, text in labels.items())
    suffix = f" (and {len(values) - 1} more series)" if len(values) > 1 else ""
    return f"{value:g}" + (f" for {{{pairs}}}" if pairs else "") + suffix
