// The plan that the operator reviews before an upgrade starts.

import { describeElement } from "./dom.js";
import { formatCount, formatDuration, formatMemory, formatName, formatTime } from "./format.js";
import { describeFacts, limitItems } from "./panels.js";

function describeList(title, items, describeItem, className) {
  return items.length && [describeElement("h2", { class: `later ${className ?? ""}` }, title), limitItems(items, describeItem)];
}

export function describePlan({ nodes, blockers, forecast, rollback_ends_at: boundary }) {
  const strategies = [...Map.groupBy(nodes, (node) => node.strategy)].map(([name, group]) => `${group.length} ${formatName(name)}`);
  const formatBlocker = ({ reason, subject, detail }) => `${reason} ${subject}: ${detail}`;
  const fit = forecast?.fits_window ? "fits the window" : "does not fit the window";
  return describeElement("div", { key: "plan", id: "plan-preview", tabindex: -1, "aria-label": "The plan" },
    describeElement("dl", {}, describeFacts([
      ["Changes", formatCount(nodes.length, "node"), strategies.join(", ")],
      forecast && ["Takes", formatDuration(forecast.duration_s), fit, forecast.fits_window ? undefined : "error"],
      forecast?.finish_time && ["Ends", formatTime(forecast.finish_time)],
      forecast?.unselected_hosts.length && ["Left for later", formatCount(forecast.unselected_hosts.length, "host"), "they block activation"],
      forecast?.migrated_mib && ["Migrates", formatMemory(forecast.migrated_mib)],
      ["Holds for finalize before", boundary],
    ])),
    describeList("The preflight fails", blockers, formatBlocker, "error"),
    describeList("Expected obstacles", forecast?.blockers ?? [], formatBlocker),
    describeList("Reboots that will be postponed", forecast?.postponements ?? [], formatBlocker),
    describeList("Stages", forecast?.stages ?? [], ({ name, hosts }) => `${name}: ${formatCount(hosts.length, "host")}`),
    describeList("Windows", forecast?.windows ?? [], ({ start, end, hosts }) => `${formatTime(start)}, for ${formatDuration(end - start)}: ${formatCount(hosts.length, "host")}`));
}
