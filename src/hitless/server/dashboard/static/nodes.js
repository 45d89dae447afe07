// What the panels share about nodes. Each count comes from here, so that they agree.

import { describeElement } from "./dom.js";

export const listNodes = (snapshot) => [...snapshot.other_nodes, ...snapshot.hosts];
export const isActive = (status) => Boolean(status.direction) && !status.finished_at;
export const isWaitingForWindow = (status) =>
  status.state === "paused" && !status.needs_resume && Boolean(status.next_window) && status.blockers.every(({ reason }) => reason === "window_closing");
export const isUnreachable = (node) => !node.reachable && !node.is_maintained;
export const isCompleted = (node) => node.is_completed || node.state === "completed";
export const isCordoned = (node) => node.cordons.length > 0 && !node.is_maintained;
export const getNodeHash = (name) => `#${new URLSearchParams({ node: name })}`;
export const getSelectedName = () => new URLSearchParams(location.hash.slice(1)).get("node");
export const describeNodeLink = (name) => describeElement("a", { href: getNodeHash(name) }, name);

export function getStateLabel(state, status) {
  return state === "idle" && isActive(status) ? "needs no change" : state.replace("_", " ");
}

// Returns how many of `nodes` the operation has completed, and how many it changes.
export function countProgress(nodes) {
  const changed = nodes.filter((node) => node.state !== "idle");
  return [changed.filter(isCompleted).length, changed.length];
}
