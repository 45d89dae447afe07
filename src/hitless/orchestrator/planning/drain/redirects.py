"""Gives a drain's guests other destinations, if those of their reservations are busy or slow."""

import asyncio

from hitless.orchestrator.planning.drain.destinations import plan_drain
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.links import find_path, get_path_rate
from hitless.orchestrator.planning.drain.migrations import Migrations
from hitless.orchestrator.planning.drain.reservations import Reservations
from hitless.orchestrator.planning.drain.speeds import Speeds
from hitless.orchestrator.planning.drain.transfers import Drain, Transfer

BLOCKED_WAIT_S = 0.5  # A shorter wait for a link costs less than an exchange.
_RETRY_DELAY_S = 5.0  # After a vain attempt. It is also the age at which the fleet is read again.
_MAX_REFUSAL_DELAY_S = 600.0  # A driver without exchanges refuses every one.
_MAX_RESTART_COUNT = 2  # Of one guest. Three slow destinations show that the source is slow.


class Redirects:
    def __init__(self, fleet: Fleet, migrations: Migrations, reservations: Reservations) -> None:
        self._fleet = fleet
        self._migrations = migrations
        self._reservations = reservations
        self._refusal_delay_s = self._retry_time = 0.0

    async def leave_busy_destinations(self, drain: Drain) -> None:
        """Exchange the reservations that wait for a link, if the drain's own link idles."""
        migrations, hosts, host = self._migrations, self._fleet.hosts, drain.host
        now = asyncio.get_running_loop().time()
        if drain.blocked_time is None or now < drain.blocked_time + BLOCKED_WAIT_S:
            return
        drain.blocked_time = now + _RETRY_DELAY_S
        if now < self._retry_time:
            return
        if now > self._reservations.refresh_time + _RETRY_DELAY_S:
            await self._reservations.refresh_fleet()
        blocked = {
            item.move.guest_id: item
            for item in migrations.transfers.list_transfers(host)
            if item.state == "reserved"
            and not item.ahead
            and item.move.source == host
            and item.move.destination in hosts
            and not migrations.admission.is_path_free(item.path, drain)
        }
        if not blocked or (source := hosts.get(host)) is None:
            return
        guests = [guest for guest in source.guests if guest.guest_id in blocked and guest.running]
        backlog_mib = migrations.transfers.compute_other_backlog_mib(blocked.values())
        moves = [
            move
            for move in plan_drain(self._fleet, source, guests, backlog_mib).moves
            if migrations.admission.is_path_free(
                find_path(source, new := hosts[move.destination]), drain
            )
            and new.preferred >= hosts[blocked[move.guest.guest_id].move.destination].preferred
            and not self._fleet.speeds.is_slow(new)
        ]
        if not moves:
            return
        replaced = [blocked[move.guest.guest_id] for move in moves]
        with migrations.transfers.hold_for_exchange(replaced):
            if await self._reservations.reserve_moves(host, moves, replaced=replaced):
                migrations.transfers.forget_transfers(replaced)
                drain.blocked_time, self._refusal_delay_s = None, 0
            else:
                delay_s = min(2 * self._refusal_delay_s + BLOCKED_WAIT_S, _MAX_REFUSAL_DELAY_S)
                self._refusal_delay_s, self._retry_time = delay_s, now + delay_s
        migrations.admission.admit(host)

    async def leave_slow_destinations(self, host: str, restarted_ids: list[str]) -> None:
        """Cancel the moves to slow hosts that would end sooner elsewhere, to reserve them again."""
        hosts, speeds = self._fleet.hosts, self._fleet.speeds
        slow = {
            item.move.guest_id: item
            for item in self._migrations.transfers.list_transfers(host)
            if (destination := hosts.get(item.move.destination))
            and speeds.is_slow(destination)
            and restarted_ids.count(item.move.guest_id) < _MAX_RESTART_COUNT
            and _is_worth_restarting(item, speeds)
        }
        if not slow or host not in hosts:
            return
        await self._reservations.synchronize(host)
        if (source := hosts.get(host)) is None:
            return
        guests = [guest for guest in source.guests if guest.guest_id in slow]
        backlog_mib = self._migrations.transfers.backlog_mib
        for move in plan_drain(self._fleet, source, guests, backlog_mib, keeps_reserve=True).moves:
            transfer = slow[move.guest.guest_id]
            previous = hosts.get(transfer.move.destination)
            if (
                previous
                and speeds.is_slow(previous)
                and not speeds.is_slow(hosts[move.destination])
            ):
                if transfer.state != "reserved" or transfer.ahead:
                    restarted_ids.append(move.guest.guest_id)
                await self._migrations.cancel([transfer], speeds.describe_host(previous))


def _is_worth_restarting(transfer: Transfer, speeds: Speeds) -> bool:
    if not (transfer.state == "running" or transfer.is_copying_ahead):
        return transfer.state == "reserved" and not transfer.ahead
    remaining_mib = transfer.guest.memory_mib - transfer.copied_mib
    is_calibrated = speeds.is_calibrated(get_path_rate(transfer.path))
    return is_calibrated and remaining_mib * transfer.slow_factor > 2 * transfer.guest.memory_mib
