// Asks the console for its state once a second, and draws it.
import { drawChart } from "./chart.js";
import { byId, el, facts, number, show, span, unknown, utc } from "./dom.js";
import { drawHandoffs, drawPoints } from "./records.js";
import { drawFocus, drawMap } from "./shards.js";

const mild = ["degraded", "lagging", "copying", "paused", "handing over", "not initialised"];
const tone = (verdict) => (verdict === "healthy" ? "good" : mild.includes(verdict) ? "warn" : "bad");

function drawVerdict(verdict, summary) {
  show("verdict", verdict);
  show("summary", summary);
  byId("verdict").style.setProperty("--tone", `var(--${tone(verdict)})`);
  document.title = `${verdict} · Tidemark`;
}

// A server that does not answer may still take writes. etcd may show that its lease is being renewed, or that it is not.
const takesWrites = (node) => node.writable ?? node.renewing ?? null;

function leases(nodes, length) {
  const held = nodes.filter((node) => node.writable).map((node) => node.lease_ms), shortest = Math.min(length, ...held);
  if (nodes.some((node) => takesWrites(node) === null)) return [unknown()];
  if (nodes.some((node) => node.writable === null && node.renewing)) return ["renewed in etcd"];
  if (!held.length) return [nodes.some((node) => node.writable === null) ? "none is renewed" : "none is held"];
  return [el("span", { class: "gauge" }, el("i", { style: { width: `${(100 * shortest) / length}%` } })), `${span(shortest)} of ${span(length)}, at least`];
}

// The cost holds only if every node of the standby can catch up. One that is away and is not replaced holds a failover at the newest sync point.
function loss({ point, failover_cost_ms, primary_state, refills, away: lacking, age_ms, secured_age_ms }, leaseMs) {
  if (!point || failover_cost_ms === null) return [unknown()];
  const later = primary_state === "lost" ? `, and of up to ${span(leaseMs)} after the last renewal` : "";
  if (lacking) return [el("span", { class: "bad" }, `the commits of up to ${span(failover_cost_ms)}${later}, unless ${lacking.join(", ")} returns`)];
  const away = refills?.map((refill) => refill.node).join(", ");
  return [`the commits of up to ${span(failover_cost_ms)}${later}`,
    away && el("span", { class: "bad" }, `. That needs ${away} to return, or an empty server in its place. Otherwise it is those of ${span(failover_cost_ms + age_ms - secured_age_ms)}`)];
}

const objection = ({ reason, flag }) => (flag ? `${reason} (${flag})` : reason);

// The report says whether a failover would be ready if the primary were lost. In a stall that must not read as advice to leave a living one.
function readiness({ failover_ready, objections, primary, primary_state, age_ms }, lateMs) {
  if (!failover_ready) return el("span", { class: "warn" }, `not ready: ${(objections ?? []).map(objection).join(" ")}`);
  if (primary_state === "alive" && age_ms > lateMs) return el("span", { class: "warn" }, `ready only if ${primary} is lost, and it is alive`);
  return el("span", { class: "good" }, "ready");
}

function failover(report, leaseMs, lateMs) {
  const { enabled, withheld } = report.automatic_failover;
  return [
    ["Would lose", ...loss(report, leaseMs)],
    ["Failover", readiness(report, lateMs)],
    ["Automatic", withheld ? el("span", { class: "bad" }, `withheld: ${withheld.map((o) => o.reason).join(" ")}`) : enabled ? "on" : "off"],
  ];
}

function drawRoles({ report, lease_ms, late_ms }) {
  if (!report.epoch) return show("roles", el("p", { class: "faint" }, "No role record is known."));
  const counts = (answer) => report.nodes.filter((node) => takesWrites(node) === answer).length;
  const outOf = (n, all, rest) => el("span", { class: n < all ? "bad" : "" }, `${n} of ${all} ${rest}`);
  const cluster = (name, side) => el("div", { class: `cluster ${side}` }, el("b", {}, name), el("span", {}, side));
  show("roles",
    el("div", { class: "sides" },
      cluster(report.primary, "primary"),
      el("div", { class: `arrow ${report.age_ms > late_ms ? "bad" : ""}` }, report.point ? span(report.age_ms) : "–"),
      cluster(report.standby, "standby")),
    facts([
      ["Epoch", el("b", {}, String(report.epoch)), `, ${report.phase}`, report.hearsay && el("span", { class: "warn" }, ", as last heard")],
      ["Lease", ...leases(report.nodes, lease_ms)],
      ["Writable", counts(null) === report.nodes.length ? unknown() : outOf(counts(true), report.nodes.length, "nodes"),
        counts(null) > 0 && counts(null) < report.nodes.length && el("span", { class: "warn" }, `, and ${counts(null)} not known`)],
      ["etcd", outOf(report.etcd_answering, report.etcd_members, "members answer")],
      ["Sync point", report.point ? number(report.point) : report.hearsay ? unknown() : "none yet", report.coordinator && `, by ${report.coordinator}`],
      ["Secured", report.point ? el("span", { class: report.secured_age_ms > late_ms ? "bad" : "" }, `up to ${span(report.secured_age_ms)} ago`) : report.hearsay ? unknown() : "nothing yet",
        report.catch_up_ms >= 1000 && `, about ${span(report.catch_up_ms)} to ${report.refills ? "fill an empty server" : "apply"}`],
      ...failover(report, lease_ms, late_ms),
    ]));
}

// One look at a fleet that does not answer takes several seconds.
const oldAfterMs = 30_000;

let state;

// Old figures must not pass for present ones.
function drawStale(why, verdict = "no answer") {
  state = undefined;
  document.body.classList.add("stale");
  drawVerdict(verdict, `${why}, so what is shown is old`);
}

function draw() {
  if (!state?.report) return;
  if (state.stale_ms > oldAfterMs) return drawStale(`the console has not finished a look at the fleet for ${span(state.stale_ms)}`);
  if (state.overtaken) return drawStale("sync points have stopped since the last look at the fleet, and the next has not ended", "stalled");
  show("deployment", state.report.deployment);
  show("clock", `${utc(state.report.at)} UTC`);
  for (const part of [drawRoles, drawChart, drawMap, drawFocus, drawPoints, drawHandoffs]) part(state);
  drawVerdict(state.report.verdict, state.report.summary);
  document.body.classList.remove("stale");
}

async function poll() {
  try {
    const reply = await fetch("state.json", { signal: AbortSignal.timeout(5000) });
    // A proxy in front of the console may answer in its place, as when a login has expired.
    state = reply.ok ? await reply.json() : undefined;
    if (state?.report) draw();
    else if (byId("clock").hasChildNodes() || state?.report !== null) drawStale(reply.ok ? "the console has no report" : `the console's address answers with status ${reply.status}`);
  } catch {
    drawStale("the console's process does not answer");
  }
  setTimeout(poll, 1000);
}

addEventListener("hashchange", draw);
addEventListener("resize", draw);
poll();
