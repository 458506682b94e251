// Building and formatting. Names come from the databases, so they only ever become text nodes, never markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else if (name.startsWith("on")) element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== null && child !== undefined && child !== false));
  return element;
}

export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) => fill(document.createElementNS(byId("chart").namespaceURI, tag), attributes, children);

// Makes one element's children like another's, and keeps each node that need not change.
function patch(shown, wanted) {
  const old = [...shown.childNodes], next = [...wanted.childNodes];
  old.slice(next.length).forEach((node) => node.remove());
  next.forEach((node, i) => {
    const kept = old[i];
    if (!kept) return shown.append(node);
    if (!kept.cloneNode().isEqualNode(node.cloneNode())) return kept.replaceWith(node);
    kept.onclick = node.onclick;
    patch(kept, node);
  });
}

// A reader may be selecting text, as when copying a hint. The selection lasts for as long as that text stays true.
export const show = (id, ...children) => patch(byId(id), fill(document.createDocumentFragment(), {}, children));

export const unknown = () => el("span", { class: "warn" }, "not known");

export const facts = (pairs) => el("dl", {}, pairs.filter(Boolean).flatMap(([name, ...value]) => [el("dt", {}, name), el("dd", {}, ...value)]));

export const number = (n) => n.toLocaleString("en-US");

export const counted = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

// The two ends of a span may come from different clocks, or have been read in the other order.
export function span(ms) {
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 100_000) return `${+(ms / 1000).toFixed(1)} s`;
  return ms < 6_000_000 ? `${Math.round(ms / 60_000)} min` : `${+(ms / 3_600_000).toFixed(1)} h`;
}

export function size(bytes) {
  const unit = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${+(bytes / 1024 ** unit).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB"][unit]}`;
}

export const utc = (time, from = 0, to = 19) => new Date(time).toISOString().replace("T", " ").slice(from, to);
