// The hosts that the operator has selected. The leader evaluates the selector, once.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount } from "./format.js";

let connection = null;
let selection = null; // { connection, names }. `names` is a Set once the leader has answered.
let onChange = null;

export const getSelectedHosts = () => (selection?.connection === connection ? selection?.names : undefined);

export function attachSelection(currentConnection, render) {
  [connection, onChange] = [currentConnection, render];
}

async function selectHosts(selector) {
  const [request, note] = [selection = { connection }, getElement("selector-note")];
  setChildren(note);
  onChange();
  if (!selector) return;
  const reply = await connection.sendRequest(`/hosts?${new URLSearchParams({ selector })}`).catch((error) => error);
  if (request !== selection || request.connection.isClosed) return;
  if (reply instanceof Error) return setChildren(note, describeElement("b", { class: "error" }, reply.message));
  request.names = new Set(reply);
  setChildren(note, `${formatCount(reply.length, "host")} matched ${selector}`);
  onChange();
}

getElement("host-selection").addEventListener("submit", (event) => {
  event.preventDefault();
  selectHosts(getElement("selector").value.trim());
});
getElement("selector").addEventListener("input", ({ target }) => target.value || selectHosts(""));
