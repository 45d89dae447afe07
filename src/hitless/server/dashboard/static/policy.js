// The operation's policy: the fields of the dialogs that set it, and the panel that shows it.

import { describeElement, getElement, setChildren } from "./dom.js";
import { formatDuration, formatLocalTime, formatName, formatTime } from "./format.js";
import { isActive } from "./nodes.js";
import { describeFacts } from "./panels.js";

export class FieldError extends Error {}

export const splitLines = (text) => text.split("\n").map((line) => line.trim()).filter(Boolean);
const parseCount = (text) => (/^\d+$/.test(text) ? Number(text) : text);
const createDurationField = (unit_s) => ({
  attributes: { type: "number", min: 0, step: "any" },
  format: (duration_s) => String(duration_s / unit_s),
  parse: (text) => Number(text) * unit_s,
  describe: formatDuration,
});
const LINES_FIELD = { tag: "textarea", format: (lines) => lines.join("\n"), parse: splitLines, isClearable: true };

// Names that `previous` has and `text` lacks get no period, which removes them.
function parseBlackouts(text, previous) {
  const blackouts = new Map(Object.keys(previous ?? {}).map((name) => [name, []]));
  for (const line of splitLines(text)) {
    const [, name, period] = line.match(/^(.+?)\s*=\s*([^=]+)$/) ?? [];
    if (!name) throw new FieldError(`expected NAME=PERIOD, got "${line}"`);
    blackouts.set(name, [...(blackouts.get(name) ?? []), period]);
  }
  return Object.fromEntries(blackouts);
}

function parseBudget(line) {
  const [, bound, selector, count] = line.match(/^(min-available|max-unavailable)\s+(.*?)\s*:\s*([^:\s]+)$/) ?? [];
  if (!bound) throw new FieldError(`expected min-available SELECTOR:N or max-unavailable SELECTOR:N, got "${line}"`);
  return { selector, [bound.replace("-", "_")]: parseCount(count) };
}

function formatBudget({ selector, min_available: min = null, max_unavailable: max }) {
  return min === null ? `max-unavailable ${selector}:${max}` : `min-available ${selector}:${min}`;
}

// By the key in the policy. `format` and `parse` convert between its value and the control's text.
const FIELDS = {
  max_hosts_in_maintenance: { label: "Hosts at a time", attributes: { type: "number", min: 1, max: 100000 }, example: "1", parse: Number, isInSummary: true },
  max_deferred_hosts: { label: "Failure budget", example: "e.g. 3 or 2%", parse: parseCount, isInSummary: true },
  soak_s: { label: "Soak", unit: "minutes", example: "5", ...createDurationField(60), isInSummary: true },
  window_s: { label: "Window without a schedule", unit: "hours", example: "8", ...createDurationField(3600), isInSummary: true, isRelative: true },
  start_time: {
    label: "Start", unit: "this browser's time", attributes: { type: "datetime-local" },
    format: (time) => formatLocalTime(time).slice(0, 16), parse: (text) => new Date(text).getTime() / 1000, describe: formatTime,
  },
  notice_s: { label: "Notice", unit: "minutes", example: "no events", ...createDurationField(60) },
  schedule: { label: "Schedule", example: "e.g. Mon-Fri 22:00-06:00 Europe/Berlin", ...LINES_FIELD },
  blackouts: {
    label: "Blackouts", example: "e.g. host-7=Sat 00:00-06:00 UTC", ...LINES_FIELD, parse: parseBlackouts,
    format: (blackouts) => Object.entries(blackouts).flatMap(([name, periods]) => periods.map((period) => `${name}=${period}`)).join("\n"),
  },
  stages: { label: "Stages", example: "e.g. per=pool", ...LINES_FIELD },
  budgets: {
    label: "Disruption budgets", example: "e.g. min-available role=etcd:3", ...LINES_FIELD,
    format: (budgets) => budgets.map(formatBudget).join("\n"), parse: (text) => splitLines(text).map(parseBudget),
  },
  hosts: { label: "Only these hosts", example: "e.g. pool=gpu,rack=r1|r2", isClearable: true },
  unmigratable_guests: { label: "If a guest cannot migrate", tag: "select", options: ["wait", "postpone_reboot"], describe: formatName },
  postpone_reboots: {
    label: "Reboots", tag: "select", options: ["allowed", "postponed"],
    format: (isPostponed) => (isPostponed ? "postponed" : "allowed"), parse: (text) => text === "postponed",
  },
};

function formatField(name, policy) {
  const { format = String, options = [""], isRelative } = FIELDS[name];
  return policy[name] === undefined || isRelative ? options[0] : format(policy[name]);
}

export function describePolicyFields(policy) {
  return describeElement("div", { key: "policy", class: "fields" }, Object.entries(FIELDS).map(([name, field]) => {
    const { label, unit, example, tag = "input", attributes, options, isRelative } = field;
    const text = formatField(name, policy);
    const common = { name, placeholder: isRelative && name in policy ? "unchanged" : example, autocomplete: "off", spellcheck: "false" };
    let control = describeElement(tag, { ...common, ...attributes, value: text });
    if (tag === "textarea") control = describeElement(tag, { ...common, rows: 2 }, text);
    if (tag === "select") {
      control = describeElement(tag, { name },
        options.map((value) => describeElement("option", { value, selected: value === text ? "" : undefined }, formatName(value))));
    }
    const note = tag === "textarea" ? "one on each line" : unit;
    return describeElement("label", {}, describeElement("span", {}, label, note && describeElement("small", {}, ` ${note}`)), control);
  }));
}

// Returns the values that differ from `policy`. Throws FieldError.
export function readPolicyChanges(fields, policy) {
  const changes = {};
  for (const [name, { label, parse = String, isClearable }] of Object.entries(FIELDS)) {
    const text = fields.get(name).replaceAll("\r", "").trim().toWellFormed();
    if (text === formatField(name, policy)) continue;
    try {
      if (!text && !isClearable) throw new FieldError("it needs a value once it is set");
      changes[name] = parse(text, policy[name]);
    } catch (error) {
      throw error instanceof FieldError ? new FieldError(`${label}: ${error.message}`) : error;
    }
  }
  return changes;
}

export function renderPolicy({ status }) {
  const policy = isActive(status) ? status.policy : {};
  const facts = Object.entries(FIELDS).filter(([name, field]) => !field.isInSummary && name in policy).map(([name, field]) => {
    const lines = splitLines(field.describe?.(policy[name]) ?? formatField(name, policy));
    return lines.length && [field.label, lines.map((line) => describeElement("div", {}, line))];
  }).filter(Boolean);
  getElement("policy").hidden = !facts.length;
  setChildren(getElement("policy"), describeFacts(facts));
}
