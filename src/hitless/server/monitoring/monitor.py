"""The background work behind the dashboard and the metrics."""

from prometheus_client import CollectorRegistry

from hitless.rpc.tasks import run_concurrently
from hitless.server.leadership.leader import Leadership
from hitless.server.leadership.side_tasks import run_side_task
from hitless.server.monitoring.api_probes import ApiProber
from hitless.server.monitoring.fleet import FleetObserver
from hitless.server.monitoring.history import JournalFollower
from hitless.server.monitoring.peers import Peers


class Monitor:
    def __init__(self, leadership: Leadership) -> None:
        self.registry = CollectorRegistry()
        self.journal = JournalFollower(leadership, self.registry)
        self.prober = ApiProber(leadership, self.registry)
        self.fleet = FleetObserver()
        self.peers = Peers(leadership)

    async def run(self) -> None:
        tasks = (self.journal.run, self.prober.run, self.peers.run)
        try:
            await run_concurrently(*map(run_side_task, tasks))
        finally:
            await self.peers.close()
