"""Drives `decide` without an event loop: actions end in a random order, with random outcomes."""

import random
import types

from msgspec.structs import replace

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.decide import decide
from hitless.orchestrator.control.fleet import FleetReport
from hitless.orchestrator.control.observations import (
    Failure,
    Instant,
    JobObservations,
    Observations,
    Outcome,
    RunObservations,
)
from hitless.orchestrator.control.pauses import get_pause_to_check, merge_failures
from hitless.orchestrator.control.waits import review_waits
from hitless.orchestrator.driver import Blocker, Guarantees, Node
from hitless.orchestrator.model import records
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.policy import Budget, Policy
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.planning.survey import Survey
from tests.orchestrator.harness import ACTOR, create_world

BUNDLES = create_world().bundles
MANIFEST = BUNDLES["2"].manifest
STATUS = types.SimpleNamespace(selected={})
WINDOW_END = 4e9
FIRST_CORRECTION_SEED = 60  # From this seed on, the target replaces another release.
UNREACHABLE = Blocker("member_unreachable", "host-0/hypervisor", "sends no heartbeat")
NO_CAPACITY = Blocker("insufficient_capacity", "general", "needs one more host")
LOCKED = Blocker("schema_lock_timeout", "servers", "is locked")
HARM = Blocker("api_unhealthy", "control-0/api.errors", "is 5%")
PACKET_LOSS = Blocker("guest_probe_failed", "guest-0", "loses packets")
UNMET = Blocker("precondition_failed", "host-0", "has no disk space")


def create_nodes(host_count, strategies, generator):
    return [
        *(NodePlan(f"control-{index}", "control", "switch", False) for index in range(3)),
        *(NodePlan(f"network-{index}", "network", "switch", False) for index in range(2)),
        *(
            NodePlan(f"host-{i}", "host", generator.choice(strategies), True, f"rack-{i % 3}", 1)
            for i in range(host_count)
        ),
    ]


def draw_policy(generator):
    return Policy(
        max_hosts_in_maintenance=generator.choice((1, 2, 5)),
        max_hosts_in_maintenance_per_rack=generator.choice((None, 1, 2)),
        soak_s=generator.choice((0, 4)),
        prepare_ahead_count=generator.choice((1, 48)),
        prepare_concurrency=generator.choice((1, 24)),
        finalize=True,
    )


class Model:
    """`check_decision(model, decision)` sees each decision before it is applied."""

    def __init__(self, nodes, seed, check_decision):
        self.generator = random.Random(seed)
        self.nodes = {node.name: node for node in nodes}
        self.releases = dict.fromkeys(self.nodes, "1")
        self.state = JournalState()
        self.observed = Observations(JobObservations())
        self.now = Instant(0, 2e9)
        self.fault_ratio = 0
        self.maintenance_delay_ratio = 0  # Longer maintenances overlap with more commands.
        self.is_unreachable = False
        self.is_activation_harmful = seed % 4 == 2  # Only the first one.
        self.has_signals = seed % 4 == 3
        self.is_correction = seed >= FIRST_CORRECTION_SEED
        self._policy_fields = {}  # Of every policy.
        if seed % 5 == 1:
            self._policy_fields = {"budgets": (Budget("role=host", max_unavailable=3),)}
        elif seed % 10 == 2:
            self._policy_fields = {"notice_s": 1}
        self._check_decision = check_decision
        self._start_times = {}  # By running action, in the order of their starts.

    def submit(self, record, actor=""):
        entry = records.Entry(self.state.sequence + 1, self.now.unix_s, 1, record, actor)
        self.apply_entry(entry)

    def apply_entry(self, entry):
        record = entry.record
        if isinstance(record, records.MaintenanceEnded) and record.result == "completed":
            maintenance = self.state.maintenances[record.node]
            if not maintenance.job:
                self.releases[record.node] = self.state.operation.plan.target_release
        apply_entry(self.state, entry)
        if (current := self.observed.current_run) and current.operation is self.state.operation:
            current.apply_record(record)

    def start_operation(self, direction, policy):
        transition = Transition(direction, BUNDLES["1"], BUNDLES["2"])
        nodes = self._list_remaining(transition.target.manifest.release)
        policy = replace(policy, **self._policy_fields)
        plan = build_plan(transition, nodes, policy, Guarantees(rollback_after_activation=True))
        if self.is_correction and direction == "upgrade":
            plan = replace(plan, replaced_releases=("1.9",))
        self.submit(records.OperationStarted(plan, WINDOW_END), ACTOR)

    def run_round(self):
        """Decide until nothing changes. Then time passes, and one action may end."""
        for _ in range(100):
            if self.observed.current_run:
                review_waits(self.observed.current_run, self.now.unix_s)
            decision = decide(self.state, self.observed, self.now)
            self._check_decision(self, decision)
            self._apply_decision(decision)
            if not (decision.record or decision.run_change or decision.refusal):
                break
        else:
            raise AssertionError(f"the decisions do not settle: {decision}")
        elapsed_s = self.generator.choice((0.001, 0.01, 0.1))
        self.now = Instant(self.now.monotonic_s + elapsed_s, self.now.unix_s + elapsed_s)
        running = [a for a in self._start_times if not isinstance(a, actions.FollowMigrations)]
        action = self.generator.choice(running or [None])
        is_slow = isinstance(action, actions.MaintainNode)
        if action and not (is_slow and self.generator.random() < self.maintenance_delay_ratio):
            self._finish_action(action)

    def run_random_command(self):
        operation, generator = self.state.get_unfinished_operation(), self.generator
        host = generator.choice([name for name, node in self.nodes.items() if node.runs_guests])
        match generator.choice(
            ("pause", "resume", "resume", "defer", "job", "job", "set", "other")
        ):
            case "pause":
                failure = Failure((Blocker("operator_hold", ACTOR, ""),))
                if pause := merge_failures(operation, [failure]):
                    self.submit(pause, ACTOR)
            case "resume" if operation.pause:
                self.submit(records.Resumed(WINDOW_END), ACTOR)
            case "defer":
                self.submit(records.HostDeferred(host, host not in self.state.deferred_hosts))
            case "job":
                kind = generator.choice(("update", "switch", "reboot", "drain", "rebalance"))
                node = host if kind == "drain" else generator.choice(list(self.nodes))
                request = actions.JobRequest(kind, node, "", ACTOR, generator.randrange(1, 2**60))
                self.observed.jobs.add_manual_request(request)
            case "set":  # Ends the window, or extends one that has ended.
                window_end = WINDOW_END if operation.window_end < WINDOW_END else self.now.unix_s
                policy = replace(draw_policy(generator), **self._policy_fields)
                self.submit(records.PolicyChanged(policy, window_end), ACTOR)
            case "other":
                self._run_rare_command(operation)

    def remove_faults(self):
        self.fault_ratio, self.is_unreachable = 0, False
        for host in sorted(self.state.deferred_hosts):
            self.submit(records.HostDeferred(host, False))

    def run_until_finished(self, max_round_count=20_000):
        """The operator resumes every pause that needs it."""
        for _ in range(max_round_count):
            if (operation := self.state.get_unfinished_operation()) is None:
                return
            if operation.pause and operation.pause.needs_resume:
                self.submit(records.Resumed(WINDOW_END), ACTOR)
            if operation.awaits_finalize:
                self.submit(records.FinalizeRequested(WINDOW_END), ACTOR)
            self.run_round()
        raise AssertionError(f"the operation does not finish: {operation.pause}")

    def _run_rare_command(self, operation):
        match self.generator.choice(("crash", "health", "rollback")):
            case "crash":
                self.observed = Observations(JobObservations(self.now.monotonic_s))
                self._start_times.clear()
            case "health":
                self.is_unreachable = not self.is_unreachable
            case "rollback" if not (operation.is_rollback or "hold" in operation.started_steps):
                self.start_operation("rollback", draw_policy(self.generator))

    def _apply_decision(self, decision):
        observed = self.observed
        if decision.record:
            self.submit(decision.record, decision.actor)
        if observed.current_run:
            observed.current_run.set_waits(decision.waits)
            if not isinstance(decision.record, records.HostDeferred):
                observed.current_run.failures.clear()
            for action in decision.discarded:
                observed.current_run.outcomes.pop(action, None)
        if decision.run_change == "start":
            observed.current_run = RunObservations(
                self.state, self.state.operation, self.now.monotonic_s, MANIFEST
            )
            observed.current_run.has_signals = self.has_signals
        elif decision.run_change == "end":
            for action in observed.current_run.running:
                del self._start_times[action]
            observed.current_run = None
        for action in decision.started:
            assert action not in self._start_times
            self._start_times[action] = self.now
            if isinstance(action, actions.JobAction):
                observed.jobs.running.add(action)
            else:
                observed.current_run.record_start(action)
        if decision.refusal:
            observed.jobs.remove_request(decision.refusal[0])

    def _finish_action(self, action):
        started = self._start_times.pop(action)
        if isinstance(action, actions.JobAction):
            self._finish_job_action(action)
            return
        current, value, blockers = self.observed.current_run, None, ()
        if isinstance(action, actions.CheckHealth) or not self._draw_fault():
            value = self._perform(action)
        elif not action.is_speculative:
            reason = self.generator.choice(("member_unreachable", "step_failed"))
            blockers = (Blocker(reason, action.subject, "has failed"),)
        current.record_outcome(action, Outcome(started, self.now.monotonic_s, value), blockers)

    def _draw_fault(self, weight=1):
        return self.generator.random() < weight * self.fault_ratio

    def _list_remaining(self, release):
        return [node for name, node in self.nodes.items() if self.releases[name] != release]

    def _report_nodes(self, names, *, asks=True, lists=True):
        state = self.state
        skipped = state.deferred_hosts | state.maintenances.keys()
        nodes = {name: Node(name, self.nodes[name].role, "") for name in names}
        statuses = {name: STATUS for name in nodes if asks and name not in skipped}
        remaining = self._list_remaining(state.operation.plan.target_release)
        parts = {node.name: {node.role: node} for node in remaining if node.name in nodes}
        return FleetReport(Survey(nodes, {}, statuses, {}), parts, {} if lists else None)

    def _perform(self, action):
        operation = self.state.operation
        match action:
            case actions.CheckHealth():
                pause = get_pause_to_check(operation, self.now.unix_s)
                return actions.Health((UNREACHABLE,) * self.is_unreachable, checked_pause=pause)
            case actions.SurveyNodes(part=part):
                return self._report_nodes(
                    n for n in self.nodes if part in (None, self.nodes[n].role)
                )
            case actions.ListHosts():
                return {}
            case actions.IssueNotices():
                window = Interval(self.now.unix_s + 1, WINDOW_END)
                for name in [name for name in self.nodes if name not in operation.notices]:
                    self.submit(records.NoticeIssued(name, "scheduled", (), window=window))
            case actions.ListMembers():
                return self._report_nodes(self.nodes, asks=False)
            case actions.ObserveNodes(nodes=names):
                return self._report_nodes(names, lists=False)
            case actions.CheckWave() | actions.CheckChangedNodes() | actions.RecheckHosts():
                return ()
            case actions.CheckSignals(gate="soak"):
                return ()
            case actions.CheckPreconditions() | actions.CheckSignals():
                return (UNMET,) * self._draw_fault()
            case actions.AdvanceStep() if self._draw_fault(weight=10):
                return actions.StepResult(False, (LOCKED,))
            case actions.AdvanceStep():
                return actions.StepResult(self.generator.random() < 0.5)
            case actions.RecordBaseline():
                return actions.Baseline(b"")
            case actions.CollectEvidence():
                self._report_harmful_activation()
                undecided = {("host-0", "loss"): 0} if self._draw_fault(weight=10) else {}
                return actions.Evidence(self.now.monotonic_s, {}, undecided)
            case actions.FindReturnedHosts():
                return tuple(name for name in self.nodes if self.generator.random() < 0.5)
            case actions.FindCordonedHosts():
                return frozenset(["host-0"])
            case actions.WaitForGuest() | actions.CheckMigration() | actions.CheckPatchMigration():
                return self.generator.random() < 0.5
            case actions.SelectDrain() if self._draw_fault(weight=10):
                return actions.DrainChoice(blockers=(NO_CAPACITY,))
            case actions.SelectDrain(candidates=candidates, full_racks=full_racks):
                hosts = [
                    name for name in dict(candidates) if self.nodes[name].rack not in full_racks
                ]
                hosts = [name for name in hosts if name not in action.blocked_hosts]
                return actions.DrainChoice(self.generator.choice([*hosts, *hosts, None]))
            case actions.MaintainNode(node):
                is_superseded = self.state.maintenances[node].operation_id != operation.operation_id
                result = "abandoned" if is_superseded or self._draw_fault() else "completed"
                if result == "abandoned" and not is_superseded and self._may_fail_gate(node):
                    self.submit(records.NodeFailed(node, (PACKET_LOSS,)))
                    self.submit(records.RetryScheduled(node))
                    result = "restored"
                self.submit(records.MaintenanceEnded(node, result))
                return result
        return True

    def _may_fail_gate(self, node):
        return self.nodes[node].runs_guests and node not in self.state.operation.retry_counts

    def _report_harmful_activation(self):
        if self.is_activation_harmful and "activate" in self.state.operation.soaks.start_times:
            self.is_activation_harmful = False
            self.submit(records.HarmFound("activate", (), (HARM,), (), ("activate",)))
            self.observed.current_run.failures.append(Failure((HARM,), needs_operator=True))

    def _finish_job_action(self, action):
        jobs, node = self.observed.jobs, self.nodes.get(action.subject)
        jobs.running.remove(action)
        match action:
            case actions.ScanNodes():
                jobs.last_scan_s = self.now.monotonic_s
            case actions.PlanJob(request=request) if request.kind == "drain":
                jobs.proposal = actions.DrainTarget(node.role, node.rack)
            case actions.PlanJob(request=request):
                fields = (node.name, node.role, "switch", b"", node.runs_guests, node.rack)
                jobs.proposal = records.JobStarted(*fields, kind=request.kind, release="1")
            case actions.RunJob(name, request, completes_request):
                self.submit(records.MaintenanceEnded(name, "completed"))
                if completes_request:
                    jobs.remove_request(request)
            case actions.DrainHost(request=request) | actions.RebalanceHosts(request=request):
                jobs.remove_request(request)
