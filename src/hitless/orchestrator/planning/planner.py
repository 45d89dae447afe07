"""Pure functions from a manifest, the remaining nodes and a policy to a plan."""

import collections
import graphlib
import hashlib
import math
from collections.abc import Collection, Iterable, Sequence

import msgspec

from hitless.orchestrator.driver import Blocker, Guarantees
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import ComponentPlan, NodePlan, Plan, PlanStep, StepKind
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.replacement import has_same_platform, list_completed_steps
from hitless.orchestrator.planning.service_order import (
    order_contract_steps,
    order_reversible_steps,
    order_service_steps,
    plan_services,
    remove_schema_steps,
)
from hitless.protocol.manifest import Manifest


def build_plan(
    transition: Transition,
    nodes: Sequence[NodePlan],
    policy: Policy,
    guarantees: Guarantees,
    blockers: Iterable[Blocker] = (),
    changed_hosts: Collection[str] = (),
    *,
    attempted_steps: Iterable[str] = (),
    pending_contract_steps: Collection[str] = (),
) -> Plan:
    """`attempted_steps` are those of the upgrade so far, in the order of their first start."""
    manifest = transition.new.manifest
    if manifest.is_patch_of(transition.old.manifest):
        # The steps lead to that format, and the cloud has it already.
        manifest = remove_schema_steps(manifest, pending_contract_steps)
    elif pending_contract_steps:  # A correction without `cloud_format_version`.
        completed = list_completed_steps(transition.old.manifest, pending_contract_steps)
        due = {step.name for step in manifest.schema_steps} - {step.name for step in completed}
        manifest = remove_schema_steps(manifest, due)
    host_names = {node.name for node in nodes if node.runs_guests}
    canary_hosts = tuple(host for host in policy.canary_hosts if host not in changed_hosts)
    if unknown := sorted(set(canary_hosts) - host_names):
        raise RefusedError(f"canary_hosts={unknown} are not among the hosts to change")
    if transition.direction == "upgrade":
        steps = build_upgrade_steps(manifest, guarantees)
    else:
        steps = build_rollback_steps(manifest, attempted_steps=attempted_steps)
    # Guest churn changes neither the names nor the bundle, so it never makes a plan stale.
    names, old_release = sorted((n.name, n.role) for n in nodes), transition.old.manifest.release
    inputs = (transition.direction, old_release, transition.new.digest, policy, names)
    replaced = transition.replaced
    content = msgspec.json.encode((*inputs, *(item.digest for item in replaced)), order="sorted")
    return Plan(
        direction=transition.direction,
        source_release=transition.source.manifest.release,
        target_release=transition.target.manifest.release,
        bundle_digest=transition.new.digest,
        fingerprint=hashlib.sha256(content).hexdigest(),
        policy=policy,
        steps=steps,
        nodes=tuple(order_nodes(nodes, policy.canary_hosts)),
        wave_sizes=_plan_waves(
            len(host_names), nodes, msgspec.structs.replace(policy, canary_hosts=canary_hosts)
        ),
        components=tuple(
            ComponentPlan(item.name, item.roles, item.switch)
            for item in transition.target.manifest.components
        ),
        features=tuple(
            item for item in manifest.features if item not in transition.old.manifest.features
        ),
        reboot_duration_s=manifest.reboot.expected_duration_s if manifest.reboot else 0,
        rollback_ends_at=next((step.name for step in steps if step.ends_rollback), ""),
        blockers=tuple(blockers),
        services=plan_services(manifest),
        expected_durations_s=manifest.expected_durations_s,
        component_groups=manifest.component_groups,
        skips_reboot=bool(manifest.reboot and not manifest.reboot.reboot),
        replaced_releases=tuple(bundle.manifest.release for bundle in replaced),
        keeps_platform=bool(replaced) and has_same_platform(transition.new, replaced[-1]),
        single_rack_roles=tuple(r.name for r in manifest.roles if r.one_rack_at_a_time is True),
        skipped_steps=tuple(
            f"{step.phase}:{step.name}"
            for step in transition.new.manifest.schema_steps
            if step not in manifest.schema_steps
        ),
    )


def build_upgrade_steps(manifest: Manifest, guarantees: Guarantees) -> tuple[PlanStep, ...]:
    steps = [PlanStep("preflight"), PlanStep("stage", after=("preflight",))]
    if manifest.services:
        boundary = _append_service_steps(steps, manifest)
    else:
        boundary = _append_role_steps(steps, manifest, guarantees)
    steps.append(PlanStep("activate", after=_find_leaves(steps)))
    steps.append(PlanStep("commit_contract", after=("activate",)))
    _append_chain(steps, "contract", order_contract_steps(manifest), ("commit_contract",))
    is_activation_reversible = guarantees.rollback_after_activation and all(
        service.first_irreversible_step != "activate" for service in manifest.services
    )
    last_boundary = "commit_contract" if is_activation_reversible else "activate"
    return _insert_hold(_sort_steps(steps), boundary or last_boundary)


def _append_service_steps(steps: list[PlanStep], manifest: Manifest) -> str | None:
    """Append one chain of steps, and return the first that cannot be undone."""
    for step in order_service_steps(manifest):
        _append_chain(steps, step.kind, [step.subject], (steps[-1].name,))
    irreversible = {service.first_irreversible_step for service in manifest.services}
    return next((step.name for step in steps if step.name in irreversible), None)


def _append_role_steps(
    steps: list[PlanStep], manifest: Manifest, guarantees: Guarantees
) -> str | None:
    """Append the steps before activation, and return the one that cannot be undone."""
    expanded = _append_chain(steps, "expand", _list_schema_steps(manifest, "expand"), ("stage",))
    for role in manifest.roles:
        after = tuple(f"role:{name}" for name in role.after)
        _append_chain(steps, "role", [role.name], after or expanded)
    # The backfill starts once the nodes that write rows have been switched.
    writers = tuple(
        f"role:{role.name}"
        for role in manifest.roles
        if not (guarantees.only_first_roles_write_rows and (role.after or role.runs_guests))
    )
    _append_chain(steps, "migrate", _list_schema_steps(manifest, "migrate"), writers or expanded)
    if not (role_step := manifest.rollback_ends_at).startswith("role:"):
        return None
    last_node = PlanStep("last_node", role_step.removeprefix("role:"), (role_step,))
    steps[:] = [*(_replace_dependency(s, role_step, last_node.name) for s in steps), last_node]
    return last_node.name


def build_rollback_steps(
    manifest: Manifest, *, dependencies_first: bool = False, attempted_steps: Iterable[str] = ()
) -> tuple[PlanStep, ...]:
    """With `dependencies_first`, the roles keep the order of the upgrade."""
    steps = [
        PlanStep("preflight"),
        PlanStep("stage", after=("preflight",)),
        PlanStep("deactivate", after=("stage",)),
    ]
    if manifest.services:
        parts = [step.subject for step in order_service_steps(manifest) if step.kind == "role"]
        parts.reverse()
        if dependencies_first:
            sorter = graphlib.TopologicalSorter({role.name: role.after for role in manifest.roles})
            role_names = list(sorter.static_order())
            parts.sort(key=lambda part: role_names.index(get_role_name(part)))
        _append_chain(steps, "role", parts, ("deactivate",))
    else:
        for role in manifest.roles:
            after = tuple(
                f"role:{other.name}"
                for other in manifest.roles
                if (other.name in role.after if dependencies_first else role.name in other.after)
            )
            _append_chain(steps, "role", [role.name], after or ("deactivate",))
    steps.append(PlanStep("verify", after=_find_leaves(steps)))
    # A corrected release can list a new step before one that has run already.
    names = order_reversible_steps(manifest)
    kinds = ("expand:", "migrate:")
    attempted = (step.partition(":")[2] for step in attempted_steps if step.startswith(kinds))
    applied = [name for name in dict.fromkeys((*attempted, *names)) if name in names]
    _append_chain(steps, "undo_schema", applied[::-1], ("verify",))
    return _sort_steps(steps)


def _plan_waves(host_count: int, nodes: Sequence[NodePlan], policy: Policy) -> tuple[int, ...]:
    sizes = compute_wave_sizes(host_count, policy, _count_canary_classes(nodes, policy))
    has_drains = any(node.runs_guests and node.strategy != "switch" for node in nodes)
    if has_drains and policy.soak_s == 0 and policy.max_hosts_in_maintenance > 1:
        return sizes[:1] + sizes[1:][-1:]  # A wave's end would only wait for its longest drain.
    return sizes


def _count_canary_classes(nodes: Sequence[NodePlan], policy: Policy) -> int:
    """Count the hosts' hardware classes for which the operator has chosen no canary."""
    chosen = {node.hardware_class for node in nodes if node.name in policy.canary_hosts}
    return len({node.hardware_class for node in nodes if node.runs_guests} - chosen)


def compute_wave_sizes(host_count: int, policy: Policy, class_count: int = 0) -> tuple[int, ...]:
    canary_count = len(set(policy.canary_hosts)) + class_count or 1
    sizes = {canary_count, host_count, *(math.ceil(r * host_count) for r in policy.wave_ratios)}
    return tuple(sorted(size for size in sizes if canary_count <= size <= host_count))


def order_nodes(nodes: Iterable[NodePlan], canary_hosts: Collection[str]) -> list[NodePlan]:
    """Canaries first, then hosts with guests, which a gate can probe. Racks take turns."""
    rack_sizes: collections.Counter[tuple[str, str]] = collections.Counter()
    keyed = []
    for node in sorted(nodes, key=lambda item: (item.guest_count == 0, item.name)):
        rack_sizes[node.role, node.rack] += 1
        priority = (node.runs_guests, node.name not in canary_hosts, node.guest_count == 0)
        keyed.append(((priority, rack_sizes[node.role, node.rack], node.name), node))
    return [node for _, node in sorted(keyed, key=lambda item: item[0])]


def _list_schema_steps(manifest: Manifest, phase: str) -> list[str]:
    return [step.name for step in manifest.schema_steps if step.phase == phase]


def _append_chain(
    steps: list[PlanStep], kind: StepKind, subjects: Iterable[str], after: tuple[str, ...]
) -> tuple[str, ...]:
    """Append steps that run one after another, and return what their dependents wait for."""
    for subject in subjects:
        steps.append(PlanStep(kind, subject, after))
        after = (steps[-1].name,)
    return after


def _find_leaves(steps: Sequence[PlanStep]) -> tuple[str, ...]:
    dependencies = {name for step in steps for name in step.after}
    return tuple(step.name for step in steps if step.name not in dependencies)


def _replace_dependency(step: PlanStep, old: str, new: str) -> PlanStep:
    after = tuple(new if name == old else name for name in step.after)
    return msgspec.structs.replace(step, after=after)


def _insert_hold(steps: Sequence[PlanStep], boundary: str) -> tuple[PlanStep, ...]:
    """Put the hold after every step that does not depend on `boundary`, and before `boundary`."""
    later = {boundary: next(step for step in steps if step.name == boundary)}
    later[boundary] = msgspec.structs.replace(later[boundary], after=("hold",), ends_rollback=True)
    for step in steps:
        if later.keys() & step.after:
            later[step.name] = step
    earlier = [step for step in steps if step.name not in later]
    return (*earlier, PlanStep("hold", after=_find_leaves(earlier)), *later.values())


def _sort_steps(steps: Sequence[PlanStep]) -> tuple[PlanStep, ...]:
    by_name = {step.name: step for step in steps}
    sorter = graphlib.TopologicalSorter({step.name: step.after for step in steps})
    return tuple(by_name[name] for name in sorter.static_order())
