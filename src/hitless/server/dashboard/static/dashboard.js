// The session: sign-in, sign-out, and the warning about stale data.

import { renderCharts } from "./charts.js";
import { closeConfirmation, renderCommands } from "./commands.js";
import { Connection } from "./connection.js";
import { clearDescribedNodes, describeElement, getElement, setChildren } from "./dom.js";
import { renderFleet } from "./fleet.js";
import { formatDuration, formatName, formatTime } from "./format.js";
import { renderNode } from "./node.js";
import { isWaitingForWindow } from "./nodes.js";
import { renderPanels } from "./panels.js";
import { renderPolicy } from "./policy.js";
import { renderReports } from "./reports.js";
import { attachSelection } from "./selection.js";
import { renderTiming } from "./timing.js";

const AGE_INTERVAL_MS = 250;
const ROLE_NOTES = { viewer: " (read-only)", oncall: " (pause and resume)" };
let connection = null;

function signIn(text) {
  const token = text.replace(/^[\s\u200b]+|[\s\u200b]+$/g, "");
  const [invalid] = token.match(/[^ -~]/u) ?? [];
  if (!token) return showTokenError("Paste the content of your token file.");
  if (invalid) {
    const code = invalid.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
    const shown = /\p{C}/u.test(invalid) ? `U+${code}` : `${invalid} (U+${code})`;
    return showTokenError(`A token cannot contain ${shown}. Copy it again from the token file.`);
  }
  showTokenError("");
  connection?.close();
  connection = new Connection(token, {
    onSnapshot() {
      if (!document.body.classList.contains("has-session")) {
        sessionStorage.setItem("token", token);
        getElement("sign-in").reset();
        showTokenError("");
        document.body.classList.add("has-session");
      }
      renderSnapshot();
    },
    onError(origin, error) {
      if (error.code === "unauthenticated" && origin === location.origin) {
        if (error.message.includes(" expired at ")) signOut("Your token has expired.");
        else if (connection.snapshot) signOut("The server no longer accepts your token.");
        else signOut("This token is not known. Check that you copied all of it.");
      } else if (!connection.snapshot) {
        showTokenError(`Still trying, because the server has no data: ${error.message}.`);
      }
    },
  });
}

// Does not reload, because the page's own server may be down.
function signOut(message) {
  connection.close();
  connection = null;
  sessionStorage.removeItem("token");
  closeConfirmation();
  clearDescribedNodes(document.body);
  document.body.className = "";
  document.title = "hitless";
  showTokenError(message);
  getElement("token").focus();
}

function showTokenError(message) {
  setChildren(getElement("token-error"), message);
  getElement("token").ariaInvalid = Boolean(message);
}

function renderSnapshot() {
  const { snapshot } = connection;
  const [server] = connection.servers.find(([, origin]) => origin === connection.origin) ?? [connection.origin];
  setChildren(getElement("session"),
    `As of ${formatTime(snapshot.status.time)}, from ${server}. The leader is ${snapshot.leader}. `,
    `Signed in as ${snapshot.user}${ROLE_NOTES[snapshot.role] ?? ""}`,
    snapshot.token_expires_at ? ` until ${formatTime(snapshot.token_expires_at)}.` : ".");
  renderPanels(snapshot);
  renderPolicy(snapshot);
  renderReports(connection);
  attachSelection(connection, renderSnapshot);
  renderFleet(snapshot);
  renderCharts(snapshot);
  renderNode(connection);
  renderTiming(connection);
  renderAge();
}

function renderAge() {
  if (!connection?.snapshot) return;
  const { isStale, snapshot: { status } } = connection;
  const stateName = isWaitingForWindow(status) ? "waiting_for_window" : status.state;
  const state = `${isStale ? "was " : ""}${formatName(stateName)}`;
  document.title = `hitless: ${isStale ? "not updating" : state}`;
  document.body.classList.toggle("stale", isStale);
  getElement("state").dataset.state = isStale ? "" : stateName;
  setChildren(getElement("state"), state);
  renderCommands(connection);
  getElement("stale").hidden = !isStale;
  if (!isStale) return;
  const age = formatDuration(connection.ageMs / 1000);
  setChildren(getElement("stale-age"), `This data is ${age} old, from ${formatTime(status.time)}.`);
  setChildren(getElement("servers"), connection.servers.map(([name, origin]) => {
    const error = connection.errors.get(origin);
    const mayBeUntrusted = error?.code === "no_answer" && origin !== location.origin;
    return describeElement("li", {},
      describeElement("a", { href: origin, target: "_blank", rel: "noopener" }, name),
      `: ${error?.message ?? "no answer yet"}${mayBeUntrusted ? " (open it to check its certificate)" : ""}`);
  }));
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value);
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("range").value = sessionStorage.getItem("range") ?? "";
getElement("range").addEventListener("change", ({ target }) => {
  sessionStorage.setItem("range", target.value);
  renderCharts(connection.snapshot);
});
addEventListener("hashchange", () => connection?.snapshot && renderSnapshot());
// A browser slows the timers of a hidden tab.
document.addEventListener("visibilitychange", () => {
  renderAge();
  if (connection?.snapshot) connection.poll();
});
setInterval(renderAge, AGE_INTERVAL_MS);

if (sessionStorage.getItem("token")) signIn(sessionStorage.getItem("token"));
