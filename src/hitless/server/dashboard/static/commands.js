// The operator's commands. Each needs a confirmation, and applies only to the state that it showed.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { isActive, isCompleted, isWaitingForWindow, listNodes } from "./nodes.js";
import { describeBlockers, formatOperation } from "./panels.js";
import { describePlan } from "./plan.js";
import { describePolicyFields, FieldError, readPolicyChanges, splitLines } from "./policy.js";
import { getSelectedHosts } from "./selection.js";

const WINDOW_HOURS = [1, 2, 4, 8, 24];
const DEFAULT_WINDOW_S = 8 * 3600;
const MAX_HOST_COUNT = 40;
const ROLES = ["viewer", "oncall", "operator"];
const UNKNOWN_OUTCOME_CODES = ["no_answer", "unavailable", "not_leader"];
const dialog = getElement("confirmation");
const form = dialog.querySelector("form");
let connection = null;
let confirmation = null; // { name, snapshot, isSending, isPlanning, editCount, hosts, releases, plan }

const describeParagraph = (text) => describeElement("p", {}, text);
const describeField = (label, control) => describeElement("label", {}, label, control);

const isWindowClosing = (status) =>
  status.window_end <= status.time || status.blockers.some(({ reason }) => reason === "window_closing");

// If the window ends under the open dialog, its first option stays, or the browser would select the next.
function describeWindowField({ status, role }, mayWait) {
  const isClosing = isWindowClosing(status);
  const hourOptions = WINDOW_HOURS.map((hours) => describeElement("option", { key: hours, value: hours * 3600 }, `End in ${formatCount(hours, "hour")}`));
  if (role !== "operator") {
    return describeParagraph(isClosing ? "Only an operator can open a new window." : `The window keeps its end, ${formatTime(status.window_end)}.`);
  }
  if (isClosing && mayWait && status.next_window && isWindowClosing(confirmation.snapshot.status)) {
    return describeField("Window", describeElement("select", { name: "window" },
      describeElement("option", { key: "", value: "" }, `Wait for the next one, at ${formatTime(status.next_window.start)}`), hourOptions));
  }
  const hasFirstOption = !(isClosing && isWindowClosing(confirmation.snapshot.status));
  return describeField(`Window (its end is ${formatTime(status.window_end)})`, describeElement("select", { name: "window", required: isClosing ? "" : undefined },
    hasFirstOption && describeElement("option", { key: "", value: "" }, isClosing ? "Choose a new end" : "Keep its end"),
    hourOptions));
}

const readWindow = (fields) => Number(fields.get("window")) || null;
const readText = (fields, name) => fields.get(name).trim().toWellFormed();
const describeTextField = (label, name, value) =>
  describeField(label, describeElement("input", { name, value, maxlength: 1024, autocomplete: "off" }));

function describeHosts() {
  const { hosts } = confirmation;
  const others = hosts.length > MAX_HOST_COUNT ? ` and ${hosts.length - MAX_HOST_COUNT} more` : "";
  return describeElement("p", { class: "muted" }, hosts.slice(0, MAX_HOST_COUNT).join(", "), others);
}

function parseLabel(line) {
  const [, key, value] = line.match(/^([^=]+?)\s*=\s*(.*)$/) ?? [];
  if (!key) throw new FieldError(`Expected KEY=VALUE, got "${line}"`);
  return [key, value || null];
}

const createHostRollback = (verb, text) => ({
  verb,
  role: "operator",
  isAvailable: (status) => status.can_roll_back && Boolean(getSelectedHosts()),
  formatTitle: () => `${verb} ${formatCount(confirmation.hosts.length, "host")}?`,
  describeBody: () => [describeParagraph(text), describeHosts()],
  buildRequest: () => ({ hosts: confirmation.hosts }),
});

const COMMANDS = {
  apply: {
    verb: "Start",
    role: "operator",
    isAvailable: (status) => !isActive(status),
    formatTitle: () => "Plan and start an upgrade",
    describeBody: () => [
      describeElement("div", { class: "fields" },
        describeField("Release", describeElement("select", { name: "release", required: "" },
          (confirmation.releases ?? []).map((value) => describeElement("option", { key: value, value }, value)))),
        describeTextField("Ticket", "ticket")),
      describeTextField("Comment", "comment"),
      describePolicyFields({}),
      confirmation.plan && describePlan(confirmation.plan),
    ],
    buildRequest(fields) {
      const policy = readPolicyChanges(fields, {});
      if (policy.window_s === DEFAULT_WINDOW_S) policy.is_window_chosen = true;
      const [ticket, comment] = [readText(fields, "ticket"), readText(fields, "comment")];
      return { release: fields.get("release"), policy, ticket, comment, fingerprint: confirmation.plan?.fingerprint };
    },
  },
  limits: {
    verb: "Change",
    role: "operator",
    isAvailable: isActive,
    formatTitle: (status) => `Limits of the ${formatOperation(status)}`,
    describeBody: (_, confirmed) => describePolicyFields(confirmed.status.policy),
    buildRequest(fields, { status }) {
      const changes = readPolicyChanges(fields, status.policy);
      if (!Object.keys(changes).length) throw new FieldError("No limit has been changed");
      return { changes };
    },
  },
  labels: {
    verb: "Label",
    role: "operator",
    isAvailable: () => Boolean(getSelectedHosts()),
    formatTitle: () => `Label ${formatCount(confirmation.hosts.length, "host")}`,
    describeBody: () => [
      describeHosts(),
      describeField("KEY=VALUE on each line; KEY= removes a label", describeElement("textarea", { name: "labels", required: "", spellcheck: "false" })),
    ],
    buildRequest: (fields) => ({ nodes: confirmation.hosts, labels: Object.fromEntries(splitLines(readText(fields, "labels")).map(parseLabel)) }),
  },
  "rollback-hosts": createHostRollback("Roll back", "They return to the previous release, each with its reboot and its gate. The upgrade goes on without them, and cannot activate."),
  "upgrade-hosts": createHostRollback("Upgrade", "The upgrade may change those again that an operator has rolled back."),
  pause: {
    verb: "Pause",
    role: "oncall",
    isAvailable: (status) => isActive(status) && !(status.state === "paused" && status.needs_resume),
    describeBody: () => [
      describeParagraph("Nothing new starts until a resume. Steps in progress reach a safe state."),
      describeTextField("Comment for the journal (optional)", "comment"),
    ],
    buildRequest: (fields) => ({ comment: fields.get("comment").toWellFormed() }),
  },
  resume: {
    verb: "Resume",
    role: "oncall",
    isAvailable: (status) => status.state === "paused",
    describeBody: (snapshot, confirmed) => [
      describeParagraph("You accept these blockers as resolved:"),
      describeBlockers(confirmed.status.blockers),
      describeWindowField(snapshot, !isWaitingForWindow(confirmed.status)),
    ],
    buildRequest: (fields, snapshot) => ({ pause_digest: snapshot.pause_digest, window_s: readWindow(fields) }),
  },
  rollback: {
    verb: "Roll back",
    role: "operator",
    isAvailable: (status) => status.can_roll_back,
    // It stays valid as nodes change: a refusal at each could make an urgent rollback impossible.
    describeBody: (snapshot) => {
      const { source_release: source, policy } = snapshot.status;
      const changed = listNodes(snapshot).filter((node) => isCompleted(node) || node.state === "in_maintenance");
      const extent = changed.length ? ` So far it has reached ${formatCount(changed.length, "node")}.` : "";
      return [
        describeParagraph(`The upgrade stops, and every layer returns to release ${source}.${extent} Nodes that it has rebooted reboot again.`),
        describeField("Hosts at a time", describeElement("input", {
          name: "limit", type: "number", min: 1, max: 100000, required: "", value: policy.max_hosts_in_maintenance,
        })),
        describeWindowField(snapshot, true),
        describeTextField("Ticket", "ticket", snapshot.status.ticket),
        describeTextField("Comment for the report (optional)", "comment"),
      ];
    },
    buildRequest: (fields) => ({
      max_hosts_in_maintenance: Number(fields.get("limit")),
      window_s: readWindow(fields),
      ticket: readText(fields, "ticket"),
      comment: readText(fields, "comment"),
    }),
  },
};

const needsPlan = ({ name, plan }) => name === "apply" && !(plan && !plan.blockers.length);

export function renderCommands(currentConnection) {
  connection = currentConnection;
  const { snapshot: { status, role }, isStale } = connection;
  for (const [name, command] of Object.entries(COMMANDS)) {
    getElement(name).hidden = !(ROLES.indexOf(role) >= ROLES.indexOf(command.role) && command.isAvailable(status));
    getElement(name).disabled = isStale;
  }
  const command = dialog.open && COMMANDS[confirmation.name];
  if (command && status.operation_id === confirmation.snapshot.status.operation_id) {
    setChildren(getElement("confirmation-body"), command.describeBody(connection.snapshot, confirmation.snapshot));
  }
  const isOutdated = dialog.open && !confirmation.isSending && !isStillValid(command, connection.snapshot);
  setChildren(getElement("confirmation-progress"),
    confirmation?.isSending && (confirmation.isPlanning
      ? "Planning. This changes nothing."
      : "The command was sent, and has no answer yet. Closing this dialog does not withdraw it."),
    isOutdated && "The operation or its blockers have changed since this dialog opened. Close it, and check the page.");
  if (command) setChildren(getElement("confirm"), needsPlan(confirmation) ? "Plan" : command.verb);
  getElement("confirm").disabled = isStale || isOutdated || Boolean(confirmation?.isSending);
}

function isStillValid(command, { status, pause_digest: pauseDigest }) {
  const shown = confirmation.snapshot;
  const isSameOperation = status.operation_id === shown.status.operation_id;
  return isSameOperation && command.isAvailable(status) && (confirmation.name !== "resume" || pauseDigest === shown.pause_digest);
}

export const closeConfirmation = () => dialog.close();

function openConfirmation(name) {
  const { snapshot } = connection;
  const { verb, describeBody, formatTitle = (status) => `${verb} the ${formatOperation(status)}?` } = COMMANDS[name];
  confirmation = { name, snapshot, isSending: false, editCount: 0, hosts: [...getSelectedHosts() ?? []] };
  dialog.className = name;
  setChildren(getElement("confirmation-title"), formatTitle(snapshot.status));
  getElement("confirmation-body").replaceChildren();
  setChildren(getElement("confirmation-body"), describeBody(snapshot, snapshot));
  setChildren(getElement("confirmation-error"));
  setChildren(getElement("cancel"), "Cancel");
  dialog.showModal();
  renderCommands(connection);
  if (name === "apply") loadReleases(confirmation);
}

function showError(sent, message) {
  if (sent !== confirmation || connection.isClosed) return;
  setChildren(getElement("confirmation-error"), message);
}

async function loadReleases(opened) {
  const current = opened.snapshot.status.version?.contracted;
  try {
    const releases = await connection.sendRequest("/releases");
    opened.releases = [...new Set(releases.filter((item) => !item.error && item.upgrades_from.includes(current)).map((item) => item.release))];
    if (!opened.releases.length) showError(opened, `No bundle upgrades from release ${current ?? "unknown"}. Run hitless release upload.`);
  } catch (error) {
    showError(opened, `The releases are unknown: ${error.message}.`);
  }
  if (!connection.isClosed) renderCommands(connection);
}

// Returns once the plan is shown. An edit meanwhile discards it.
async function loadPlan(sent, { release, policy }) {
  const { editCount } = sent;
  const plan = await connection.sendRequest("/plan", { release, policy });
  if (editCount === sent.editCount) sent.plan = plan;
}

async function sendCommand(sent) {
  let request;
  try {
    request = COMMANDS[sent.name].buildRequest(new FormData(form), sent.snapshot);
  } catch (error) {
    if (!(error instanceof FieldError)) throw error;
    return showError(sent, `${error.message}.`);
  }
  showError(sent, "");
  [sent.isSending, sent.isPlanning] = [true, needsPlan(sent)];
  if (!sent.isPlanning) setChildren(getElement("cancel"), "Close");
  renderCommands(connection);
  try {
    if (sent.isPlanning) await loadPlan(sent, request);
    else await connection.sendRequest(`/${sent.name}`, { operation_id: sent.snapshot.status.operation_id, ...request });
    if (sent === confirmation && !sent.isPlanning) dialog.close();
  } catch (error) {
    sent.plan = null;
    showError(sent, UNKNOWN_OUTCOME_CODES.includes(error.code) && !sent.isPlanning
      ? `The result is unknown: ${error.message}. Check the state before you repeat the command.`
      : `Refused: ${error.message}.`);
    if (sent === confirmation && !connection.isClosed && !dialog.open && !sent.isPlanning) dialog.showModal();
  }
  sent.isSending = false;
  if (connection.isClosed) return;
  renderCommands(connection);
  if (sent === confirmation && sent.isPlanning) {
    getElement("plan-preview")?.focus(); // A repeated Enter must not start an unread plan.
    dialog.scrollTop = dialog.scrollHeight;
  }
  connection.poll();
}

for (const name of Object.keys(COMMANDS)) getElement(name).addEventListener("click", () => openConfirmation(name));
// The button that opened the dialog is hidden once its command has taken effect.
dialog.addEventListener("close", () => getElement("commands").focus());
getElement("cancel").addEventListener("click", closeConfirmation);
getElement("confirm").addEventListener("click", (event) => {
  if (event.detail > 1 && confirmation.plan) event.preventDefault(); // The second half of a double click on Plan.
});
form.addEventListener("input", ({ target }) => {
  if (["ticket", "comment"].includes(target.name)) return; // They are no part of the plan.
  confirmation.editCount++;
  confirmation.plan = null;
  renderCommands(connection);
});
form.addEventListener("submit", (event) => {
  event.preventDefault();
  sendCommand(confirmation);
});
