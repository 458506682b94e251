// What etcd has on record: the ledger and the handoffs.
import { el, facts, number, show, span, utc } from "./dom.js";

const mono = (text) => el("span", { class: "mono" }, text);

// The proof stays on the page while the ledger moves on.
function prove(p) {
  show("proof", facts([
    ["Sync point", el("b", {}, number(p.number)), `, epoch ${p.epoch}, over ${p.nodes} nodes, with the commits up to ${utc(Number(p.u) / 1000, 0, 23)} UTC`],
    ["Checksum", mono(p.checksum)],
    ["Hash", mono(p.hash)],
    ["Previous", mono(p.previous)],
    ["Read it", mono(`SELECT * FROM tidemark.at(NULL::some_table, ${p.d})`)],
    ["Check it", mono(`tidemark verify --point ${p.number} --deep`)],
  ]));
}

export function drawPoints({ points, report }) {
  const through = (what, point) => [what, el("b", {}, point ? number(point) : "none yet")];
  show("proofs", through("stored rows scanned at", report.verified_point), through("archived to", report.archived_point));
  if (!points?.length) return show("points", el("p", { class: "faint" }, "None has been published yet."));
  show("points", el("table", {},
    el("tr", {}, ["Point", "Epoch", "Published (UTC)", "U", "D", "Checksum", "Hash", "Chain"].map((name) => el("th", {}, name))),
    points.map((p) => el("tr", {},
      el("td", {}, el("button", { onclick: () => prove(p), title: "Show the proof" }, number(p.number))),
      [String(p.epoch), utc(p.time, 11, 23), mono(p.u), mono(p.d), mono(p.checksum.slice(0, 12)), mono(p.hash.slice(0, 12))].map((cell) => el("td", {}, cell)),
      el("td", { class: p.chained ? "good" : "bad" }, p.chained ? "✓ linked" : "✗ broken")))));
}

function drawHandoff(h, now) {
  const last = h.timeline.at(-1), over = last.step === "done" || last.step === "aborted";
  const times = [...h.timeline.map((entry) => new Date(entry.at)), new Date(now)];
  const whole = times.at(over ? -2 : -1) - times[0];
  const steps = h.timeline.slice(0, over ? -1 : undefined).map((entry, i) => {
    const took = Math.max(0, times[i + 1] - times[i]);
    return el("span", { class: entry.step === "announced" ? "" : "stopped", title: `${entry.step}: ${span(took)}`, style: { flexGrow: took + 1 } }, took > whole / 5 && entry.step);
  });
  const took = span(whole);
  return el("div", { class: "handoff" },
    el("p", {}, el("b", {}, `${h.kind[0].toUpperCase()}${h.kind.slice(1)} ${h.from} → ${h.to}`),
      el("span", { class: last.step === "done" ? "good" : "warn" }, over ? `${last.step} in ${took}` : `${last.step}, ${took} so far`)),
    el("div", { class: "steps" }, steps),
    el("div", { class: "faint" }, `${utc(times[0], 0, 16)} UTC, by ${h.timeline[0].by}. `,
      h.reason ? `${h.reason}.` : h.point && `Epoch ${h.epoch + 1} began at sync point ${number(h.point.number)}.`));
}

export function drawHandoffs({ handoffs, report }) {
  show("handoffs", handoffs?.length ? handoffs.toReversed().map((h) => drawHandoff(h, report.at)) : el("p", { class: "faint" }, "There has been none."));
}
