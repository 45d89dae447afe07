"""Runs one production orchestrator after another, as leaders die or stop."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from hitless.orchestrator.model.drain_protocol import DrainPlannerFactory
from hitless.orchestrator.model.records import Entry, Event
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.protocol.node_api import StaleEpochError
from hitless.rpc.tasks import TaskSet
from hitless_lab.simulator import timings
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.journal import SimulatedJournal
from hitless_lab.simulator.node_api import SimulatedNodeApi
from hitless_lab.simulator.session import Interceptor, Session
from hitless_lab.simulator.world import World

T = TypeVar("T")


class Leader:
    def __init__(
        self,
        session: Session,
        create_drain_planner: DrainPlannerFactory,
        end_term: Callable[["Leader"], None],
    ) -> None:
        self._end_term = end_term
        self.session = session
        self.orchestrator = Orchestrator(
            clock=session.world.clock,
            journal=SimulatedJournal(session),
            driver=SimulatedDriver(session),
            nodes=SimulatedNodeApi(session),
            bundles=session.world.bundles,
            create_drain_planner=create_drain_planner,
        )
        self.orchestrator.subscribe(self._publish_notice)
        self.tasks = TaskSet()
        self.is_replaced = False
        self.tasks.spawn_isolated(self._run())

    async def stop(self) -> None:
        self.session.is_dead = self.is_replaced = True
        await self.tasks.cancel()

    def _publish_notice(self, event: Event) -> None:
        if not isinstance(event, Entry) and not self.is_replaced:
            self.session.world.publish_event(event)

    async def _run(self) -> None:
        try:
            await self.orchestrator.run()
        except StaleEpochError:
            self.session.is_dead = True
            self._end_term(self)
        except Exception as error:
            self.session.world.findings.require(False, "O1", f"the leader crashed: {error!r}")
            raise


class Leaders:
    def __init__(
        self,
        world: World,
        create_drain_planner: DrainPlannerFactory,
        intercept: Interceptor | None = None,
    ) -> None:
        self._world = world
        self._create_drain_planner = create_drain_planner
        self._intercept = intercept
        self._tasks = TaskSet()
        self._leaders: list[Leader] = []
        self._elect_leader()

    @property
    def current(self) -> Leader:
        return self._leaders[-1]

    def kill(self, takeover_s: float = timings.LEADER_TAKEOVER_S) -> None:
        leader = self.current
        self._replace(leader, takeover_s)
        leader.session.is_dead = True
        self._tasks.spawn(leader.stop())

    def suspend(self, duration_s: float) -> None:
        """Stop the leader's process. It wakes after `duration_s`, possibly as a stale one."""
        leader = self.current
        leader.session.running.clear()
        asyncio.get_running_loop().call_later(duration_s, leader.session.running.set)
        if duration_s > timings.LEADER_TAKEOVER_S:
            self._replace(leader, timings.LEADER_TAKEOVER_S)

    async def call(self, command: Callable[[Orchestrator], Coroutine[Any, Any, T]]) -> T:
        """Repeat `command`, as the operator's client does, until a leader answers it."""
        while True:
            leader = self.current
            if not leader.is_replaced:
                task = asyncio.create_task(_run_when_ready(leader.orchestrator, command))
                leader.tasks.spawn(_cancel_with_caller(task))
                while not (task.done() or leader.is_replaced):
                    await asyncio.wait([task], timeout=1)
                if task.done() and not task.cancelled():
                    with contextlib.suppress(ConnectionError, StaleEpochError):
                        return task.result()
            await asyncio.sleep(0.5)

    async def stop(self) -> None:
        for leader in self._leaders:
            await leader.stop()
        await self._tasks.cancel()

    def _elect_leader(self) -> None:
        session = Session(self._world, self._intercept)
        end_term = functools.partial(self._replace, delay_s=timings.LEADER_TAKEOVER_S)
        self._leaders.append(Leader(session, self._create_drain_planner, end_term))

    def _replace(self, leader: Leader, delay_s: float) -> None:
        async def schedule_election() -> None:
            await asyncio.sleep(delay_s)
            while self._world.database_outage_count:
                await asyncio.sleep(0.5)
            self._elect_leader()

        if not leader.is_replaced:
            leader.is_replaced = True
            self._tasks.spawn(schedule_election())


async def _run_when_ready(
    orchestrator: Orchestrator, command: Callable[[Orchestrator], Coroutine[Any, Any, T]]
) -> T:
    await orchestrator.wait_until_ready()
    return await command(orchestrator)


async def _cancel_with_caller(task: asyncio.Task[Any]) -> None:
    with contextlib.suppress(Exception):  # The caller of the command receives it.
        await task
