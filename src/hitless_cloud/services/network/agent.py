"""What the network agent does on every node: follow the desired state and replace generations.

    prepare   load an inactive generation, compare it, and keep it current; change nothing in use
    start     apply the node's settings and activate the generation, in one small transaction
    later     delete the predecessor's generation; repair whatever differs from the desired state

The installed rules and routes stay as they are until a view is known to be no older than the one
that they were built from. A guest that the view omits without marking it deleted keeps both.
"""

import abc
import asyncio
import contextlib
import functools
import logging
import os
import random
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.protocol.configuration import Strict
from hitless.protocol.diagnostics import report_progress
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.channel import close_descriptors
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_cloud.compat.codec import Codec
from hitless_cloud.linux.netlink import Netlink
from hitless_cloud.linux.nftables import Nftables
from hitless_cloud.linux.nftables_netlink import NftablesError
from hitless_cloud.linux.routes import NextHop, PolicyRule, Routes, RouteTable
from hitless_cloud.services.checks import FLOWS_QUERY, answer_check
from hitless_cloud.services.messages import Gateway
from hitless_cloud.services.network.generation import Generation
from hitless_cloud.services.network.guard import build_guard_commands, build_marking_rules
from hitless_cloud.services.network.layout import OVERLAY, FlowLayout
from hitless_cloud.services.network.names import TABLE_ID
from hitless_cloud.services.network.ruleset import TABLE, Ruleset, build_commands, compute_digest
from hitless_cloud.services.network.settings import (
    GUEST_TABLE_ID,
    OVERLAY_NEXT_HOP,
    ChangeMonitor,
    Drift,
    NodeSettings,
    build_interface_sysctls,
    find_sysctl_drift,
)
from hitless_cloud.services.retry import repeat_forever
from hitless_cloud.services.service import AgentBase

# VXLAN discards frames from the device's own address. A tunnel joins a host and a network node.
HOST_MAC, GATEWAY_MAC = bytes.fromhex("02686c000001"), bytes.fromhex("02686c000002")
AUDIT_INTERVAL_S = 15.0
LOAD_TIMEOUT_S = 0.1  # Then the event loop runs before a generation's further rules are loaded.
# Without a predecessor, an agent then starts and goes on loading. An older node agent would kill it
# at its `start_timeout_s`, and so each next one, while the host's removed rules stay open.
MAX_SOLE_PREPARATION_S = 5.0
# Of `conductor_wait_s`, beside a predecessor. A conductor takes seconds for a full host's rules,
# and a successor that starts without them fails its gate. The product is below `start_timeout_s`.
_FIRST_VIEW_TIMEOUT_RATIO = 10
# On a host, nftables' notifications would make each transaction send one for every rule.
_COMMIT_POLL_INTERVAL_S = 0.5
_REPAIR_INTERVAL_S = 0.1  # Bounds the cost of changes that keep coming, and of retries.
NO_VIEW_PROBLEM = "no conductor has sent the desired state"
_SOCKETS_KEY = "netfilter_sockets"
_log = logging.getLogger(__name__)


# What `_apply` compares with the kernel: nothing; settings and routes; or the generation too.
_Scope = Literal["changes", "settings", "everything"]


class AppliedView(Strict, frozen=True):
    """Kept in the runtime directory, so that it lasts exactly as long as the kernel's rules."""

    format_version: Literal[1]
    revision: int
    gateways: tuple[Gateway, ...]


class UnusableViewError(OSError):
    """The desired state is missing or stale."""


class NetworkAgent(AgentBase, abc.ABC):
    own_mac: bytes
    peer_mac: bytes
    # An idle agent follows the kernel's notifications, which spares its switch a whole comparison.
    # With this, a serving one does too (journal/bugs/stalled-network-node.md).
    always_follows_commits = False
    audit_delay_s: float  # Keeps the read-back and the deletion out of maintenance.

    def __init__(self, context: ServiceContext, codec: Codec, layout: FlowLayout) -> None:
        super().__init__(context, codec)
        self.layout = layout
        self.netlink = Netlink()
        self.own_netlinks = [self.netlink]  # Their changes are not foreign.
        self.nftables = Nftables()
        self.settings = NodeSettings(self.netlink, self.own_mac, self.peer_mac)
        self.guest_table = RouteTable(self.netlink, GUEST_TABLE_ID, self.config.node.tunnel_address)
        self.revision = -1
        self.gateways: tuple[Gateway, ...] = ()
        self.serving = False
        self.applied_revision = -1  # What packets see; set only while serving.
        self.failure = ""  # Why the view is not applied.
        self.converged = Signal()
        self._generation = self._create_generation()
        self._ruleset_outdated = True
        self._loaded = asyncio.Event()
        self._kernel_changed = asyncio.Event()
        self._audit_at = time.monotonic() + AUDIT_INTERVAL_S
        self._polled_commit_count = 0
        self._guard_problem = "the guard against a flushed ruleset is not installed yet"
        self._monitor: ChangeMonitor | None = None
        self._view_path = Path(context.runtime_directory, "network-view")

    @abc.abstractmethod
    async def receive_state(self) -> None:
        """Wait for one reply of a conductor, and call `converge` if the view changed."""

    @abc.abstractmethod
    async def report_state(self) -> None:
        """Wait for applied state that no conductor knows of, and report it."""

    @abc.abstractmethod
    def list_policy_rules(self) -> list[PolicyRule]: ...

    @abc.abstractmethod
    def list_sysctls(self) -> dict[str, int]:
        """Return those that only this role needs."""

    @abc.abstractmethod
    def build_base(self, prefix: str) -> Ruleset:
        """Return base chains that lead to the generation with `prefix`, or with "" to none."""

    @abc.abstractmethod
    def update_rules(self, generation: Generation) -> bool:
        """Load the view's rules into `generation`, which may be new. False: call again."""

    @abc.abstractmethod
    def adopt_omitted_guests(self) -> list[str]:
        """Keep the routed guests that the view does not mention, and return their addresses."""

    @abc.abstractmethod
    def apply_routes(self, *, reread: bool) -> None:
        """Install the desired routes. Without `reread`, assume that nothing else changed them."""

    @abc.abstractmethod
    def find_route_problems(self) -> list[str]: ...

    def refresh_view(self) -> bool:
        """Update what the view derives from the kernel. Return whether the rules must change."""
        return False

    def has_pending_changes(self) -> bool:
        """Return whether `refresh_view` has left changes of the view for its next call."""
        return False

    def save_view(self) -> None:
        """Record the view in the runtime directory, for later agents."""
        view = AppliedView(1, self.revision, self.gateways)
        write_file(self._view_path, msgspec.json.encode(view), sync=False)

    def build_guard(self, prefix: str) -> list[str]:
        return build_guard_commands(prefix, self.build_base(""))

    def prepare_activation(self, generation: Generation) -> None:
        """Adapt the sets outside the generations to `generation`."""

    def delete_unused_sets(self, generation: Generation, *, is_audit: bool) -> None:
        """Delete the sets outside the generations that the view no longer needs."""

    def find_table_drift(self) -> Iterator[Drift]:
        """Yield what differs in the nftables objects outside the generations."""
        netlink, commit = self.nftables.netlink, self.nftables.commit
        if not netlink.is_enabled(TABLE_ID):
            problem = f"table {TABLE} is missing or dormant"
            yield Drift(problem, lambda: commit([f"add table {TABLE}"]))
        if not netlink.has_chain(TABLE_ID, "dispatch"):
            denial = build_commands(Ruleset(), self.build_base(""))
            yield Drift("chain dispatch is missing", lambda: commit(denial))
        marking = build_marking_rules()
        for name, chain in marking.chains.items():
            if netlink.list_comments(TABLE_ID, name) != tuple(map(compute_digest, chain.rules)):
                problem = f"chain {name} is missing or differs"
                yield Drift(problem, lambda: commit(build_commands(Ruleset(), marking)))

    async def prepare(self) -> None:
        self.tasks.spawn(repeat_forever(self.receive_state))
        self.tasks.spawn(repeat_forever(self._audit))
        await asyncio.gather(super().prepare(), wait_for_event(self._loaded, self.conductor_wait_s))
        is_view_due = self.revision < 0 and self.link.state_known.is_set()
        if is_view_due and self._generation.has_live_peer():
            await wait_for_event(self._loaded, self.conductor_wait_s * _FIRST_VIEW_TIMEOUT_RATIO)
        deadline = time.monotonic() + MAX_SOLE_PREPARATION_S
        while self._is_loading():
            if time.monotonic() >= deadline:
                if not self._generation.has_live_peer():
                    return
                deadline += MAX_SOLE_PREPARATION_S
            await wait_for_event(self._loaded, LOAD_TIMEOUT_S)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self.serving = True
        self._monitor = ChangeMonitor(self.settings, self.own_netlinks, self._kernel_changed)
        self.converge(rules_changed=False)
        self.tasks.spawn(self._report_states())
        self.tasks.spawn_isolated(self._store_sockets(stored.get(_SOCKETS_KEY)))

    async def stop(self) -> None:
        if self._monitor is not None:
            self._monitor.close()
        await self.tasks.cancel()

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != FLOWS_QUERY:
            return await super().answer_query(name, argument)
        return await answer_check(self._find_problems)

    def converge(self, *, rules_changed: bool) -> None:
        """Bring the kernel to the current view. After a failure the audit tries again."""
        self._ruleset_outdated |= rules_changed
        self._apply("changes")

    def build_overlay_hop(self, tunnel_address: str) -> NextHop:
        return NextHop(self.settings.overlay_index, OVERLAY_NEXT_HOP, tunnel_address)

    def read_applied_view(self) -> AppliedView:
        try:
            return msgspec.json.decode(self._view_path.read_bytes(), type=AppliedView)
        except (FileNotFoundError, ValueError):
            return AppliedView(1, -1, ())

    async def _report_states(self) -> None:
        await self.wait_for_sole_registration()  # A conductor refuses an earlier report.
        await repeat_forever(self.report_state)

    async def _store_sockets(self, previous: StoredEntry | None) -> None:
        """Leave the last close of each netfilter socket to the node agent, which uses a thread.

        After a rule change it waits for an RCU grace period. In this process's exit, that would
        keep the node in maintenance for up to 400 ms (journal/design/flow-generations.md). The
        sockets also own the table of `guard.py`.
        """
        if previous is not None:
            await asyncio.sleep(self.audit_delay_s)  # Until the predecessor has exited.
            close_descriptors(previous.descriptors)
        copies = [os.dup(descriptor) for descriptor in self.nftables.socket_descriptors]
        self.context.descriptors.store(_SOCKETS_KEY, b"", copies)

    def _create_generation(self) -> Generation:
        return Generation(self.nftables, self.codec.newest_version, self._build_base_chains)

    def _build_base_chains(self, prefix: str) -> Ruleset:
        return self.build_base(prefix).merge(build_marking_rules())

    def _install_guard(self) -> None:
        """A failure is reported and retried, and delays no rule."""
        try:
            self._generation.commit_without_audit(self.build_guard(self._generation.prefix))
        except OSError as error:
            problem = f"a deletion of table {TABLE} would leave this node unfiltered: {error}"
            if problem != self._guard_problem:
                _log.error("%s", problem)
            self._guard_problem = problem
        else:
            self._guard_problem = ""

    def _activate_generation(self, generation: Generation) -> None:
        """The guard shares the transaction, since libnftables reads the whole table for each."""
        self.prepare_activation(generation)
        generation.verify()
        self.nftables.commits.set_subscribed(is_subscribed=self.always_follows_commits)
        if self._guard_problem:
            with contextlib.suppress(NftablesError):
                generation.activate(self.build_guard(generation.prefix))
                self._guard_problem = ""
                return
            self._install_guard()
        generation.activate()

    def _find_hook_drift(self) -> Iterator[Drift]:
        """Yield the base chains that are foreign or have another hook. This lists all chains."""
        netlink, denial = self.nftables.netlink, self._build_base_chains("").chains
        for name, hook in netlink.list_chains(TABLE_ID).items():
            if name not in denial:
                if hook is not None:
                    delete_chain = functools.partial(netlink.delete_chain, TABLE_ID, name)
                    yield Drift(f"base chain {name!r} is not expected", delete_chain)
            elif hook != denial[name].hook:
                commands = [f"delete chain {TABLE} {name}"]
                commands += build_commands(Ruleset(), Ruleset({name: denial[name]}))
                problem = f"chain {name} has {hook}, expected {denial[name].hook}"
                yield Drift(problem, functools.partial(self.nftables.commit, commands))

    def _is_loading(self) -> bool:
        return self._ruleset_outdated and self.revision >= 0 and not self.failure

    def _find_routing_drift(self) -> Iterator[Drift]:
        yield from self.settings.find_overlay_drift()
        yield from self.settings.find_rule_drift(self.list_policy_rules())
        sysctls = build_interface_sysctls("all", "default", OVERLAY)
        yield from find_sysctl_drift(sysctls | self.list_sysctls())

    def _repair_settings(self, scope: _Scope) -> None:
        """In this order, a new node denies everything before it forwards anything."""
        if scope == "everything":
            _repair_drift(self._find_hook_drift())
        _repair_drift(self.find_table_drift())
        is_ready = self._loaded.is_set() and not (self._ruleset_outdated or self.failure)
        if self._guard_problem and (self._generation.active or not is_ready):
            self._install_guard()
        _repair_drift(self._find_routing_drift())

    def _apply(self, scope: _Scope) -> None:
        try:
            self._apply_view(scope)
        except OSError as error:
            if isinstance(error, NftablesError):
                # The damaged generation keeps serving until its replacement is activated.
                self._generation.abandon()
                self._generation = self._create_generation()
                self._ruleset_outdated = True
            if str(error) != self.failure and self.revision >= 0:
                _log.warning("the desired state is not applied: %s", error)
            self.failure = str(error)
        else:
            self.failure = ""
            self.converged.notify()
            if self.has_pending_changes() and not self._ruleset_outdated:
                self.refresh_view()
                self._ruleset_outdated = True
        if self._is_loading():
            self._kernel_changed.set()
        elif scope != "everything" and self._generation.needs_audit():
            self._schedule_audit(self.audit_delay_s)

    def _apply_view(self, scope: _Scope) -> None:
        generation = self._generation
        if self.serving and (scope != "changes" or not generation.active):
            self._repair_settings(scope)
        if self.revision < 0:
            raise UnusableViewError(NO_VIEW_PROBLEM)
        if self.serving and not generation.active:
            self._check_view()
        if self._ruleset_outdated:
            if not self.nftables.netlink.is_enabled(TABLE_ID) and not self.serving:
                self.nftables.commit([f"create table {TABLE}"])
            if generation.is_empty:
                generation.delete_unused()
            self._ruleset_outdated = not self.update_rules(generation)
            report_progress()
            if self._ruleset_outdated:
                return
        if not self._loaded.is_set() and (self.always_follows_commits or not self.serving):
            self.nftables.commits.set_subscribed(is_subscribed=True)
        if scope == "everything" or not self._loaded.is_set():
            generation.verify()
        if not self._loaded.is_set():
            report_progress()
            self.guest_table.read()  # The switch then parses only the routes that changed.
            self._loaded.set()
        if not self.serving:
            return
        if not generation.active:
            self._activate_generation(generation)
        if self.applied_revision != self.revision:
            try:
                self.save_view()
            except OSError as error:  # A full directory must not delay routes or reports.
                _log.error("revision %d is not saved for later agents: %s", self.revision, error)
        self.apply_routes(reread=scope != "changes")
        if not self.has_pending_changes():
            self.applied_revision = self.revision
        if scope == "everything":
            generation.delete_abandoned()
        self.delete_unused_sets(generation, is_audit=scope == "everything")

    def _check_view(self) -> None:
        if self.revision < (installed_revision := self.read_applied_view().revision):
            raise UnusableViewError(
                f"revision {self.revision} is older than the installed {installed_revision}"
            )
        if omitted := self.adopt_omitted_guests():
            self._ruleset_outdated = True
            _log.warning(
                "keeping %d guests that revision %d omits: %s",
                len(omitted),
                self.revision,
                omitted[:3],
            )

    def _schedule_audit(self, delay_s: float) -> None:
        self._audit_at = min(self._audit_at, time.monotonic() + delay_s)

    async def _audit(self) -> None:
        interval_s = _REPAIR_INTERVAL_S if self.failure else _COMMIT_POLL_INTERVAL_S
        timeout_s = min(self._audit_at - time.monotonic(), interval_s)
        is_changed = await wait_for_event(self._kernel_changed, timeout_s)
        self._kernel_changed.clear()
        if self.failure or self._is_filter_damaged() or time.monotonic() >= self._audit_at:
            # The random part lets nodes drift apart.
            self._audit_at = time.monotonic() + AUDIT_INTERVAL_S * random.uniform(0.8, 1)
            async with self._generation.prefetch_maps(includes_rules=not self._is_loading()):
                self._ruleset_outdated |= self.refresh_view()
                self._apply("everything")
        elif is_changed:
            self._apply("settings")
        else:
            return
        await asyncio.sleep(0.001 if self._is_loading() else _REPAIR_INTERVAL_S)

    def _is_filter_damaged(self) -> bool:
        """After a transaction, check the small objects now and, if it is foreign, all later."""
        previous_count = self._polled_commit_count
        self._polled_commit_count = self.nftables.netlink.get_commit_count()
        if self._polled_commit_count == previous_count or not self.serving:
            return False
        if is_foreign := self._generation.has_foreign_commits():
            self._schedule_audit(self.audit_delay_s)
        return (
            any(self.find_table_drift())
            or (is_foreign and any(self._find_hook_drift()))
            or self._generation.is_bypassed()
        )

    async def _find_problems(self) -> list[str]:
        async with self._generation.prefetch_maps(includes_rules=not self._is_loading()):
            if self.failure or self._ruleset_outdated:
                return [self.failure or f"the rules of revision {self.revision} are still loading"]
            try:
                self._generation.verify()
            except NftablesError as error:
                return [str(error)]
        hook_drifts = self._find_hook_drift() if self._generation.has_unexpected_hooks else ()
        drifts = *hook_drifts, *self.find_table_drift(), *self._find_routing_drift()
        problems = [drift.problem for drift in drifts] + self.find_route_problems()
        return [*problems, self._guard_problem] if self._guard_problem else problems


def _repair_drift(drifts: Iterator[Drift]) -> None:
    for drift in drifts:
        _log.info("correcting: %s", drift.problem)
        try:
            drift.repair()
        except OSError as error:
            raise OSError(f"{drift.problem}, and cannot be corrected: {error}") from None


def compare_routes(installed: Routes, desired: Routes) -> list[str]:
    if installed == desired:
        return []
    return [
        f"the route to {destination} is {installed.get(destination)},"
        f" expected {desired.get(destination)}"
        for destination in sorted(installed.keys() | desired.keys())
        if installed.get(destination) != desired.get(destination)
    ]


def synchronize_routes(table: RouteTable, installed: Routes, desired: Routes) -> None:
    table.delete(list(installed.keys() - desired.keys()))
    table.replace({key: hops for key, hops in desired.items() if installed.get(key) != hops})
