// What etcd has on record: the ledger and the handoffs.
import { byId, el, facts, number, show, span, unknown, utc } from "./dom.js";

const mono = (text) => el("span", { class: "mono" }, text);

const noEtcd = "Not known, since etcd does not answer.", oldRecords = "etcd does not answer, so there may be newer ones.";

let search; // the one under way, whose answer must not replace that of a later request

// The proof stays on the page while the ledger moves on.
function prove(p) {
  search?.abort();
  show("proof", facts([
    p.asked && ["Asked for", `the last sync point so far with no commit after ${p.asked}`],
    ["Sync point", el("b", {}, number(p.number)), `, epoch ${p.epoch}, over ${p.nodes} nodes, `,
      p.back_to ? `with the rows of sync point ${number(p.back_to)}: a failover undid the commits after that` : `with the commits up to ${utc(Number(p.u) / 1000, 0, 23)} UTC`],
    ["Published", `${utc(p.time, 0, 23)} UTC`],
    ["Checksum", mono(p.checksum)],
    ["Hash", mono(p.hash)],
    ["Previous", mono(p.previous)],
    ["Read it", mono(`SELECT * FROM tidemark.at(NULL::some_table, ${p.d})`)],
    ["Check it", mono(`tidemark verify --point ${p.number} --deep`)],
  ]));
}

byId("find-point").onsubmit = async (event) => {
  event.preventDefault();
  search?.abort();
  const { signal } = (search = new AbortController());
  show("proof", el("p", { class: "faint" }, "Looking…"));
  try {
    const reply = await fetch(`point.json?${new URLSearchParams({ q: byId("point-query").value })}`, { signal });
    const answer = await reply.json();
    if (reply.ok) prove(answer);
    else show("proof", el("p", { class: "warn" }, `${answer.error ?? `status ${reply.status}`}.`), answer.hint && el("p", { class: "hint" }, answer.hint));
  } catch {
    if (!signal.aborted) show("proof", el("p", { class: "warn" }, "The console's process does not answer."));
  }
};

export function drawPoints({ points, report }) {
  const silent = !report.epoch || report.nodes.some((node) => node.activity === "unknown");
  const through = (what, point) => [what, el("b", {}, point ? number(point) : silent ? unknown() : "none yet")];
  show("proofs", through("stored rows scanned at", report.verified_point), through("archived to", report.archived_point));
  // Rows that moved on while somebody aims at one would open another sync point's proof.
  if (!report.hearsay && byId("points").querySelector("table:hover, :focus-visible")) return;
  if (!points?.length) return show("points", el("p", { class: "faint" }, points && !report.hearsay ? "None has been published yet." : noEtcd));
  show("points", report.hearsay && el("p", { class: "warn" }, oldRecords), el("table", {},
    el("tr", {}, ["Point", "Epoch", "Published (UTC)", "U", "D", "Checksum", "Hash", "Chain"].map((name) => el("th", {}, name))),
    points.map((p) => el("tr", {},
      el("td", {}, el("button", { onclick: () => prove(p), title: "Show the proof" }, number(p.number))),
      [String(p.epoch), utc(p.time, 11, 23), mono(p.u), mono(p.d), mono(p.checksum.slice(0, 12)), mono(p.hash.slice(0, 12))].map((cell) => el("td", {}, cell)),
      el("td", { class: p.chained ? "good" : "bad" }, p.chained ? "✓ linked" : "✗ broken")))));
}

const meanings = {
  announced: "writes still go on",
  sealing: "the last writes finish",
  catching_up: "the standby applies what it has",
  closed: "the old epoch has ended",
  swapped: "the new primary opens",
  aborting: "the old primary opens again",
};

function drawHandoff(h, now) {
  const last = h.timeline.at(-1), over = last.step === "done" || last.step === "aborted";
  // A further entry for the same step is a note on it.
  const begun = h.timeline.filter((entry, i) => entry.step !== h.timeline[i - 1]?.step);
  const times = [...begun.map((entry) => new Date(entry.at)), new Date(now)];
  const whole = Math.max(0, times.at(over ? -2 : -1) - times[0]);
  const steps = begun.slice(0, over ? -1 : undefined).map(({ step }, i) => (
    { step, took: Math.max(0, times[i + 1] - times[i]), kind: step === "announced" ? "" : "stopped" }));
  const took = span(whole);
  return el("div", { class: "handoff" },
    el("p", {}, el("b", {}, `${h.kind[0].toUpperCase()}${h.kind.slice(1)} ${h.from} → ${h.to}`),
      el("span", { class: last.step === "done" ? "good" : "warn" }, over ? `${last.step} in ${took}` : `${last.step}, ${took} so far`)),
    el("div", { class: "steps" }, steps.map(({ step, took, kind }) => el("span", { class: kind, title: `${step}: ${span(took)}`, style: { flexGrow: took + 1 } }))),
    el("ol", { class: "labels" }, steps.map(({ step, took, kind }) =>
      el("li", {}, el("i", { class: kind }), el("b", {}, step), el("span", { class: "faint" }, meanings[step]), span(took)))),
    el("div", { class: "faint" }, `${utc(times[0], 0, 16)} UTC, ${h.automatic ? "automatically, " : ""}by ${h.timeline[0].by}. `,
      h.reason ? `${h.reason}.` : h.point && `Epoch ${h.epoch + 1} began at sync point ${number(h.point.number)}.`));
}

export function drawHandoffs({ handoffs, report }) {
  if (!handoffs?.length) return show("handoffs", el("p", { class: "faint" }, handoffs && !report.hearsay ? "There has been none." : noEtcd));
  show("handoffs", report.hearsay && el("p", { class: "warn" }, oldRecords), handoffs.toReversed().map((h) => drawHandoff(h, report.at)));
}
