// The panel that shows where the latest operation's time went.

import { getElement, setChildren } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { describeNodeLink } from "./nodes.js";
import { describeFacts, describeHeader, describeRow } from "./panels.js";

const REFRESH_INTERVAL_MS = 5000; // The server's cost grows with the fleet.
const PHASE_COLUMNS = ["Role", "Phase", "Nodes", "Half done", "90% done", "All done", "Median", "p99", "Longest"];
const NODE_COLUMNS = ["Node", "Duration", "Slow phase", "Cause"];
const TIME_LABELS = { work: "Work", soak: "Soaks", pause: "Pauses", hold: "Waiting for finalize" };
let latestRequest = null; // { connection, state, time }

const formatExactDuration = (duration_s) => (duration_s < 1 ? `${Math.round(duration_s * 1000)} ms` : formatDuration(duration_s));

export async function renderTiming(connection) {
  const { status } = connection.snapshot;
  const request = { connection, state: `${status.operation_id}/${status.state}`, time: performance.now() };
  const isCurrent = latestRequest?.connection === connection && latestRequest.state === request.state;
  if (isCurrent && request.time - latestRequest.time < REFRESH_INTERVAL_MS) return;
  latestRequest = request;
  try {
    const { timing } = await connection.sendRequest("/timing");
    if (request !== latestRequest || connection.isClosed) return;
    getElement("timing").hidden = !timing;
    if (timing) renderTables(timing);
  } catch (error) {
    if (!connection.isClosed) setChildren(getElement("timing-note"), `not updating: ${error.message}`);
  }
}

function renderTables({ duration_s, durations_s, slot_time_ratios: ratios, phases, slowest_nodes: nodes }) {
  const slots = Object.entries(ratios ?? {}).map(([use, ratio]) => `${use} ${Math.round(100 * ratio)}%`);
  setChildren(getElement("timing-note"), `${formatDuration(duration_s)} of the latest operation`);
  setChildren(getElement("timing-facts"), describeFacts([
    ...Object.entries(durations_s).map(([use, value]) => [TIME_LABELS[use], formatDuration(value)]),
    ratios && ["Slots in use", `${Math.round(100 * (1 - ratios.empty))}%`, slots.join(", ")],
  ]));
  setChildren(getElement("timing-phases"), phases.length && describeHeader(PHASE_COLUMNS), phases.map((item) =>
    describeRow({ key: `${item.role}/${item.phase}` }, item.role, item.phase, formatNumber(item.node_count),
      ...[item.half_done_s, item.p90_done_s, item.all_done_s, item.p50_s, item.p99_s, item.max_s].map(formatExactDuration))));
  setChildren(getElement("timing-nodes"), nodes.length && describeHeader(NODE_COLUMNS), nodes.map((item) =>
    describeRow({}, [describeNodeLink(item.node), !item.is_completed && " (not completed)"], formatExactDuration(item.duration_s),
      `${item.slow_phase}: ${formatExactDuration(item.slow_phase_s)}, median ${formatExactDuration(item.median_phase_s)}`, item.cause)));
}
