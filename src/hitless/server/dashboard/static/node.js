// The details and the history of the node that the URL's fragment names.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatMemory, formatName, formatTime } from "./format.js";
import { describeNodeLink, getNodeHash, getSelectedName, getStateLabel, listNodes } from "./nodes.js";
import { describeFacts, describeJournal, describeWait } from "./panels.js";

const MAX_LINE_COUNT = 200;
const MAX_MATCH_COUNT = 10;
const SHOWN_LABELS = ["name", "role", "rack", "pool"]; // Other facts have them.
const isPathSegment = (name) => !/^\.\.?$|\//.test(name); // No node has any other name.
const listMatches = (text) => names.filter((name) => name.toLowerCase().includes(text.toLowerCase()));
const panel = getElement("node");
let view = null; // The open node: { connection, name, detail, error, isLoading }.
let names = [];

export function renderNode(connection) {
  const name = getSelectedName();
  names = listNodes(connection.snapshot).map((node) => node.name);
  panel.hidden = !name;
  if (!name) return void (view = null);
  const isNew = view?.name !== name || view.connection !== connection;
  if (isNew) {
    view = { connection, name, detail: isPathSegment(name) ? null : {}, error: "", isLoading: false };
    for (const id of ["node-log", "node-log-note", "node-log-component"]) setChildren(getElement(id));
    getSelection().removeAllRanges(); // A selection would hold the previous node's history.
  }
  renderView(view);
  if (isNew) panel.focus();
  if (!view.isLoading && isPathSegment(name)) loadDetail(view);
}

async function loadDetail(loaded) {
  loaded.isLoading = true;
  try {
    loaded.detail = await loaded.connection.sendRequest(`/nodes/${encodeURIComponent(loaded.name)}`);
    loaded.error = "";
  } catch (error) {
    loaded.error = error.message;
  }
  loaded.isLoading = false;
  if (loaded === view && !loaded.connection.isClosed) renderView(view);
}

function renderView({ connection: { snapshot }, name, detail, error }) {
  const node = listNodes(snapshot).find((item) => item.name === name);
  const facts = node ? listFacts(node, snapshot.status, detail) : [describeMatches(name)];
  const history = detail?.history ?? [];
  let note = history.length < MAX_LINE_COUNT ? "newest first" : `the latest ${MAX_LINE_COUNT} entries`;
  if (!history.length) note = detail ? "the journal has no entry for this node" : "loading";
  setChildren(getElement("node-title"), name);
  setChildren(getElement("node-facts"), describeFacts(facts));
  setChildren(getElement("node-note"), error ? describeElement("b", { class: "error" }, `not updating: ${error}`) : note);
  setChildren(getElement("node-history"), describeJournal(history));
  getElement("node-log-form").hidden = !node || snapshot.role === "viewer";
  const components = ["", ...new Set((detail?.members ?? []).map((member) => member.component))];
  setChildren(getElement("node-log-component"), components.map((value) => describeElement("option", { key: value, value }, value || "node agent")));
}

async function loadLog(loaded) {
  const [output, note] = [getElement("node-log"), getElement("node-log-note")];
  const query = new URLSearchParams({ lines: MAX_LINE_COUNT, component: getElement("node-log-component").value });
  const request = loaded.logRequest = loaded.connection.sendRequest(`/nodes/${encodeURIComponent(loaded.name)}/logs?${query}`, {});
  setChildren(note, "loading");
  const { source, lines = [], error } = await request.catch((cause) => ({ error: cause.message }));
  if (loaded !== view || request !== loaded.logRequest || loaded.connection.isClosed) return;
  setChildren(note, error ? describeElement("b", { class: "error" }, error) : `${source}, as of ${formatTime(loaded.connection.snapshot.status.time)}`);
  setChildren(output, lines.join("\n"));
  output.scrollTop = output.scrollHeight;
}

function describeMatches(text) {
  const matches = listMatches(text);
  if (!matches.length) return ["State", "no node of the cloud has this name"];
  const links = matches.slice(0, MAX_MATCH_COUNT).map((name) => describeElement("div", {}, describeNodeLink(name)));
  return ["Names that contain this text", formatCount(matches.length, "node"), links];
}

function listFacts(node, status, detail) {
  const activity = status.in_maintenance.find((item) => item.node === node.name)?.activity;
  const memory = `${formatMemory(node.claimed_mib)} of ${formatMemory(node.memory_mib)}`;
  const members = (detail?.members ?? []).map(({ component, release, reachable }) =>
    describeElement("div", { class: reachable ? "" : "error" }, `${component} ${release}${reachable ? "" : ", unreachable"}`));
  const wait = status.waits.find((item) => item.node === node.name);
  const labels = Object.entries(detail?.labels ?? {}).filter(([key]) => !SHOWN_LABELS.includes(key)).map(([key, value]) => describeElement("div", {}, `${key}=${value}`));
  return [
    ["State", getStateLabel(node.state, status), activity],
    wait && ["Waiting", formatName(wait.reason), describeWait(wait)],
    ["Role", node.role, [node.rack && `rack: ${node.rack}`, node.pool && `pool: ${node.pool}`].filter(Boolean).join(", ")],
    ["Release", node.releases.join(" and ") || "not reported", node.pending_reboot && `reboot pending for ${node.pending_reboot}`],
    node.memory_mib && ["Load", formatCount(node.guest_count, "guest"), memory],
    ["Cordoned by", node.cordons.join(", ") || "nobody"],
    labels.length && ["Labels", "", labels],
    members.length && ["Members", "", members],
  ];
}

function closePanel() {
  location.hash = getNodeHash("");
  (getElement("fleet").querySelector("[aria-current]") ?? getElement("node-name")).focus();
}

getElement("node-log-form").addEventListener("submit", (event) => {
  event.preventDefault();
  loadLog(view);
});
getElement("node-close").addEventListener("click", closePanel);
panel.addEventListener("keydown", (event) => event.key === "Escape" && closePanel());

// Accepts any letter case, and any part of a name that only one node has.
getElement("node-search").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = getElement("node-name").value.trim();
  const matches = listMatches(text);
  const equal = matches.find((name) => name === text) ?? matches.find((name) => name.length === text.length);
  location.hash = getNodeHash(equal ?? (matches.length === 1 ? matches[0] : text));
});
