// What etcd has on record: the ledger and the handoffs.
import { el, facts, number, show, span, unknown, utc } from "./dom.js";

const mono = (text) => el("span", { class: "mono" }, text);

const noEtcd = "Not known, since etcd does not answer.", oldRecords = "etcd does not answer, so there may be newer ones.";

// The proof stays on the page while the ledger moves on.
function prove(p) {
  show("proof", facts([
    ["Sync point", el("b", {}, number(p.number)), `, epoch ${p.epoch}, over ${p.nodes} nodes, `,
      p.back_to ? `with the rows of sync point ${number(p.back_to)}: a failover undid the commits after that` : `with the commits up to ${utc(Number(p.u) / 1000, 0, 23)} UTC`],
    ["Checksum", mono(p.checksum)],
    ["Hash", mono(p.hash)],
    ["Previous", mono(p.previous)],
    ["Read it", mono(`SELECT * FROM tidemark.at(NULL::some_table, ${p.d})`)],
    ["Check it", mono(`tidemark verify --point ${p.number} --deep`)],
  ]));
}

export function drawPoints({ points, report }) {
  const silent = !report.epoch || report.nodes.some((node) => node.activity === "unknown");
  const through = (what, point) => [what, el("b", {}, point ? number(point) : silent ? unknown() : "none yet")];
  show("proofs", through("stored rows scanned at", report.verified_point), through("archived to", report.archived_point));
  if (!points?.length) return show("points", el("p", { class: "faint" }, points && !report.hearsay ? "None has been published yet." : noEtcd));
  show("points", report.hearsay && el("p", { class: "warn" }, oldRecords), el("table", {},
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
  if (!handoffs?.length) return show("handoffs", el("p", { class: "faint" }, handoffs && !report.hearsay ? "There has been none." : noEtcd));
  show("handoffs", report.hearsay && el("p", { class: "warn" }, oldRecords), handoffs.toReversed().map((h) => drawHandoff(h, report.at)));
}
