// The map of all shards, and the panel that explains the chosen node. With none chosen, that is the first laggard.
import { byId, counted, el, facts, number, show, size, span, unknown } from "./dom.js";

const tiles = new Map(); // by node; kept between updates, so that hover and focus stay
let layout = "";
let drawn; // the state that the map shows

const shownMatches = 12;

// The address names a node, a shard, or both as NODE/SHARD, since every node may have a shard of the same name.
function choice(report) {
  const name = new URLSearchParams(`name=${location.hash.slice(1).replaceAll("+", "%2B").replaceAll("&", "%26")}`).get("name"); // which takes a stray % too
  const node = report.nodes.find((n) => n.name === name);
  return node ? { node } : everyShard(report).find((s) => s.shard === name || `${s.node.name}/${s.shard}` === name) ?? {};
}

const everyShard = (report) => report.nodes.flatMap((node) => node.shards.map((shard) => ({ node, shard })));

// What is not one node's fault, such as a lost region, holds back every node.
const holdupOf = (report, node) => report.holding_back.find((h) => h.node === node.name) ?? report.holding_back.find((h) => !h.node);

const isSilent = (node) => node.activity === "unknown";

// A node's own lag is what its standby's agent says, which means nothing while the whole fleet is held.
function lagOf(report, node) {
  if (report.point && holdupOf(report, node)) return span(report.age_ms);
  return report.point && !isSilent(node) ? span(node.lag_ms) : "not known";
}

function layOut(nodes) {
  const next = JSON.stringify(nodes.map((node) => [node.name, node.shards]));
  if (next === layout) return;
  layout = next;
  tiles.clear();
  byId("map").style.setProperty("--node-width", nodes.length > 24 ? "88px" : nodes.length > 4 ? "170px" : "400px");
  byId("map").replaceChildren(...nodes.map((node) => {
    const lag = el("span"), cells = node.shards.map((shard) => el("i", { "data-shard": shard }));
    const choose = () => { location.hash = location.hash === `#${node.name}` ? "" : node.name; };
    const button = el("button", { class: "node", onclick: choose }, el("span", {}, node.name, lag), el("div", { class: "cells" }, cells));
    tiles.set(node.name, { button, lag, cells });
    return button;
  }));
}

const isUnlisted = (node) => !node.shards.length && node.writable === null && isSilent(node);

// Gives the names that match. A whole name comes first, so that Enter takes shard_1 and not shard_10.
function drawMatches(report) {
  const text = byId("shard-query").value.trim(), sought = text.toLowerCase();
  const found = everyShard(report).filter(({ shard }) => text && shard.toLowerCase().includes(sought)).sort((a, b) => (b.shard === text) - (a.shard === text));
  const reveal = () => byId("focus-title").scrollIntoView({ block: "nearest" });
  show("matches",
    found.slice(0, shownMatches).map(({ node, shard }) =>
      el("a", { href: `#${node.name}/${encodeURIComponent(shard)}`, onclick: reveal }, shard, el("span", { class: "faint" }, ` on ${node.name}`))),
    found.length > shownMatches && el("span", { class: "faint" }, `and ${number(found.length - shownMatches)} more`),
    text !== "" && !found.length && el("span", { class: "warn" }, `No shard's name has "${text}"${report.nodes.length && !report.nodes.some(isUnlisted) ? "" : ", of those that are known"}.`));
  return new Set(found.map(({ shard }) => shard));
}

// The matches follow the text even while the console does not answer. Otherwise Enter would take a match of an earlier text.
byId("shard-query").oninput = () => drawn && drawMap(drawn);

byId("find-shard").onsubmit = (event) => {
  event.preventDefault();
  byId("matches").querySelector("a")?.click();
};

export function drawMap(state) {
  drawn = state;
  const { report, rates_are_old } = state, rates = state.rates ?? {};
  layOut(report.nodes);
  const all = Object.values(rates).flat(), busiest = all.reduce((a, b) => Math.max(a, b), 0), picked = choice(report);
  const matches = drawMatches(report);
  for (const node of report.nodes) {
    const { button, lag, cells } = tiles.get(node.name);
    const holdup = holdupOf(report, node);
    button.classList.toggle("late", Boolean(holdup));
    button.classList.toggle("chosen", node === picked.node);
    lag.textContent = lagOf(report, node);
    node.shards.forEach((shard, i) => {
      const rate = rates[node.name]?.[i] ?? 0;
      cells[i].className = !holdup ? "" : holdup.pinpointed && holdup.shards.includes(shard) ? "culprit" : "slow";
      cells[i].classList.toggle("unsought", matches.size > 0 && !matches.has(shard));
      cells[i].classList.toggle("found", (node === picked.node && shard === picked.shard) || (matches.size <= shownMatches && matches.has(shard)));
      cells[i].style.setProperty("--heat", `${Math.round(100 * Math.sqrt(rate / Math.max(busiest, 1)))}%`);
      cells[i].title = rates[node.name] && !rates_are_old ? `${shard}: ${number(rate)} changes/s` : shard;
    });
  }
  const shards = report.nodes.reduce((n, node) => n + node.shards.length, 0);
  const unlisted = report.nodes.some(isUnlisted);
  show("shard-count", !report.epoch ? unknown() : `${unlisted ? "at least " : ""}${number(shards)} on ${counted(report.nodes.length, "node")}`,
    all.length > 0 && `, applying ${number(all.reduce((a, b) => a + b, 0))} changes/s${rates_are_old ? " when last seen moving" : ""}`);
  show("ramp-range", busiest ? `up to ${number(busiest)} changes/s` : "changes/s");
}

function explain(holdup, who) {
  const stages = ["mark", "ship", "link", holdup.stage === "copy" ? "copy" : "apply", "publish"];
  return [
    el("p", { class: "who bad" }, holdup.pinpointed ? who : who[0].toUpperCase() + who.slice(1)),
    el("ol", { class: "path", "aria-label": `held at ${holdup.stage}` }, stages.map((stage) => el("li", { class: stage === holdup.stage ? "held" : "" }, stage))),
    el("p", {}, holdup.node && `${holdup.server}: `, `${holdup.cause}. [${holdup.code}]`),
    el("p", { class: "hint" }, holdup.hint),
  ];
}

function describe(report, node, shard, rate) {
  const lease = node.writable === null ? (node.renewing ? "renewed in etcd" : unknown()) : node.writable ? `${span(node.lease_ms)} left` : el("b", { class: "bad" }, "fenced");
  return facts([
    shard && ["Shard", el("b", {}, shard), rate !== undefined && `, ${number(rate)} changes/s`],
    ["Leaders", `${node.primary} → ${node.standby}`],
    ["Lease", lease],
    ["Standby", node.copy ? `copying ${node.copy.stage}, ${number(node.copy.done)} of ${number(node.copy.total)}` : isSilent(node) ? unknown() : node.activity],
    ["Lag", lagOf(report, node)],
    ["WAL held", node.writable === null ? unknown() : size(node.retained_wal_bytes)],
    ["Spool", isSilent(node) ? unknown() : size(node.spool_bytes)],
  ]);
}

// That nothing is named as holding a node back is good news only if sync points are fresh.
function unhindered(report, late_ms, node, picked) {
  if (!report.point || report.age_ms > late_ms || report.phase !== "open") {
    return [el("p", { class: "who warn" }, picked && report.holding_back.length ? "Waiting for other nodes" : "No fresh sync point"), el("p", {}, `${report.summary}.`)];
  }
  if (node && isSilent(node)) {
    return [el("p", { class: "who warn" }, "Not known"), el("p", {}, `The newest sync point is fresh, but the standby of ${node.name} has not said what it is doing.`)];
  }
  return [
    el("p", { class: "who good" }, picked ? "Keeping up" : "Nothing"),
    node && el("p", { class: "faint" }, picked ? counted(node.shards.length, "shard") : `The slowest node just now is ${node.name}.`),
  ];
}

export function drawFocus({ report, culprits, late_ms, rates, rates_are_old }) {
  const { node: picked, shard } = choice(report);
  const rate = shard && !rates_are_old ? rates?.[picked.name]?.[picked.shards.indexOf(shard)] : undefined;
  const holdup = picked ? holdupOf(report, picked) : report.holding_back[0];
  const slowest = report.nodes.reduce((a, b) => (b.lag_ms > a.lag_ms ? b : a), report.nodes[0]);
  const node = picked ?? (holdup ? report.nodes.find((n) => n.name === holdup.node) : slowest);
  const others = report.holding_back.filter((h) => h !== holdup && h.node);
  show("focus-title", picked ? `Node ${picked.name}` : "Holding back", picked && el("a", { class: "aside", href: "#" }, "back"));
  show("focus",
    holdup ? explain(holdup, culprits[report.holding_back.indexOf(holdup)]) : unhindered(report, late_ms, node, picked),
    node && describe(report, node, shard, rate),
    others.length > 0 && el("p", { class: "warning" }, "Also late: ", others.flatMap((h) => [el("a", { href: `#${h.node}` }, h.node), " "])),
    report.warnings.slice(0, 4).map((w) => el("div", { class: "warning" },
      el("p", {}, el("b", { class: "warn" }, "Warning: "), `${w.fact}: ${w.subjects.slice(0, 4).join(", ")}${w.subjects.length > 4 ? ` and ${w.subjects.length - 4} more` : ""}`),
      el("p", { class: "hint" }, w.hint))),
    report.warnings.length > 4 && el("p", { class: "warning" }, `"tidemark status" lists ${counted(report.warnings.length - 4, "more warning")}.`));
}
