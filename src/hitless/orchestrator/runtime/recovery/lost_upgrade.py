"""Pure functions that infer an unrecorded upgrade from the cloud and from a restored journal."""

import collections
import dataclasses
import re
from collections.abc import Collection, Sequence

from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import Plan, PlanStep
from hitless.orchestrator.model.state import JournalState, Operation, Platform
from hitless.orchestrator.runtime.environment import Environment, NotFoundError, Transition
from hitless.orchestrator.runtime.survey import Survey, select_part
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import is_hitless_release


@dataclasses.dataclass(frozen=True)
class LostUpgrade:
    old: str
    new: str
    replaced: tuple[str, ...] = ()  # Oldest first.
    operation: Operation | None = (
        None  # The restored journal's record of it, which may be outdated.
    )
    is_rollback: bool = False
    # Only schema steps can remain: the contract has committed, or every node is rolled back.
    is_decided: bool = False
    # The floor predates the lost rollback and excludes every service, so a pause is an outage.
    is_urgent: bool = False

    @property
    def is_committed(self) -> bool:
        return self.is_decided and not self.is_rollback

    def describe(self) -> str:
        text = f"the unfinished upgrade from release {self.old} to {self.new}"
        if self.replaced:
            text += f", which replaces {', '.join(self.replaced)}"
        if self.operation is None:
            return f"has no record of {text}"
        kind = "the rollback of " if self.is_rollback else ""
        if (pause := self.operation.pause) and pause.needs_resume:
            causes = [item for item in pause.blockers if item.reason != "journal_restored"]
            if causes:  # A resume accepts them too, and no harmed canary is restored any more.
                text += f", which was paused for {causes[0].reason} of {causes[0].subject}"
                text += f" ({causes[0].detail})"
        return f"is restored, and has lost the progress of {kind}{text}"


def describe_operation(operation: Operation) -> LostUpgrade:
    old, new = operation.older_release, operation.newer_release
    return LostUpgrade(old, new, operation.plan.replaced_releases, operation, operation.is_rollback)


def list_unjournaled_releases(
    state: JournalState, stored: Sequence[Bundle], contracted: str
) -> list[str]:
    """`apply` saves its target last, and the end of a rollback saves `contracted` again."""
    bundles = [item for item in stored if not is_hitless_release(item.manifest.release)]
    return [
        bundle.manifest.release
        for bundle in (bundles if state.is_restored else ())
        if contracted in bundle.manifest.upgrades_from
        and (
            bundle is bundles[-1]
            or state.bundle_digests.get(bundle.manifest.release) != bundle.digest
        )
    ]


def infer_contracted_upgrade(environment: Environment, release: str) -> LostUpgrade:
    """Any source of another format gives a plan with the contract steps of `release`."""
    manifest, bundles = environment.get_bundle(release).manifest, environment.bundles
    for source in filter(bundles.__contains__, manifest.upgrades_from):
        if bundles[source].manifest.get_cloud_format() != manifest.get_cloud_format():
            return LostUpgrade(source, release, is_decided=True)
    raise NotFoundError(
        f"the contract of release {release} is unfinished, and this server has no bundle of its"
        f" source, one of {list(manifest.upgrades_from)}"
    )


def infer_cloud_upgrade(
    version: CloudVersion,
    discarded: Operation | None,
    running: Collection[str],
    unjournaled: Collection[str],
    stored: Sequence[str],
) -> LostUpgrade | None:
    """Return the upgrade that the cloud is in, or may be in.

    `running` are the later releases that members run, and `unjournaled` those whose upgrade has
    started without a record. `stored` are all releases, in the order of their latest start.
    """
    old = version.contracted
    has_new_member = bool(running)
    running = {*running, version.cap, version.floor} - {old}
    recorded: tuple[str, ...] = ()
    if discarded and discarded.older_release == old:
        recorded = (*discarded.plan.replaced_releases, discarded.newer_release)

    known = [*(release for release in recorded if release not in stored), *stored]

    def get_rank(release: str) -> tuple[int, bool, list[str | int]]:
        index = known.index(release) if release in known else len(known)
        return index, release != version.cap, split_version(release)

    if releases := sorted({*recorded, *running, *unjournaled}, key=get_rank):
        *earlier, new = releases
        if not (discarded and recorded[-1:] == (new,)):
            return LostUpgrade(old, new, tuple(filter(running.__contains__, earlier)))
        upgrade = describe_operation(discarded)
        # Only a rollback lowers the cap, or returns every member. A restored cap may be stale.
        if discarded.is_activated and (version.cap == old or not has_new_member):
            return dataclasses.replace(upgrade, is_rollback=True, is_decided=not running)
        if "deactivate" in discarded.finished_steps and version.cap != old:  # Applied again.
            return dataclasses.replace(upgrade, is_rollback=False, operation=None)
        return upgrade
    if discarded and discarded.plan.target_release == old and not discarded.is_rollback:
        names = {step.name for step in discarded.plan.steps if step.kind == "contract"}
        if names - discarded.finished_steps.keys():
            return dataclasses.replace(describe_operation(discarded), is_decided=True)
    return None


def have_nodes_returned(survey: Survey, release: str) -> bool:
    """Return whether most nodes answer, and each of those has selected and runs only `release`."""
    return 2 * len(survey.statuses) > len(survey.nodes) and all(
        {*status.selected.values(), *(process.release for process in status.processes)} == {release}
        for status in survey.statuses.values()
    )


def infer_self_upgrade(
    installed: Collection[str], discarded: Operation | None
) -> LostUpgrade | None:
    """`installed` are the releases of hitless that the nodes run."""
    if discarded and set(installed) <= set(discarded.plan.list_releases()):
        return describe_operation(discarded)
    if len(installed) > 1:
        *_, old, new = sorted(installed, key=split_version)
        return LostUpgrade(old, new)
    return None


def split_version(release: str) -> list[str | int]:
    """Return a sort key under which 2.9 precedes 2.10."""
    parts = re.split(r"([0-9]+)", release)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)]


def find_running_digest(survey: Survey, release: str) -> str | None:
    """Return the digest of the bundle of `release` that most of its nodes run."""
    counts = collections.Counter(
        status.staged[release]
        for status in survey.statuses.values()
        if release in status.selected.values() and release in status.staged
    )
    return max(counts, key=counts.__getitem__, default=None)


def infer_platforms(transition: Transition, plan: Plan, survey: Survey) -> dict[str, Platform]:
    """A node boots a release and its platform together. `finalize` verifies that."""
    manifest, platforms = transition.new.manifest, dict[str, Platform]()
    current = {manifest.release, *(plan.replaced_releases[-1:] if plan.keeps_platform else ())}
    for name in filter(manifest.requires_reboot, survey.nodes):
        releases = {member.release for member in survey.members.get(name, ())}
        if status := survey.statuses.get(name):
            releases = set(status.selected.values())
        if releases and releases <= current:
            platforms[name] = "new"
        elif releases & {manifest.release, *plan.replaced_releases}:
            platforms[name] = "changing"
    return platforms


def may_have_started(transition: Transition, plan: Plan, survey: Survey, step: PlanStep) -> bool:
    def count_remaining(part: str) -> int:
        return len(select_part(transition, survey, list(plan.nodes), part))

    match step.kind:
        case "last_node":
            return count_remaining(step.subject) == 0
        case "role":
            roles = [node.role for node in survey.nodes.values()]
            return count_remaining(step.subject) < roles.count(get_role_name(step.subject))
        case "expand" | "migrate":  # No node shows it, so only an unfinished earlier step does.
            earlier = plan.steps[: plan.steps.index(step)]
            split_parts = {item.subject for item in plan.steps if item.kind == "last_node"}
            parts = (item.subject for item in earlier if item.kind == "role")
            return all(count_remaining(part) <= (part in split_parts) for part in parts)
    return False


def list_passed_expansions(transition: Transition, plan: Plan, survey: Survey) -> list[PlanStep]:
    """Return the expand steps that have finished, since a later step has switched a node."""
    return [
        step
        for index, step in enumerate(plan.steps)
        if step.kind == "expand"
        and any(
            later.kind == "role" and may_have_started(transition, plan, survey, later)
            for later in plan.steps[index:]
        )
    ]
