// What a failover would do, in the words of "tidemark status --all".
import { counted, el, span, unknown } from "./dom.js";

const toned = (tone, text) => el("span", { class: tone }, text);

function readiness({ failover_ready, objections }) {
  const flags = [...new Set((objections ?? []).map((o) => o.flag).filter(Boolean))];
  return failover_ready ? toned("good", "ready") : toned("warn", flags.length ? `needs ${flags.join(" ")}` : "not known to be ready");
}

// "On" must mean that nobody has to act when the region is lost.
function automatic({ paused, failover_ready, automatic_failover: a }) {
  if (a.withheld) return toned("bad", "has not begun");
  if (!a.enabled) return "off";
  if (a.forbidden) return toned("bad", "would be refused: it is off in the configuration of etcd");
  if (paused) return toned("warn", "does not begin while the standby is paused");
  if (!failover_ready) return toned("warn", "begins only once a failover is ready");
  return `begins after ${span(a.after_ms)} without a renewal, if it loses at most ${span(a.max_loss_ms)}`;
}

export function failoverFacts(report) {
  const later = report.primary_state === "lost" ? ", and any after the last renewal" : "";
  const alone = Object.entries(report.secured_alone ?? {});
  const refill = report.refills?.reduce((a, b) => (b.ms > a.ms ? b : a));
  return [
    alone.length > 0 && ["One copy", toned("warn", `only one machine has what is secured for ${counted(alone.length, "node")} (${alone[0].join(": ")})`)],
    refill && ["Refill", toned("warn", `if node ${refill.node} stays away, a failover needs an empty server for it, and about ${span(Math.max(refill.ms, 1000))} to fill that`)],
    ["Would lose", report.point && report.failover_cost_ms !== null ? `the commits of up to ${span(report.failover_cost_ms)}${later}` : unknown()],
    ["Failover", readiness(report)],
    ["Automatic", automatic(report)],
  ];
}

// What stands in the way of any failover also withholds the automatic one, and is told once.
export function objections(report) {
  const any = report.objections ?? [];
  const further = (report.automatic_failover.withheld ?? []).filter((w) => !any.some((o) => o.reason === w.reason));
  return [...any, ...further].map((o) => el("div", { class: "warning" }, el("p", {}, `${o.reason} [${o.code}]`), el("p", { class: "hint" }, o.hint)));
}
