import { drawChart, formatTime } from "./chart.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const DENSE_HOST_COUNT = 600;
const SPARSE_HOST_COUNT = 60;
const MAX_LINE_COUNT = 5;
const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
let hostsByName = new Map();
let cellsByName = new Map();
let fleetLayout = "";

// Strings become text nodes, so nothing that the server sends is parsed as HTML.
// A format character such as U+202E would reorder the text around it.
function escapeControls(_key, value) {
  if (typeof value !== "string") return value;
  const escape = (character) => `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`;
  return value.replace(/\s/g, " ").replace(/\p{C}/gu, escape);
}

function createElement(name, className, ...children) {
  const element = document.createElement(name);
  element.className = className;
  element.append(...children);
  return element;
}

const createRow = (className, ...cells) =>
  createElement("tr", className, ...cells.map((cell) => createElement("td", "", cell)));

function limitLines(lines) {
  const hiddenCount = lines.length - MAX_LINE_COUNT;
  return hiddenCount > 0 ? [...lines.slice(0, MAX_LINE_COUNT), `and ${hiddenCount} more`] : lines;
}

function formatDuration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(1)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function renderHeader(status) {
  Object.assign(getElement("state"), {
    hidden: false,
    className: `badge ${status.state}`,
    textContent: status.state.replaceAll("_", " "),
  });
  getElement("headline").textContent = status.direction
    ? `${status.direction} from release ${status.source_release} to ${status.target_release}`
    : "";
  document.title = `hitless: ${status.state}`;
  const reasons = new Set(status.blockers.map((blocker) => blocker.reason));
  const paragraphs = [...reasons].flatMap((reason) => {
    const group = status.blockers.filter((blocker) => blocker.reason === reason);
    const lines = limitLines(group.map((blocker) => `${blocker.subject}: ${blocker.detail}`));
    return [
      createElement("p", "", createElement("b", "", reason)),
      ...lines.map((line) => createElement("div", "", line)),
      createElement("p", "muted", group[0].remedy),
    ];
  });
  getElement("blockers").hidden = !paragraphs.length;
  getElement("blockers").replaceChildren(...paragraphs);
}

function renderSummary(status) {
  const finish = status.finished_at ?? status.expected_finish;
  const items = status.direction ? [
    ["Hosts done", `${status.completed_host_count} of ${status.host_count}`],
    ["Elapsed", formatDuration((status.finished_at ?? status.time) - status.started_at)],
    [
      status.finished_at ? "Finished" : "Expected finish",
      finish ? formatTime(finish) : "–",
      !status.finished_at && finish > status.window_end ? "late" : "",
    ],
    ["Window ends", formatTime(status.window_end)],
    ["Paused", formatDuration(status.paused_s)],
    ["Rollback", status.can_roll_back ? "possible" : "not possible"],
  ] : [];
  if (status.soak_end) items.push(["Soak ends", formatTime(status.soak_end)]);
  items.push(["Next", status.next_command]);
  getElement("summary").replaceChildren(...items.map(([label, value, className]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", className ?? "", value))));
}

function buildFleet(hosts) {
  const compareNames = new Intl.Collator([], { numeric: true }).compare;
  const racks = new Map();
  cellsByName = new Map();
  hosts.sort((a, b) => compareNames(a.rack, b.rack) || compareNames(a.name, b.name));
  for (const host of hosts) {
    if (!racks.has(host.rack)) racks.set(host.rack, createElement("div", ""));
    const cell = createElement("span", "host");
    cell.dataset.name = host.name;
    cell.dataset.number = host.name.match(/\d{1,3}$/)?.[0] ?? "";
    cellsByName.set(host.name, cell);
    racks.get(host.rack).append(cell);
  }
  getElement("fleet").className =
    hosts.length > DENSE_HOST_COUNT ? "dense" : hosts.length <= SPARSE_HOST_COUNT ? "sparse" : "";
  getElement("fleet").replaceChildren(...[...racks].map(([name, cells]) =>
    createElement("div", "rack", createElement("small", "", name), cells)));
}

function renderFleet(hosts) {
  hostsByName = new Map(hosts.map((host) => [host.name, host]));
  const layout = hosts.map((host) => `${host.rack}/${host.name}`).join();
  if (layout !== fleetLayout) buildFleet(hosts);
  fleetLayout = layout;
  const counts = new Map();
  for (const host of hosts) {
    const state = host.reachable || host.state === "in_maintenance" ? host.state : "unreachable";
    counts.set(state, (counts.get(state) ?? 0) + 1);
    const cell = cellsByName.get(host.name);
    if (cell.className !== `host ${state}`) cell.className = `host ${state}`;
  }
  getElement("legend").replaceChildren(...[...counts].sort().flatMap(([state, count]) =>
    [createElement("span", `host ${state}`), `${count} ${state.replace("_", " ")}`]));
}

function renderMaintenance(status) {
  const lines = status.in_maintenance.map(({ node, activity, started_at: start }) =>
    `${node}: ${activity}, ${formatDuration(Math.max(0, status.time - start))}`);
  getElement("maintenance").replaceChildren(...limitLines(lines).map((line) => createElement("div", "", line)));
}

function renderSteps(steps) {
  getElement("steps").replaceChildren(...steps.map((step) => {
    const progress = document.createElement("progress");
    progress.value = step.state === "finished" ? 1 : step.completed_count / (step.total_count || 1);
    const count = step.total_count ? `${step.completed_count}/${step.total_count}` : "";
    const duration = step.duration_s === null ? "" : formatDuration(step.duration_s);
    return createRow(step.state, step.name, progress, count, duration);
  }));
}

function renderCap({ status, cap_holders: holders, cap_holder_count: count }) {
  const cap = `Release ${status.version?.cap ?? "unknown"}'s formats are in use.`;
  getElement("cap").textContent = count ? `${cap} ${count} members hold the cap back:` : cap;
  getElement("holders").replaceChildren(...holders.map((member) =>
    createRow("", member.node, member.component, member.reachable ? "" : createElement("b", "", "unreachable"))));
}

function renderAnalysis(status) {
  const rows = status.comparisons.slice(0, 5).map(({ node, metric, unit = "", score = 0, ...values }) => {
    const formatValue = (label, value) => value === undefined ? "" :
      `${label} ${unit === "ratio" ? `${(100 * value).toFixed(2)}%` : `${value.toPrecision(3)} ${unit}`}`;
    return createRow("", node, metric, formatValue("now", values.value), formatValue("unchanged nodes", values.reference),
      formatValue("before", values.past), `${Math.round(100 * score)}%`);
  });
  getElement("analysis").replaceChildren(...rows, createRow("pending", `${status.comparison_count} tests`));
}

function render(snapshot) {
  const { status, migrations, api_samples: samples } = snapshot;
  main.hidden = false;
  renderHeader(status);
  renderSummary(status);
  renderFleet(snapshot.hosts);
  renderMaintenance(status);
  renderSteps(status.steps);
  renderCap(snapshot);
  renderAnalysis(status);
  drawChart(getElement("pauses"), snapshot.handoff_pauses, [], status.time);
  const latencies = samples.filter(([, latency]) => latency !== null);
  const errorTimes = samples.filter(([, , errorCount]) => errorCount).map(([time]) => time);
  drawChart(getElement("api"), latencies, errorTimes, status.time);
  getElement("migrations").replaceChildren(
    ...migrations.map(({ move, copied_mib: copied }) =>
      createRow("", move.guest_id.slice(0, 8), `${move.source} → ${move.destination}`, `${Math.round(copied)} MiB`)),
    createRow("pending", `${migrations.length} running, ${Math.round(status.migrated_mib)} MiB moved`),
  );
  getElement("migrations").lastChild.firstChild.colSpan = 3;
  getElement("journal").replaceChildren(...snapshot.journal.map(([time, actor, text]) =>
    createRow("", formatTime(time), actor, text)).reverse());
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  getElement("sign-in").hidden = Boolean(token);
  if (!token) return;
  try {
    const response = await fetch("v1/dashboard", {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = JSON.parse(await response.text(), escapeControls);
    if (response.status === 401) sessionStorage.removeItem("token");
    if (!response.ok) throw new Error(body.message);
    render(body);
    getElement("connection").textContent = "";
    main.className = "";
  } catch (error) {
    getElement("connection").textContent = `Not updating: ${error.message}`;
    main.className = "stale";
  }
  setTimeout(refresh, REFRESH_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  refresh();
});

getElement("fleet").addEventListener("pointerover", (event) => {
  const host = hostsByName.get(event.target.dataset.name);
  if (!host) return;
  getElement("host-detail").textContent = [
    `${host.name} in ${host.rack}, pool ${host.pool}`,
    `release ${host.releases.join(" and ")}`,
    `${host.guest_count} guests use ${host.claimed_mib} of ${host.memory_mib} MiB`,
    ...(host.cordons.length ? [`cordoned by ${host.cordons.join(", ")}`] : []),
  ].join(" · ");
});

refresh();
