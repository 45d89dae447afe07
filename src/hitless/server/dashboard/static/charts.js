// The charts of guest pauses and API probes, which share one time axis.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatTime, formatValue } from "./format.js";
import { describeNodeLink } from "./nodes.js";

const MARGIN = { left: 58, top: 14, bottom: 20, right: 6 };
const MIN_PERIOD_S = 60;
const CONTEXT_S = 600; // The default period includes this much before the upgrade.
const MAX_PROBE_S = 6;
const MIN_BAND_WIDTH = 2;
const sumValues = (items, getValue) => items.reduce((sum, item, index) => sum + getValue(item, index), 0);

export function renderCharts(snapshot) {
  const samples = snapshot.api_samples.map(([time, value, errorCount, startTime, probeCount, gap_s]) =>
    ({ time, value, errorCount, startTime, probeCount, gap_s }));
  const period = choosePeriod(snapshot, samples);
  const markers = snapshot.operation_starts.filter(([time]) => time >= period.start);
  setChildren(getElement("range-text"), `${formatTime(period.start)} to ${formatTime(period.end)}`);
  for (const kind of ["handoff", "migration"]) {
    const pauses = snapshot[`${kind}_pauses`].map(([time, value, node, count]) => ({ time, value, node, count }));
    const shown = pauses.filter(({ time }) => time >= period.start);
    const latest = pauses.filter(({ time }) => time > (snapshot.previous_finished_at ?? 0));
    const unreportedCount = kind === "migration" ? (snapshot.migration_counts.completed ?? 0) - sumValues(latest, (item) => item.count) : 0;
    drawChart(getElement(`${kind}-chart`), period, shown, [], markers);
    setChildren(getElement(`${kind}-summary`), describePauses(kind, shown),
      unreportedCount > 0 && ` The driver reported no pause for ${formatCount(unreportedCount, "migration")}.`);
  }
  const shown = samples.filter(({ time, startTime }) => time >= period.start && startTime <= period.end);
  const margins = [
    { startTime: period.start, time: shown[0]?.startTime ?? period.end },
    { startTime: shown.at(-1)?.time ?? period.end, time: period.end },
  ];
  const bands = [
    ...margins.filter((item) => item.time - item.startTime > MAX_PROBE_S).map((item) => ["unprobed", item]),
    ...shown.filter((item) => item.gap_s).map((item) => ["gap", item]),
    ...shown.filter((item) => item.errorCount).map((item) => ["failure", item]),
  ];
  drawChart(getElement("api-chart"), period, shown.filter((item) => item.value !== null), bands, markers);
  setChildren(getElement("api-summary"), describeProbes(snapshot, shown));
}

function choosePeriod({ status, operation_starts: starts, previous_finished_at: previousEnd }, samples) {
  const period_s = Number(getElement("range").value);
  if (period_s) return { start: status.time - period_s, end: status.time };
  const end = status.finished_at ?? status.time;
  const upgradeStart = starts[0]?.[0] ?? end;
  const contextStart = Math.max(upgradeStart - CONTEXT_S, samples[0]?.startTime ?? upgradeStart);
  return { start: Math.max(Math.min(contextStart, upgradeStart, end - MIN_PERIOD_S), previousEnd ?? 0), end };
}

function describePauses(kind, pauses) {
  if (!pauses.length) return `No ${kind} pause in this period.`;
  const longest = pauses.reduce((a, b) => (b.value > a.value ? b : a));
  const count = formatCount(sumValues(pauses, (item) => item.count), kind);
  return [`${count}; longest pause ${formatValue(longest.value)} ms, on `, describeNodeLink(longest.node), "."];
}

function describeProbes({ api_state: state, api_samples: allSamples }, samples) {
  if (state === "unsupported") return "The driver has no API to probe.";
  if (!allSamples.length) return "The API has not answered a probe yet.";
  const [errorCount, probeCount, gap_s] = ["errorCount", "probeCount", "gap_s"].map((name) => sumValues(samples, (item) => item[name]));
  const outage_s = sumValues(samples, (item, index) => {
    if (!item.errorCount) return 0;
    const next = samples[index + 1]; // A failure lasts until the next probe starts.
    return ((next?.startTime ?? item.time) - item.startTime) * (item.errorCount / item.probeCount);
  });
  return [
    describeElement("span", { class: errorCount ? "error" : undefined }, `${formatNumber(errorCount)} of ${formatCount(probeCount, "probe")} failed.`),
    errorCount && ` That is an outage of about ${formatDuration(outage_s)}.`,
    gap_s && ` No data for ${formatDuration(gap_s)}.`,
  ];
}

// Draws `points` as dots, `bands` ([class, sample]) as areas, and `markers` ([time, label]) as lines.
function drawChart(svg, { start, end }, points, bands, markers) {
  const { width, height } = svg.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const largest = points.reduce((result, { value }) => Math.max(result, value), 1);
  const step = 10 ** Math.floor(Math.log10(largest));
  const limit = Math.ceil(largest / step) * step;
  const getX = (time) => MARGIN.left + Math.min(Math.max((time - start) / (end - start), 0), 1) * (right - MARGIN.left);
  const getY = (value) => bottom - (value / limit) * (bottom - MARGIN.top);
  const describeBand = ([className, { startTime, time }]) => describeElement("rect", {
    class: className, x: getX(startTime), y: MARGIN.top, height: bottom - MARGIN.top,
    width: Math.max(getX(time) - getX(startTime), MIN_BAND_WIDTH),
  });
  const describeMarker = ([time, label], index) => {
    const x = getX(time);
    const hasSpace = index + 1 === markers.length || getX(markers[index + 1][0]) - x > 60;
    return [
      describeElement("line", { class: "marker", x1: x, x2: x, y1: MARGIN.top - 3, y2: bottom }),
      hasSpace && describeElement("text", { x: Math.min(x, right - 26), y: 9, "text-anchor": "middle" }, label),
    ];
  };
  setChildren(svg,
    [0, limit / 2, limit].map((value) => [
      describeElement("line", { x1: MARGIN.left, x2: right, y1: getY(value), y2: getY(value) }),
      describeElement("text", { x: MARGIN.left - 6, y: getY(value) + 4, "text-anchor": "end" }, `${value} ms`),
    ]),
    describeElement("text", { x: MARGIN.left, y: height - 4 }, `${formatDuration(end - start)} earlier`),
    describeElement("text", { x: right, y: height - 4, "text-anchor": "end" }, formatTime(end).slice(11)),
    describeElement("g", {}, bands.map(describeBand)),
    describeElement("g", {}, markers.map(describeMarker)),
    describeElement("path", { d: points.map(({ time, value }) => `M${getX(time).toFixed(1)} ${getY(value).toFixed(1)}h0`).join("") }));
}
