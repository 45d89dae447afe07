// One cell for each node. The fleet is a single tab stop, and the arrow keys move within it.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { describeNodeLink, getNodeHash, getSelectedName, getStateLabel, isCordoned, isUnreachable, listNodes } from "./nodes.js";
import { getSelectedHosts } from "./selection.js";

const DENSE_NODE_COUNT = 600;
const SPARSE_NODE_COUNT = 80;
const MAX_MAINTENANCE_COUNT = 8;
const NORMAL_AGE_S = 3;
const MAX_AGE_S = 15;
const STATES = ["completed", "in_maintenance", "pending", "deferred", "idle"];
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const fleet = getElement("fleet");
let focusedName = "";

export function renderFleet(snapshot) {
  const { status } = snapshot;
  const nodes = listNodes(snapshot);
  const groups = [
    ...groupNodes(snapshot.other_nodes, (node) => node.role),
    ...groupNodes(snapshot.hosts, (node) => node.rack || node.role),
  ];
  if (!nodes.some((node) => node.name === focusedName)) focusedName = groups[0]?.[1][0].name;
  const [isSparse, selectedName] = [nodes.length <= SPARSE_NODE_COUNT, getSelectedName()];
  const selectedHosts = getSelectedHosts();
  const describeCell = (node) => {
    const flags = [isUnreachable(node) && "unreachable", isCordoned(node) && "cordoned", selectedHosts?.has(node.name) === false && "unselected"].filter(Boolean);
    return describeElement("button", {
      key: node.name,
      class: ["cell", node.state, ...flags].join(" "),
      title: `${node.name}: ${[getStateLabel(node.state, status), ...flags].join(", ")}`,
      tabindex: node.name === focusedName ? 0 : -1,
      "aria-current": node.name === selectedName ? "true" : undefined,
      "data-name": node.name,
      "data-number": isSparse ? node.name.match(/\d{1,3}$/)?.[0] : undefined,
    });
  };
  fleet.className = isSparse ? "sparse" : nodes.length > DENSE_NODE_COUNT ? "dense" : "";
  setChildren(fleet, groups.map(([name, members]) =>
    describeElement("div", { class: "group" },
      describeElement("small", {}, name), describeElement("div", {}, members.map(describeCell)))));
  renderLegend(snapshot);
  renderObservationAge(snapshot);
  renderMaintenance(status);
}

function groupNodes(nodes, getKey) {
  const groups = [...Map.groupBy(nodes, getKey)].sort(([a], [b]) => compareNames(a, b));
  for (const [, members] of groups) members.sort((a, b) => compareNames(a.name, b.name));
  return groups;
}

function renderLegend(snapshot) {
  const nodes = snapshot.hosts.length ? snapshot.hosts : snapshot.other_nodes;
  const entries = [
    ...STATES.map((state) => [state, getStateLabel(state, snapshot.status), (node) => node.state === state]),
    ["unreachable", "unreachable", isUnreachable],
    ["cordoned", "cordoned", isCordoned],
  ];
  setChildren(getElement("legend"), snapshot.hosts.length ? "Hosts:" : "Nodes:", entries.map(([key, label, matches]) => {
    const count = nodes.filter(matches).length;
    return count && describeElement("span", { key }, describeElement("i", { class: `cell ${key}` }), ` ${formatNumber(count)} ${label}`);
  }));
}

function renderObservationAge({ status, fleet_observed_at: observedAt, fleet_error: error }) {
  const age_s = observedAt === null ? Infinity : status.time - observedAt;
  let text = `Reachability, releases and cordons are ${formatDuration(age_s)} old`;
  if (observedAt === null) text = "The cloud has not listed its nodes yet";
  const element = getElement("fleet-age");
  element.className = error || age_s > MAX_AGE_S ? "error" : "muted";
  // A large fleet's age varies around the limit, and its cells must not move with the line.
  element.hidden = !error && age_s < NORMAL_AGE_S && fleet.className !== "dense";
  setChildren(element, error ? `${text}: ${error}` : `${text}.`);
}

function renderMaintenance({ in_maintenance: items, time }) {
  const hiddenCount = items.length - MAX_MAINTENANCE_COUNT;
  const oldest = items.toSorted((a, b) => a.started_at - b.started_at).slice(0, MAX_MAINTENANCE_COUNT);
  setChildren(getElement("maintenance"),
    oldest.map(({ node, activity, started_at: start }) =>
      describeElement("li", { key: node }, describeNodeLink(node), `: ${activity}, ${formatDuration(time - start)}`)),
    hiddenCount > 0 && describeElement("li", { key: "" }, `and ${hiddenCount} more in maintenance`));
}

// Returns the nearest cell in the next row above (`direction` -1) or below (1).
function findVerticalNeighbour(cells, cell, direction) {
  const origin = cell.getBoundingClientRect();
  let [nearest, minDistance] = [cell, Infinity];
  for (const other of cells) {
    const { x, y } = other.getBoundingClientRect();
    const distance = (y - origin.y) * direction * innerWidth + Math.abs(x - origin.x);
    if ((y - origin.y) * direction > 1 && distance < minDistance) [nearest, minDistance] = [other, distance];
  }
  return nearest;
}

fleet.addEventListener("keydown", (event) => {
  const cells = [...fleet.querySelectorAll("button")];
  const index = cells.indexOf(event.target);
  const findCell = {
    ArrowLeft: () => cells[index - 1],
    ArrowRight: () => cells[index + 1],
    ArrowUp: () => findVerticalNeighbour(cells, event.target, -1),
    ArrowDown: () => findVerticalNeighbour(cells, event.target, 1),
    Home: () => cells[0],
    End: () => cells.at(-1),
  }[event.key];
  if (!findCell || event.altKey) return;
  event.preventDefault();
  findCell()?.focus();
});

fleet.addEventListener("focusin", ({ target }) => {
  for (const cell of fleet.querySelectorAll('[tabindex="0"]')) cell.tabIndex = -1;
  target.tabIndex = 0;
  focusedName = target.dataset.name;
});

fleet.addEventListener("click", ({ target }) => {
  if (target.dataset.name) location.hash = getNodeHash(target.dataset.name);
});
