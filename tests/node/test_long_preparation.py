"""A service's `prepare` may outlast its `start_timeout_s` while it reports progress."""

import asyncio
import functools
from unittest import mock

import pytest

from hitless.node.supervision.process import ServiceError, ServiceProcess
from hitless.protocol import diagnostics
from hitless.protocol.supervision import Reply
from tests.orchestrator.harness import on_virtual_loop


async def call_prepare(progress_count, poll_count):
    """The service progresses before its first `progress_count` polls, and replies after all."""
    reply, polls = asyncio.get_running_loop().create_future(), []

    async def get_diagnostics():
        polls.append(None)
        if len(polls) <= progress_count:
            diagnostics.report_progress()
        if len(polls) == poll_count and not reply.done():
            reply.set_result(Reply(1, False))
        return diagnostics.decode_diagnostics(
            diagnostics.DiagnosticsRecorder().encode_diagnostics()
        )

    process = mock.Mock(send_command=lambda *_: reply, get_diagnostics=get_diagnostics)
    process._wait_while_progressing = functools.partial(
        ServiceProcess._wait_while_progressing, process
    )
    await ServiceProcess.call(process, "prepare", 0.05)


@on_virtual_loop
async def test_progress_restarts_the_timeout():
    await call_prepare(50, 50)


@pytest.mark.parametrize(("progress_count", "poll_count"), [(5, 50), (1000, 1000)])
@on_virtual_loop
async def test_preparation_that_stalls_or_never_ends_fails(progress_count, poll_count):
    with pytest.raises(ServiceError, match="did not answer prepare"):
        await call_prepare(progress_count, poll_count)
