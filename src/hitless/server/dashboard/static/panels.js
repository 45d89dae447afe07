// The panels that show text and tables.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatDuration, formatMemory, formatName, formatNumber, formatOffset, formatTime, formatValue } from "./format.js";
import { countProgress, describeNodeLink, isActive, isCordoned, isUnreachable, isWaitingForWindow, listNodes } from "./nodes.js";

const MAX_ITEM_COUNT = 6;
const FAILURE_PATTERN = /^(paused|node_failed|harm_found)|\b(state=(failed|aborted)|result=restored)\b/;
const ANALYSIS_COLUMNS = ["Node", "Evidence", "Metric", "Now", "Unchanged nodes", "Before the change", "Worse intervals"];

export const describeRow = (attributes, ...cells) =>
  describeElement("tr", attributes, cells.map((cell) => describeElement("td", {}, cell)));

export const describeHeader = (labels) =>
  describeElement("tr", { key: "" }, labels.map((label) => describeElement("th", { scope: "col" }, label)));

export function limitItems(items, describeItem) {
  const hiddenCount = items.length - MAX_ITEM_COUNT;
  const shown = items.slice(0, MAX_ITEM_COUNT).map((item) => describeElement("li", {}, describeItem(item)));
  return describeElement("ul", {}, shown, hiddenCount > 0 && describeElement("li", {}, `and ${formatNumber(hiddenCount)} more`));
}

// Each fact is a label, a value, and optionally a note and a class.
export function describeFacts(facts) {
  return facts.filter(Boolean).map(([label, value, note, className]) =>
    describeElement("div", { key: label, class: className },
      describeElement("dt", {}, label),
      describeElement("dd", {}, describeElement("b", {}, value), describeElement("small", {}, note))));
}

export function describeJournal(lines) {
  return lines.toReversed().map(([time, actor, text, sequence]) => {
    const [kind] = text.split(" ", 1);
    return describeElement("li", { key: sequence, class: FAILURE_PATTERN.test(text) ? "failure" : undefined },
      describeElement("time", {}, formatTime(time)),
      describeElement("span", {}, describeElement("b", {}, kind), text.slice(kind.length), actor && describeElement("i", {}, ` by ${actor}`)));
  });
}

// Prose marks commands with backticks.
export const describeProse = (text) => text.split("`").map((part, index) => (index % 2 ? describeElement("code", {}, part) : part));

export function describeBlockers(blockers, nodeNames = new Set()) {
  return [...Map.groupBy(blockers, (blocker) => blocker.reason)].map(([reason, group]) =>
    describeElement("div", { key: reason },
      describeElement("h2", {}, reason),
      limitItems(group, ({ subject, detail }) => {
        const [node] = subject.split("/", 1);
        return [nodeNames.has(node) ? describeNodeLink(node) : node, `${subject.slice(node.length)}: ${detail}`];
      }),
      describeElement("p", { class: "muted" }, describeProse(group[0].remedy))));
}

export const describeWait = ({ detail, until }) => [describeProse(detail), until && `; until ${formatTime(until)}`];

export function formatOperation({ direction, source_release: source, target_release: target, replaced_releases: replaced }) {
  return `${direction} from release ${source} to ${target}${replaced.length ? `, replacing ${replaced.join(", ")}` : ""}`;
}

export function renderPanels(snapshot) {
  const { status } = snapshot;
  const nodes = listNodes(snapshot);
  const release = status.version ? `release ${status.version.contracted}` : "the cloud does not report its release";
  setChildren(getElement("headline"), isActive(status) ? formatOperation(status) : release);
  getElement("blockers").hidden = !status.blockers.length;
  getElement("blockers").classList.toggle("expected", isWaitingForWindow(status));
  setChildren(getElement("blockers"),
    describeBlockers(status.blockers, new Set(nodes.map((node) => node.name))),
    status.state === "paused" && isActive(status) && !status.needs_resume && describeElement("p", { key: "" }, isWaitingForWindow(status)
      ? `It continues by itself at ${formatTime(status.next_window.start)}.`
      : "The pause ends by itself once its cause is gone."));
  setChildren(getElement("summary"), describeFacts([
    isActive(status) && (status.ticket || status.comment) && ["Ticket", status.ticket || "none", status.comment],
    ...(isActive(status) ? listOperationFacts(snapshot) : listIdleFacts(snapshot)),
    ["Next command", describeElement("code", {}, status.next_command)],
  ]));
  renderAttention(snapshot, nodes);
  renderSteps(status, nodes);
  renderCap(snapshot);
  renderAnalysis(snapshot);
  renderMigrations(snapshot);
  const isPartial = snapshot.journal[0]?.[3] > 1;
  setChildren(getElement("journal-note"),
    isPartial ? `the latest ${snapshot.journal.length} entries; hitless history --all lists the rest` : "newest first");
  setChildren(getElement("journal"), describeJournal(snapshot.journal));
}

function listOperationFacts({ status, hosts, other_nodes: otherNodes, fleet_observed_at: observedAt }) {
  const [completedCount, totalCount] = observedAt === null
    ? [status.completed_host_count, status.host_count]
    : countProgress(hosts.length ? hosts : otherNodes);
  const { time, expected_finish: finish, window_end: windowEnd, soak_end: soakEnd, ramp_end: rampEnd } = status;
  const wave = status.wave_count > 2 ? `wave ${Math.min(status.wave_index + 1, status.wave_count)} of ${status.wave_count}, ` : "";
  const { next_window: nextWindow } = status;
  const isLate = finish > windowEnd && !nextWindow;
  let rollback = status.can_roll_back ? "possible" : "no longer possible";
  if (status.is_finalize_pending) rollback = "possible, but finalize is requested";
  if (status.direction === "rollback") rollback = status.state === "paused" ? "paused" : "in progress";
  return [
    [hosts.length || !otherNodes.length ? "Hosts done" : "Nodes done", `${formatNumber(completedCount)} of ${formatNumber(totalCount)}`,
      `${wave}${status.policy.max_hosts_in_maintenance} at a time`],
    ["Started", formatOffset(status.started_at, time), formatTime(status.started_at)],
    status.deferral_limit && ["Failure budget", `${formatNumber(status.deferrals.length)} of ${formatCount(status.deferral_limit, "host")} used`],
    status.paused_s && ["Time paused", formatDuration(status.paused_s)],
    soakEnd && ["Soak ends", soakEnd > time ? formatOffset(soakEnd, time) : "with enough evidence", formatTime(soakEnd)],
    rampEnd && ["Ramp ends, at the earliest", formatOffset(rampEnd, time), formatTime(rampEnd)],
    finish && [isLate ? "Expected finish, too late" : "Expected finish", formatOffset(finish, time), formatTime(finish), isLate ? "error" : undefined],
    (windowEnd > time || !nextWindow) && [windowEnd > time ? "Window ends" : "Window ended", formatOffset(windowEnd, time), formatTime(windowEnd)],
    nextWindow && ["Next window", formatOffset(nextWindow.start, time), `${formatTime(nextWindow.start)}, for ${formatDuration(nextWindow.end - nextWindow.start)}`],
    ["Rollback", rollback],
  ];
}

function listIdleFacts({ status, hosts, other_nodes: otherNodes, fleet_observed_at: observedAt }) {
  const guestCount = hosts.reduce((sum, host) => sum + host.guest_count, 0);
  const hostNote = guestCount ? `${formatCount(hosts.length, "host")}, ${formatCount(guestCount, "guest")}` : "";
  return [
    ["Release", status.version?.contracted ?? "unknown"],
    ["Nodes", observedAt === null ? "unknown" : formatNumber(hosts.length + otherNodes.length), hostNote],
    status.finished_at && ["Last operation", formatOperation(status), `took ${formatDuration(status.finished_at - status.started_at)}`],
    status.finished_at && ["Finished", formatOffset(status.finished_at, status.time), formatTime(status.finished_at)],
  ];
}

function renderAttention({ status, api_state: apiState }, nodes) {
  const idleRelease = !isActive(status) && status.version?.contracted;
  const isOffRelease = (node) => idleRelease && !node.is_maintained && node.releases.some((release) => release !== idleRelease);
  const losses = new Map(status.deferrals.filter((item) => item.lost_at).map((item) => [item.host, item.detail]));
  const retries = new Map(status.retries.map((item) => [item.host, item.detail]));
  const formatDeferral = ({ name }) => (losses.has(name) ? `${losses.get(name)}; blocks activation until it returns` : "blocks activation");
  const groups = [
    ["Unreachable", isUnreachable, (node) => node.unreachable_components.join(", ")],
    ["Cordoned", isCordoned, (node) => `by ${node.cordons.join(", ")}`],
    ["Deferred", (node) => node.state === "deferred", formatDeferral],
    ["Retrying", (node) => retries.has(node.name), (node) => retries.get(node.name)],
    ["Reboot pending", (node) => node.pending_reboot, (node) => `release ${node.pending_reboot}`],
    ["On another release", isOffRelease, (node) => node.releases.join(" and ")],
  ].map(([title, matches, formatNote]) => {
    const matching = nodes.filter(matches);
    return matching.length && describeElement("div", { key: title },
      describeElement("h2", {}, `${title}: ${formatCount(matching.length, "node")}`),
      limitItems(matching, (node) => [describeNodeLink(node.name), ` (${formatNote(node)})`]));
  }).filter(Boolean);
  for (const [reason, waits] of Map.groupBy(status.waits, (wait) => wait.reason)) {
    groups.push(describeElement("div", { key: reason },
      describeElement("h2", {}, `Waiting, ${formatName(reason)}: ${formatCount(waits.length, "node")}`),
      limitItems(waits, (wait) => [describeNodeLink(wait.node), " (", describeWait(wait), ")"])));
  }
  if (apiState === "down") groups.unshift(describeElement("h2", { key: "api", class: "error" }, "The cloud's API fails its probes"));
  getElement("attention").hidden = !groups.length;
  setChildren(getElement("attention"), groups);
}

function renderSteps(status, nodes) {
  const nodesByStep = Map.groupBy(nodes, (node) => `role:${node.role}`);
  setChildren(getElement("steps"), status.steps.map((step) => {
    const members = isActive(status) && nodesByStep.get(step.name);
    const [completedCount, totalCount] = members ? countProgress(members) : [step.completed_count, step.total_count];
    const value = step.state === "finished" ? 1 : completedCount / (totalCount || 1);
    return describeRow({ key: step.name, class: step.state }, step.name,
      describeElement("progress", { value, "aria-label": step.state }),
      totalCount && `${formatNumber(completedCount)}/${formatNumber(totalCount)}`,
      step.name in status.soaks ? "soaking" : step.duration_s !== null && formatDuration(step.duration_s));
  }), !status.steps.length && describeRow({ class: "pending" }, "No upgrade has run."));
}

function renderCap({ status, cap_holders: holders, cap_holder_count: count }) {
  const cap = status.version ? `Release ${status.version.cap}'s formats are in use.` : "The cloud does not report its cap.";
  setChildren(getElement("cap"),
    describeElement("div", {}, cap, count && ` Not yet on release ${status.target_release}: ${formatCount(count, "member")}.`),
    describeElement("ul", { class: "muted" }, holders.map(({ node, component, reachable }) =>
      describeElement("li", {}, describeNodeLink(node), `/${component}`, !reachable && describeElement("b", { class: "error" }, " unreachable"))),
    count > holders.length && describeElement("li", {}, `and ${formatNumber(count - holders.length)} more`)));
}

function renderAnalysis({ status, recorded_analysis: recorded }) {
  const { comparisons, comparison_count: count } = status.comparisons.length ? status : recorded ?? status;
  let note = `${comparisons.length < count ? `the worst ${comparisons.length} of ` : ""}${formatCount(count, "test")}`;
  if (!count) note = "no test has run; tests need a soak and a changed node";
  else if (status.comparisons.length) note += "; 100% evidence of harm stops the upgrade";
  else note += `, as recorded for ${recorded.soak} at ${formatTime(recorded.time)}`;
  setChildren(getElement("analysis-note"), note);
  setChildren(getElement("analysis"),
    count && describeHeader(ANALYSIS_COLUMNS),
    comparisons.map(({ node, metric, unit = "", score = 0, block_count: blockCount = 0, worse_count: worseCount = 0, ...values }) => {
      const formatMeasurement = (value = null) => {
        if (value === null) return "–";
        return unit === "ratio" ? `${formatValue(100 * value)}%` : `${formatValue(value)} ${unit}`;
      };
      return describeRow({ key: `${node}/${metric}`, class: score >= 1 ? "error" : undefined },
        describeNodeLink(node), [describeElement("progress", { value: score }), ` ${Math.floor(100 * score)}%`], metric,
        ...[values.value, values.reference, values.past].map(formatMeasurement), `${worseCount} of ${blockCount}`);
    }));
}

function renderMigrations({ status, migrations, migration_counts: counts }) {
  const results = Object.entries(counts).map(([result, count]) => `, ${formatNumber(count)} ${result}`);
  const aheadHosts = status.copy_ahead_hosts.slice(0, 8).flatMap((host, index) => [index ? ", " : "; copying ahead: ", describeNodeLink(host)]);
  const otherCount = status.copy_ahead_hosts.length - 8;
  setChildren(getElement("migration-note"), `${status.running_migration_count} running${results.join("")}`,
    aheadHosts, otherCount > 0 && ` and ${formatNumber(otherCount)} more`);
  setChildren(getElement("migrations"), migrations.map(({ move, copied_mib: copied }) =>
    describeRow({ key: move.migration_id }, describeElement("span", { title: move.guest_id }, move.guest_id.slice(0, 8)),
      [describeNodeLink(move.source), " → ", describeNodeLink(move.destination)], formatMemory(copied))));
}
