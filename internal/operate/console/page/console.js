// Asks the console for its state once a second, and draws it.
import { drawChart } from "./chart.js";
import { byId, el, facts, number, show, span, utc } from "./dom.js";
import { drawHandoffs, drawPoints } from "./records.js";
import { drawFocus, drawMap } from "./shards.js";

const mild = ["degraded", "lagging", "copying", "handing over", "not initialised"];
const tone = (verdict) => (verdict === "healthy" ? "good" : mild.includes(verdict) ? "warn" : "bad");

function drawVerdict(verdict, summary) {
  show("verdict", verdict);
  show("summary", summary);
  byId("verdict").style.setProperty("--tone", `var(--${tone(verdict)})`);
  document.title = `${verdict} · Tidemark`;
}

function drawRoles({ report, lease_ms, late_ms }) {
  if (!report.epoch) return show("roles", el("p", { class: "faint" }, "No role record is known."));
  const writable = report.nodes.filter((node) => node.writable ?? node.renewing);
  const shortest = Math.min(lease_ms, ...writable.map((node) => node.lease_ms));
  const outOf = (n, all, rest) => el("span", { class: n < all ? "bad" : "" }, `${n} of ${all} ${rest}`);
  const cluster = (name, side) => el("div", { class: `cluster ${side}` }, el("b", {}, name), el("span", {}, side));
  show("roles",
    el("div", { class: "sides" },
      cluster(report.primary, "primary"),
      el("div", { class: `arrow ${report.age_ms > late_ms ? "bad" : ""}` }, report.point ? span(report.age_ms) : "–"),
      cluster(report.standby, "standby")),
    facts([
      ["Epoch", el("b", {}, String(report.epoch)), `, ${report.phase}`, report.hearsay && el("span", { class: "warn" }, ", as last heard")],
      ["Lease", ...(report.nodes.some((node) => node.writable === null && node.renewing) ? ["renewed in etcd"] : writable.length ? [el("span", { class: "gauge" }, el("i", { style: { width: `${(100 * shortest) / lease_ms}%` } })), `${span(shortest)} of ${span(lease_ms)}, at least`] : ["none is held"])],
      ["Writable", outOf(writable.length, report.nodes.length, "nodes")],
      ["etcd", outOf(report.etcd_answering, report.etcd_members, "members")],
      ["Sync point", report.point ? number(report.point) : "none yet", report.coordinator && `, by ${report.coordinator}`],
      ["Secured", report.point ? el("span", { class: report.secured_age_ms > late_ms ? "bad" : "" }, `up to ${span(report.secured_age_ms)} ago`) : "nothing yet",
        report.catch_up_ms >= 1000 && `, about ${span(report.catch_up_ms)} to apply`],
    ]));
}

let state;

function draw() {
  if (!state?.report) return;
  show("deployment", state.report.deployment);
  show("clock", `${utc(state.report.at)} UTC`);
  drawVerdict(state.report.verdict, state.report.summary);
  for (const part of [drawRoles, drawChart, drawMap, drawFocus, drawPoints, drawHandoffs]) part(state);
}

async function poll() {
  setTimeout(poll, 1000);
  try {
    state = await (await fetch("state.json", { signal: AbortSignal.timeout(5000) })).json();
  } catch {
    // Old figures must not pass for present ones.
    document.body.classList.add("stale");
    return drawVerdict("no answer", "the console's process does not answer, so what is shown is old");
  }
  document.body.classList.remove("stale");
  draw();
}

addEventListener("hashchange", draw);
addEventListener("resize", draw);
poll();
