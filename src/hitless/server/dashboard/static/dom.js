// Updates the page in place, so that a refresh keeps the selection, the focus and the scroll position.

const SVG_TAGS = new Set(["g", "line", "path", "rect", "text"]);

export const getElement = (id) => document.getElementById(id);

// Describes an element. Strings become text nodes, so nothing that a server sends is parsed as HTML.
// The attribute `key` identifies an element among siblings that come and go.
export const describeElement = (tag, attributes, ...children) => ({ tag, attributes, children });

export function setChildren(parent, ...children) {
  const isHeld = parent.classList.contains("held-by-selection") && hasSelection(parent);
  parent.toggleAttribute("data-held", isHeld);
  if (isHeld) return;
  const items = children.flat(Infinity).filter(Boolean);
  const keys = items.map((item, index) => `${item.tag}/${item.attributes?.key ?? `#${index}`}`);
  const keptKeys = new Set(keys);
  const nodes = new Map();
  for (const node of [...parent.childNodes]) {
    if (keptKeys.has(node.key) && !nodes.has(node.key)) nodes.set(node.key, node);
    else node.remove();
  }
  let next = parent.firstChild;
  items.forEach((item, index) => {
    const node = nodes.get(keys[index]) ?? createNode(item, keys[index]);
    nodes.delete(keys[index]);
    if (item.tag) updateElement(node, item);
    else updateText(node, String(item));
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  });
}

// Removes everything that `setChildren` has added under `parent`.
export function clearDescribedNodes(parent) {
  for (const node of [...parent.childNodes]) {
    if (node.describedAttributes) node.remove();
    else clearDescribedNodes(node);
  }
}

function hasSelection(element) {
  const selection = getSelection();
  return !selection.isCollapsed && element.contains(selection.anchorNode);
}

function createNode({ tag }, key) {
  let node;
  if (!tag) node = document.createTextNode("");
  else if (SVG_TAGS.has(tag)) node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  else node = document.createElement(tag);
  return Object.assign(node, { key, describedAttributes: {} });
}

function updateElement(element, { attributes, children }) {
  const previous = element.describedAttributes;
  for (const name in { ...previous, ...attributes }) {
    if (name === "key" || attributes[name] === previous[name]) continue;
    if (attributes[name] === undefined) element.removeAttribute(name);
    else element.setAttribute(name, attributes[name]);
  }
  element.describedAttributes = attributes;
  if (children.length || element.firstChild) setChildren(element, children);
}

// Replaces only the changed characters: a selection of the others stays.
function updateText(node, text) {
  const previous = node.data;
  if (previous === text) return;
  const maxLength = Math.min(previous.length, text.length);
  let [prefixLength, suffixLength] = [0, 0];
  while (prefixLength < maxLength && previous[prefixLength] === text[prefixLength]) prefixLength++;
  while (suffixLength < maxLength - prefixLength && previous.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  const replacement = text.slice(prefixLength, text.length - suffixLength);
  node.replaceData(prefixLength, previous.length - prefixLength - suffixLength, replacement);
}
