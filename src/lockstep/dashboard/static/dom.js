// Everything on the page is built here, from nodes and never from markup, so text stays text.

export const $ = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Changes the nodes that are there, so that a click, a selection or the focus survives an update.
export function show(parent, ...children) {
  patch(parent, [...fill(document.createDocumentFragment(), {}, children).childNodes]);
}

function patch(parent, wanted) {
  wanted.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (!old.isEqualNode(node)) update(old, node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function update(old, node) {
  if (node.nodeType === Node.TEXT_NODE) return void (old.data = node.data);
  for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    if (name === "style") old.style.cssText = value; // The page's policy forbids the attribute.
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  patch(old, [...node.childNodes]);
}

const TIP_MARGIN = 12;

export function tip(event, text) {
  $("tip").hidden = !text;
  $("tip").textContent = text;
  const left = Math.max(event.clientX, $("tip").offsetWidth + TIP_MARGIN); // It lies to the left of that.
  const top = Math.max(event.clientY - TIP_MARGIN / 2, $("tip").offsetHeight); // And above that.
  Object.assign($("tip").style, { left: `${left}px`, top: `${top}px` });
}

export function number(value, digits = 5) {
  if (typeof value !== "number") return "–";
  if (!Number.isFinite(value)) return value.toLocaleString("en");
  const size = Math.abs(value);
  if (size >= 10 ** Math.max(9, digits) || (size && size < 1e-3)) {
    return value.toLocaleString("en", { notation: "scientific", maximumSignificantDigits: digits }).toLowerCase();
  }
  const precision = size >= 10 ** digits ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: digits };
  return (value + 0).toLocaleString("en", precision); // The sum turns -0 into 0.
}

export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;

export const percent = (share) => `${Math.round(100 * share)}%`;

export function duration(seconds) {
  if (seconds < 100) return `${number(seconds, 2)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${number(seconds / 3600, 2)} h`;
}
