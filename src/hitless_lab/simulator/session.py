"""One orchestrator process's connections to the world, where crashes and lost messages occur."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

from hitless_lab.simulator import timings
from hitless_lab.simulator.world import World

T = TypeVar("T")
# "lose": the request or the reply is lost. A number delays it by that many seconds.
Verdict = Literal["deliver", "lose"] | float
# Called with the session, the call's label and "before" or "after", around each write or effect.
Interceptor = Callable[["Session", str, str], Verdict]


class Session:
    """A request that was sent takes effect even if its sender dies or stops waiting."""

    def __init__(self, world: World, intercept: Interceptor | None = None) -> None:
        """Begins a new leader's term."""
        world.leader_epoch += 1
        self.world = world
        self.epoch = world.leader_epoch
        self.is_dead = False
        self.running = asyncio.Event()  # Cleared while the process is stopped.
        self.running.set()
        self._intercept = intercept
        self._requests: set[asyncio.Task[object]] = set()

    async def read(self, get_reply: Callable[[], T], latency_s: float) -> T:
        """A call without an effect, which is answered halfway through its round trip."""
        await self._wait_until_running()
        loop = asyncio.get_running_loop()
        reply: asyncio.Future[T] = loop.create_future()
        loop.call_later(latency_s / 2, _answer_read, reply, get_reply, latency_s / 2)
        result = await reply
        await self._wait_until_running()
        return result

    async def write(
        self,
        label: str,
        apply_effect: Callable[[], Awaitable[T]],
        latency_s: float,
        error_type: type[ConnectionError] = ConnectionError,
    ) -> T:
        await self._wait_until_running()
        verdict = self._get_verdict(label, "before")
        if verdict == "lose":
            await self._expire_request(error_type(f"the request of {label} was lost"))
        if verdict == "deliver":
            await self._wait_until_running()
        delay_s = verdict if isinstance(verdict, float) else 0
        request = asyncio.create_task(_deliver(apply_effect, latency_s / 2 + delay_s))
        request.set_name(label)
        self._requests.add(request)
        request.add_done_callback(self._remove_request)
        if delay_s:
            await self._expire_request(error_type(f"the request of {label} is delayed"))
        await asyncio.wait([request])
        if self._get_verdict(label, "after") == "lose":
            await self._expire_request(error_type(f"the reply to {label} was lost"))
        await asyncio.sleep(latency_s / 2)
        await self._wait_until_running()
        return request.result()

    async def wait_for_requests(self, prefix: str) -> None:
        if requests := [item for item in self._requests if item.get_name().startswith(prefix)]:
            await asyncio.wait(requests)

    def _get_verdict(self, label: str, moment: str) -> Verdict:
        return self._intercept(self, label, moment) if self._intercept else "deliver"

    def _remove_request(self, request: asyncio.Task[object]) -> None:
        self._requests.discard(request)
        if not request.cancelled():
            request.exception()  # Nobody may be left to receive it.

    async def _expire_request(self, error: ConnectionError) -> None:
        await asyncio.sleep(timings.REPLY_TIMEOUT_S)
        await self._wait_until_running()
        raise error

    async def _wait_until_running(self) -> None:
        if self.is_dead:
            raise asyncio.CancelledError  # A killed process runs no cleanup code.
        if not self.running.is_set():
            await self.running.wait()


def _answer_read(reply: asyncio.Future[T], get_reply: Callable[[], T], delay_s: float) -> None:
    """Runs as a timer, so that a read wakes its task once. Reads are most of a run's events."""
    if reply.cancelled():
        return
    try:
        reply.get_loop().call_later(delay_s, _set_reply, reply, get_reply())
    except Exception as error:
        reply.set_exception(error)


def _set_reply(reply: asyncio.Future[T], result: T) -> None:
    if not reply.cancelled():
        reply.set_result(result)


async def _deliver(apply_effect: Callable[[], Awaitable[T]], delay_s: float) -> T:
    await asyncio.sleep(delay_s)
    return await apply_effect()
