"""Checks at once that the tenants' guests have survived a node's maintenance.

A TCP ACK to GATE_PROBE_PORT passes any security rules, as a reply would, and the guest's kernel
answers it. A tenant can still flood, firewall or stop a guest, so only a failure that no single
tenant can cause counts. Smaller harm is for the soak, whose probe guests belong to no tenant.
"""

import collections
from collections.abc import Collection, Sequence
from typing import NamedTuple

import msgspec

from hitless.database.client import Database
from hitless.orchestrator.driver import Blocker
from hitless.protocol.node_api import NodeApi
from hitless.rpc.batcher import Batcher
from hitless_cloud.driver.probes.packets import PacketProber, Probe
from hitless_cloud.driver.probes.paths import LossAttribution, Passage, fetch_traces
from hitless_cloud.services.network.names import GATE_PROBE_PORT
from hitless_cloud.services.store.ledger import HAS_EXITED, IS_PROBE

_SAMPLE_SIZE = 100  # Guests to probe for a node that runs none.
_BASELINE_TIMEOUT_S, _CONFIRMATION_TIMEOUT_S = 0.25, 1.0
_CONFIRMATION_PROBE_COUNT = 10
# The probes for each silent guest, and their timeout. Most silent guests are being deleted, which
# the ledger shows after each round.
_ROUNDS = (1, 0.015), (1, 0.05), (_CONFIRMATION_PROBE_COUNT, _CONFIRMATION_TIMEOUT_S)
_MIN_FAILURE_COUNT = 3  # Of guests on one node, or of consecutive hosts.
_MAX_NAMED_GUEST_COUNT = 5
_MAX_BATCH_SIZE = 100  # Hosts.
_STOPPED_REVISION = -1  # Marks a baseline's guest that may have exited before the maintenance.

_IS_RUNNING = f"state = 'running' AND NOT deleted AND NOT {IS_PROBE}"
_SAMPLED_GUESTS_SQL = f"""
SELECT id::text, host(floating_address), rules_revision FROM guests g WHERE {_IS_RUNNING}
ORDER BY random() LIMIT {_SAMPLE_SIZE}"""
# A host whose compute agent is unresponsive has not reported which of its guests have exited.
_HOST_GUESTS_SQL = f"""
SELECT ARRAY(SELECT (
    SELECT coalesce(json_agg(json_build_array(id, address, revision)), '[]')::text FROM (
        SELECT id, host(floating_address), rules_revision FROM guests g
        WHERE host = name AND {_IS_RUNNING}
        UNION ALL SELECT id, host(floating_address), {_STOPPED_REVISION} FROM guests g
        WHERE host = name AND ({HAS_EXITED} OR NOT EXISTS (
            SELECT FROM member_status
            WHERE node = name AND component = 'compute_agent' AND reachable))
    ) _ (id, address, revision))
FROM unnest((SELECT $1::text[])) WITH ORDINALITY _ (name, ordinal) ORDER BY ordinal)"""
_GUEST_ROWS_SQL = f"""
SELECT id::text, host(floating_address), host, tenant,
    CASE WHEN {HAS_EXITED} THEN 'exited' ELSE state END, {IS_PROBE} FROM guests g
WHERE id = ANY ($1::uuid[]) AND NOT deleted"""
_OPERATOR_CORDON_OWNER = "operator"
_IS_IN_MAINTENANCE_SQL = f"""
SELECT '{_OPERATOR_CORDON_OWNER}' <> ANY (cordons) FROM node_state WHERE name = $1"""
_GATEWAYS_SQL = "SELECT name FROM nodes WHERE role = 'network' AND NOT removed"


class _BaselineGuest(NamedTuple):
    guest_id: str
    address: str  # Floating.
    rules_revision: int


class _GuestRow(NamedTuple):
    guest_id: str
    address: str
    host: str
    tenant: str
    state: str
    is_probe: bool


def _is_widespread(affected: Collection[_GuestRow], guests: Collection[_GuestRow]) -> bool:
    tenant_count = len({guest.tenant for guest in guests})
    return (
        len(affected) >= _MIN_FAILURE_COUNT
        and 2 * len(affected) > len(guests)
        and len({guest.tenant for guest in affected}) >= min(2, tenant_count)
    )


_entry_decoder = msgspec.json.Decoder(list[_BaselineGuest])


def _split_entries(content: bytes | str) -> tuple[list[_BaselineGuest], list[_BaselineGuest]]:
    """Return the running guests, and those that may have exited."""
    entries = _entry_decoder.decode(content or b"[]")
    stopped = [item for item in entries if item.rules_revision == _STOPPED_REVISION]
    return [item for item in entries if item.rules_revision != _STOPPED_REVISION], stopped


class GuestGate:
    def __init__(self, database: Database, nodes: NodeApi, prober: PacketProber) -> None:
        self._database = database
        self._nodes = nodes
        self._prober = prober
        self._host_guests = Batcher(self._fetch_host_guests, max_size=_MAX_BATCH_SIZE)
        self._survived_baselines: dict[str, int] = {}  # By host, a hash.
        self._consecutive_exit_hosts: set[str] = set()
        self._maintained_nodes: set[str] = set()  # Since their last baseline.

    def record_cordon(self, node: str, owner: str) -> None:
        """The check of a manual switch follows its uncordon."""
        if owner != _OPERATOR_CORDON_OWNER:
            self._maintained_nodes.add(node)

    async def record_baseline(self, node: str, role: str) -> bytes:
        self._maintained_nodes.discard(node)
        if role == "host":
            running, stopped = _split_entries(await self._host_guests.submit(None, node))
        else:
            rows = await self._database.fetch(_SAMPLED_GUESTS_SQL)
            running, stopped = [_BaselineGuest(*row) for row in rows], []
        silent = {guest.address for guest in running}
        for _ in range(2):
            silent = await self._find_silent_addresses(silent, 1, _BASELINE_TIMEOUT_S)
        answering = [guest for guest in running if guest.address not in silent]
        return msgspec.json.encode([*answering, *stopped])

    async def list_excused_guests(
        self, host: str, baseline: bytes, exited_ids: Collection[str], absent_ids: Collection[str]
    ) -> set[str]:
        """Return those of the host's stopped guests that its maintenance did not stop."""
        answering, stopped = _split_entries(baseline)
        stopped_ids = {guest.guest_id for guest in stopped}
        answering_ids = {guest.guest_id for guest in answering}
        rows = []
        if exited_ids or absent_ids:
            rows = await self._fetch_guests([*answering_ids, *exited_ids, *absent_ids])
        excused_ids = {*exited_ids, *absent_ids} - {
            row.guest_id
            for row in rows
            if row.guest_id in absent_ids
            and not (row.is_probe or (row.guest_id in stopped_ids and row.state == "exited"))
        }
        if not answering or self._survived_baselines.get(host) == hash(baseline):
            return excused_ids
        # A wave's check has baselines that can be hours old, and a new leader has seen no gate.
        if host not in self._maintained_nodes and not await self._database.fetch_value(
            _IS_IN_MAINTENANCE_SQL, host
        ):
            return excused_ids
        guests = [row for row in rows if row.guest_id in answering_ids]
        exited = [row for row in guests if row.guest_id in exited_ids]
        self._consecutive_exit_hosts = self._consecutive_exit_hosts | {host} if exited else set()
        is_repeated = len(self._consecutive_exit_hosts) >= _MIN_FAILURE_COUNT
        if is_repeated or _is_widespread(exited, guests):
            return excused_ids - answering_ids
        self._survived_baselines[host] = hash(baseline)
        return excused_ids

    async def find_losses(self, node: str, baseline: bytes) -> list[Blocker]:
        answering, _ = _split_entries(baseline)
        silent = {guest.address for guest in answering}
        for probe_count, timeout_s in _ROUNDS:
            if silent := await self._find_silent_addresses(silent, probe_count, timeout_s):
                guests = await self._fetch_running_guests(answering)
                silent &= guests.keys()
            if not silent:
                return []
        gateways = [row[0] for row in await self._database.fetch(_GATEWAYS_SQL)]
        await fetch_traces(self._nodes, self._prober, gateways)
        hosts = {address: guest.host for address, guest in guests.items()}
        probes = await self._send_round(hosts, _CONFIRMATION_PROBE_COUNT, _CONFIRMATION_TIMEOUT_S)
        untraced = await fetch_traces(self._nodes, self._prober, gateways)
        guests = await self._fetch_running_guests(answering)
        passages_by_node = collections.defaultdict(list)
        probes = [probe for probe in probes if probe.address in guests]
        for passage in LossAttribution().list_passages(probes, untraced):
            passages_by_node[passage.node].append(passage)
        # Without evidence against another node, the one under test is at fault.
        passages_by_node[node] += [
            Passage(node, probe, None) for probe in probes if not (probe.hops or probe.is_answered)
        ]
        blockers = [
            blocker
            for name, passages in passages_by_node.items()
            if (name == node or name not in untraced)
            and (blocker := _judge_passages(node, passages, guests))
        ]
        return sorted(blockers, key=lambda item: not item.subject.startswith(f"{node}/"))[:5]

    async def _send_round(
        self, hosts_by_address: dict[str, str], probe_count: int, timeout_s: float
    ) -> list[Probe]:
        probes = [
            self._prober.send_probe(host, address, "ack", GATE_PROBE_PORT)
            for _ in range(probe_count)
            for address, host in hosts_by_address.items()
        ]
        await self._prober.wait_for_replies(probes, timeout_s)
        return probes

    async def _find_silent_addresses(
        self, addresses: Collection[str], probe_count: int, timeout_s: float
    ) -> set[str]:
        probes = await self._send_round(dict.fromkeys(addresses, ""), probe_count, timeout_s)
        return {probe.address for probe in probes if not probe.is_answered}

    async def _fetch_host_guests(self, _: None, hosts: list[str]) -> list[str]:
        contents: list[str] = await self._database.fetch_value(_HOST_GUESTS_SQL, hosts)
        return contents

    async def _fetch_guests(self, guest_ids: list[str]) -> list[_GuestRow]:
        return [_GuestRow(*row) for row in await self._database.fetch(_GUEST_ROWS_SQL, guest_ids)]

    async def _fetch_running_guests(self, guests: list[_BaselineGuest]) -> dict[str, _GuestRow]:
        rows = await self._fetch_guests([guest.guest_id for guest in guests])
        return {row.address: row for row in rows if row.state == "running"}


def _judge_passages(
    node: str, passages: Sequence[Passage], guests_by_address: dict[str, _GuestRow]
) -> Blocker | None:
    """`passages` are of one node. Another than `node` may have had a single guest sampled."""
    losses = [passage for passage in passages if passage.latency_s is None]
    affected, guests = (
        {guests_by_address[passage.probe.address] for passage in items}
        for items in (losses, passages)
    )
    if not losses:
        return None
    culprit = losses[0].node
    if not (_is_widespread(affected, guests) or (culprit == node and len(losses) == len(passages))):
        return None
    names = ", ".join(guest.guest_id for guest in sorted(affected)[:_MAX_NAMED_GUEST_COUNT])
    detail = (
        f"{len(affected)} of {len(guests)} guests that answered before the maintenance of {node}"
        f" now lose packets: {culprit} lost {len(losses)} of {len(passages)}, including to {names}"
    )
    return Blocker("guest_probe_failed", f"{culprit}/{min(affected).guest_id}", detail)
