"""The event feed: the stored journal, then entries and notices as they happen."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable

from starlette.responses import StreamingResponse

from hitless.orchestrator.model.records import Entry, Event, Heartbeat
from hitless.protocol.escaping import encode_json
from hitless.rpc.tasks import wait_for_event
from hitless.server.api.routing import Call, RequestError

_HEARTBEAT_INTERVAL_S = 1.0
_MAX_BUFFERED_EVENT_COUNT = 20_000  # A slower client is disconnected, and resumes by sequence.


async def stream_events(call: Call) -> StreamingResponse:
    """JSON Lines: each entry after the sequence `after`, and notices, for as long as it leads."""
    lines = _generate_lines(call, call.get_after_sequence())
    return StreamingResponse(lines, media_type="application/x-ndjson")


def _encode_lines(events: Iterable[Event]) -> bytes:
    return b"".join(encode_json(event) + b"\n" for event in events)


async def _generate_lines(call: Call, sequence: int) -> AsyncIterator[bytes]:
    orchestrator = call.term.orchestrator
    buffered: list[Event] = list(orchestrator.list_current_notices())
    has_events = asyncio.Event()

    def buffer_event(event: Event) -> None:
        if len(buffered) < _MAX_BUFFERED_EVENT_COUNT:
            buffered.append(event)
        has_events.set()

    unsubscribe = orchestrator.subscribe(buffer_event)
    try:
        with contextlib.suppress(ConnectionError, RequestError):
            while page := await call.leadership.store.read_page(sequence):
                sequence = page[-1].sequence
                yield _encode_lines(page)
            while (
                call.leadership.get_term() is call.term
                and len(buffered) < _MAX_BUFFERED_EVENT_COUNT
            ):
                call.get_user()  # The stream ends with its token.
                events = [e for e in buffered if not isinstance(e, Entry) or e.sequence > sequence]
                buffered.clear()
                has_events.clear()
                yield _encode_lines(events or [Heartbeat()])
                await wait_for_event(has_events, _HEARTBEAT_INTERVAL_S)
    finally:
        unsubscribe()
