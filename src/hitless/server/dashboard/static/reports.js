// The list of attempts, and the report of the one that the operator has opened.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatDuration, formatName, formatNumber, formatTime } from "./format.js";
import { describeNodeLink } from "./nodes.js";
import { describeFacts, describeHeader, describeProse, describeRow } from "./panels.js";

const COLUMNS = ["Started", "Operation", "By", "Ticket", "Result", "Report"];
const MAX_SUBJECT_COUNT = 40;
let connection = null;
let view = null; // The open report: { connection, report, time }.

const formatAttempt = ({ direction, source_release: source, target_release: target }) => `${direction} ${source} → ${target}`;

export function renderReports(currentConnection) {
  connection = currentConnection;
  const { attempts, attempt_count: count, status } = connection.snapshot;
  getElement("reports").hidden = !attempts.length;
  setChildren(getElement("reports-note"),
    count > attempts.length && `the latest ${attempts.length} of ${formatNumber(count)}; hitless report --all lists the rest`);
  setChildren(getElement("attempts"), describeHeader(COLUMNS), attempts.toReversed().map((attempt) => {
    const { operation_id: id } = attempt;
    return describeRow({ key: id }, formatTime(attempt.started_at), formatAttempt(attempt), attempt.actor, attempt.ticket,
      formatName(id === status.operation_id ? status.state : attempt.result),
      describeElement("button", { "data-id": id, "aria-label": `Open the report of ${formatAttempt(attempt)}` }, "Open"));
  }));
  getElement("report").hidden = view?.connection !== connection;
}

async function loadReport(id) {
  const opened = view = { connection, report: null, time: connection.snapshot.status.time };
  getElement("report").hidden = false;
  getElement("report-download").hidden = true;
  setChildren(getElement("report-title"), "Loading the report…");
  setChildren(getElement("report-body"));
  try {
    opened.report = await connection.sendRequest(`/reports/${id}`, {});
    if (opened === view && !opened.connection.isClosed) renderReport(opened);
  } catch (error) {
    if (opened === view && !opened.connection.isClosed) setChildren(getElement("report-title"), `No report: ${error.message}.`);
  }
}

function renderReport({ report, time }) {
  const { started_at: start, finished_at: end } = report;
  const completedCount = new Set(report.maintenances.filter((item) => item.result === "completed").map((item) => item.name)).size;
  const groups = Map.groupBy(report.outstanding, ({ kind, detail, remedy }) => JSON.stringify([kind, detail, remedy]));
  getElement("report-download").hidden = false;
  setChildren(getElement("report-title"), `Report of ${formatAttempt(report)}`, describeElement("small", {}, ` as of ${formatTime(time)}`));
  setChildren(getElement("report-body"),
    describeElement("dl", {}, describeFacts([
      ["State", formatName(report.state), report.actor && `started by ${report.actor}`],
      (report.ticket || report.comment) && ["Ticket", report.ticket || "none", report.comment],
      ["Duration", end === null ? "unfinished" : formatDuration(end - start), formatTime(start)],
      ["Completed", formatCount(completedCount, "node")],
      ["Pauses", formatNumber(report.pauses.length)],
      ["Migrations", formatNumber(report.migration_count), `${formatNumber(report.aborted_migration_count)} aborted`],
    ])),
    describeElement("h2", { class: "later" }, report.is_latest ? "Outstanding" : "Outstanding when it was superseded"),
    describeElement("ul", { id: "outstanding" },
      [...groups.values()].map((items) => describeOutstanding(items, report.is_latest)),
      !groups.size && describeElement("li", {}, "Nothing.")));
}

function describeOutstanding(items, hasRemedy) {
  const [{ kind, detail, remedy }] = items;
  const subjects = items.slice(0, MAX_SUBJECT_COUNT).map(({ subject }, index) => [index && ", ", kind === "step" ? subject : describeNodeLink(subject)]);
  return describeElement("li", {},
    describeElement("b", {}, `${formatName(kind)} (${formatNumber(items.length)}): `), subjects,
    items.length > MAX_SUBJECT_COUNT && ` and ${formatNumber(items.length - MAX_SUBJECT_COUNT)} more`,
    describeElement("div", { class: "muted" }, detail, hasRemedy && remedy && [". ", describeProse(remedy)]));
}

getElement("attempts").addEventListener("click", ({ target }) => target.dataset.id && loadReport(target.dataset.id));
getElement("report-download").addEventListener("click", () => {
  const href = URL.createObjectURL(new Blob([JSON.stringify(view.report, null, 2)], { type: "application/json" }));
  Object.assign(document.createElement("a"), { href, download: `hitless-report-${view.report.operation_id}.json` }).click();
  URL.revokeObjectURL(href);
});
