// Pause, resume and rollback. Each needs a confirmation, and applies only to the state that it showed.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { isActive, isCompleted, listNodes } from "./nodes.js";
import { describeBlockers, formatOperation } from "./panels.js";

const WINDOW_HOURS = [1, 2, 4, 8, 24];
const UNKNOWN_OUTCOME_CODES = ["no_answer", "unavailable", "not_leader"];
const dialog = getElement("confirmation");
const form = dialog.querySelector("form");
let connection = null;
let confirmation = null; // { name, snapshot, isSending }

const describeParagraph = (text) => describeElement("p", {}, text);
const describeField = (label, control) => describeElement("label", {}, label, control);

const isWindowClosing = (status) =>
  status.window_end <= status.time || status.blockers.some(({ reason }) => reason === "window_closing");

// If the window ends under the open dialog, its first option stays, or the browser would select the next.
function describeWindowField(status) {
  const isClosing = isWindowClosing(status);
  const hasFirstOption = !(isClosing && isWindowClosing(confirmation.snapshot.status));
  return describeField(`Window (its end is ${formatTime(status.window_end)})`, describeElement("select", { name: "window", required: isClosing ? "" : undefined },
    hasFirstOption && describeElement("option", { key: "", value: "" }, isClosing ? "Choose a new end" : "Keep its end"),
    WINDOW_HOURS.map((hours) => describeElement("option", { key: hours, value: hours * 3600 }, `End in ${formatCount(hours, "hour")}`))));
}

const readWindow = (fields) => Number(fields.get("window")) || null;

const COMMANDS = {
  pause: {
    verb: "Pause",
    isAvailable: (status) => !(status.state === "paused" && status.needs_resume),
    describeBody: () => [
      describeParagraph("Nothing new starts until a resume. Steps in progress reach a safe state."),
      describeField("Comment for the journal (optional)", describeElement("input", { name: "comment", maxlength: 1024, autocomplete: "off" })),
    ],
    buildRequest: (fields) => ({ comment: fields.get("comment").toWellFormed() }),
  },
  resume: {
    verb: "Resume",
    isAvailable: (status) => status.state === "paused",
    describeBody: ({ status }, confirmed) => [
      describeParagraph("You accept these blockers as resolved:"),
      describeBlockers(confirmed.status.blockers),
      describeWindowField(status),
    ],
    buildRequest: (fields, snapshot) => ({ pause_digest: snapshot.pause_digest, window_s: readWindow(fields) }),
  },
  rollback: {
    verb: "Roll back",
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
        describeWindowField(snapshot.status),
      ];
    },
    buildRequest: (fields) => ({ max_hosts_in_maintenance: Number(fields.get("limit")), window_s: readWindow(fields) }),
  },
};

export function renderCommands(currentConnection) {
  connection = currentConnection;
  const { snapshot: { status, role }, isStale } = connection;
  for (const [name, command] of Object.entries(COMMANDS)) {
    getElement(name).hidden = !(role === "operator" && isActive(status) && command.isAvailable(status));
    getElement(name).disabled = isStale;
  }
  const command = dialog.open && COMMANDS[confirmation.name];
  if (command && status.operation_id === confirmation.snapshot.status.operation_id) {
    setChildren(getElement("confirmation-body"), command.describeBody(connection.snapshot, confirmation.snapshot));
  }
  const isOutdated = dialog.open && !confirmation.isSending && !isStillValid(command, connection.snapshot);
  setChildren(getElement("confirmation-progress"),
    confirmation?.isSending && "The command was sent, and has no answer yet. Closing this dialog does not withdraw it.",
    isOutdated && "The operation or its blockers have changed since this dialog opened. Close it, and check the page.");
  getElement("confirm").disabled = isStale || isOutdated || Boolean(confirmation?.isSending);
}

function isStillValid(command, { status, pause_digest: pauseDigest }) {
  const shown = confirmation.snapshot;
  const isSameOperation = isActive(status) && status.operation_id === shown.status.operation_id;
  return isSameOperation && command.isAvailable(status) && (confirmation.name !== "resume" || pauseDigest === shown.pause_digest);
}

export const closeConfirmation = () => dialog.close();

function openConfirmation(name) {
  const { snapshot } = connection;
  const { verb, describeBody } = COMMANDS[name];
  confirmation = { name, snapshot, isSending: false };
  dialog.className = name;
  setChildren(getElement("confirmation-title"), `${verb} the ${formatOperation(snapshot.status)}?`);
  getElement("confirmation-body").replaceChildren();
  setChildren(getElement("confirmation-body"), describeBody(snapshot, snapshot));
  setChildren(getElement("confirmation-error"));
  setChildren(getElement("confirm"), verb);
  setChildren(getElement("cancel"), "Cancel");
  dialog.showModal();
  renderCommands(connection);
}

async function sendCommand(sent) {
  const request = COMMANDS[sent.name].buildRequest(new FormData(form), sent.snapshot);
  sent.isSending = true;
  setChildren(getElement("cancel"), "Close");
  renderCommands(connection);
  try {
    await connection.sendRequest(`/${sent.name}`, { operation_id: sent.snapshot.status.operation_id, ...request });
    if (sent === confirmation) dialog.close();
  } catch (error) {
    if (sent === confirmation && !connection.isClosed) {
      setChildren(getElement("confirmation-error"), UNKNOWN_OUTCOME_CODES.includes(error.code)
        ? `The result is unknown: ${error.message}. Check the state before you repeat the command.`
        : `Refused: ${error.message}.`);
      if (!dialog.open) dialog.showModal();
    }
  }
  sent.isSending = false;
  if (connection.isClosed) return;
  renderCommands(connection);
  connection.poll();
}

for (const name of Object.keys(COMMANDS)) getElement(name).addEventListener("click", () => openConfirmation(name));
// The button that opened the dialog is hidden once its command has taken effect.
dialog.addEventListener("close", () => getElement("commands").focus());
getElement("cancel").addEventListener("click", closeConfirmation);
form.addEventListener("submit", (event) => {
  event.preventDefault();
  sendCommand(confirmation);
});
