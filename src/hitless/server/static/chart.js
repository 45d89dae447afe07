const MARGIN = { left: 52, top: 8, bottom: 20, right: 6 };

export const formatTime = (time) => new Date(time * 1000).toLocaleTimeString([], { hour12: false });

function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  shape.textContent = text;
  return shape;
}

// Draws `points` ([time, milliseconds]) as dots, and `errorTimes` as vertical lines.
export function drawChart(svg, points, errorTimes, now) {
  const { width, height } = svg.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const start = Math.min(now - 60, points[0]?.[0] ?? now, errorTimes[0] ?? now);
  const largest = points.reduce((result, [, value]) => Math.max(result, value), 1);
  const step = 10 ** Math.floor(Math.log10(largest));
  const limit = Math.ceil(largest / step) * step;
  const getX = (time) => MARGIN.left + ((time - start) / (now - start)) * (right - MARGIN.left);
  const getY = (value) => bottom - (value / limit) * (bottom - MARGIN.top);
  const axis = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: MARGIN.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: MARGIN.left - 6, y: getY(value) + 4, "text-anchor": "end" }, `${value} ms`),
  ]);
  const dots = points.map(([time, value]) => `M${getX(time)} ${getY(value)}h0`).join("");
  const errors = errorTimes.map((time) => `M${getX(time)} ${MARGIN.top}V${bottom}`).join("");
  svg.setAttribute("aria-label", `${points.length} samples up to ${limit} ms, ${errorTimes.length} errors`);
  svg.replaceChildren(
    ...axis,
    createShape("text", { x: MARGIN.left, y: height - 4 }, formatTime(start)),
    createShape("text", { x: right, y: height - 4, "text-anchor": "end" }, formatTime(now)),
    createShape("path", { class: "error", d: errors }),
    createShape("path", { class: "value", d: dots }),
  );
}
