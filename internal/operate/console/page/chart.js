// The chart of age. Its scale is logarithmic, so that a stall of a minute does not flatten a normal 100 ms.
import { byId, counted, el, show, span, svg, utc } from "./dom.js";

const lines = [10, 100, 1000, 10_000, 60_000, 600_000, 3_600_000, 86_400_000];

const day = 86_400_000, listedStalls = 3;

let showsDay = false, drawn;

for (const [id, whole] of [["show-minutes", false], ["show-day", true]]) {
  byId(id).onclick = () => {
    showsDay = whole;
    for (const button of document.querySelectorAll(".spans button")) button.setAttribute("aria-pressed", button.id === id);
    if (drawn) drawChart(drawn);
  };
}

const headline = (s) => `${utc(s.began, 11, 19)} UTC, ${s.ongoing ? "over " : ""}${span(s.seconds * 1000)}${s.node ? `, node ${s.node}` : ""}`;

// The minutes come with the newest stalls, and the day with the longest.
function listStalls(stalls) {
  const listed = (showsDay ? stalls.toSorted((a, b) => b.seconds - a.seconds) : stalls.toReversed()).slice(0, listedStalls);
  show("stalls",
    listed.map((s) => el("p", {}, el("b", {}, headline(s)), `: ${s.cause}. `, s.table && `Table ${s.table}. `, s.statement && el("code", {}, s.statement))),
    stalls.length > listedStalls && el("p", { class: "faint" }, `"tidemark stalls" lists all ${counted(stalls.length, "stall")} of the last day.`));
}

export function drawChart(state) {
  drawn = state;
  const { ages, late_ms, report } = state, stalls = state.stalls ?? [];
  const values = showsDay ? [] : ages.ms ?? [], sorted = values.filter((ms) => ms !== null).sort((a, b) => a - b);
  const { width, height } = byId("chart").getBoundingClientRect();
  const left = 48, right = width - 4, top = 8, bottom = height - 20;
  const highest = Math.max(late_ms * 2, ...sorted, ...(showsDay ? stalls.map((s) => s.age_max_ms) : []));
  const ceiling = lines.find((line) => line >= highest) ?? highest;
  const minutes = showsDay ? day / 60_000 : Math.max(1, Math.ceil((values.length * ages.step_ms) / 60_000));
  const x = (ago) => right - (ago / (minutes * 60_000)) * (right - left);
  const y = (ms) => bottom - (Math.log(Math.max(ms, lines[0]) / lines[0]) / Math.log(ceiling / lines[0])) * (bottom - top);
  const rule = (ms, kind) => svg("line", { class: kind, x1: left, x2: right, y1: y(ms), y2: y(ms) });

  const parts = lines.filter((line) => line <= ceiling).flatMap((line) => [
    rule(line, "grid"), svg("text", { x: left - 6, y: y(line) + 4, "text-anchor": "end" }, span(line)),
  ]);
  const labelWidth = 80, steps = showsDay ? [day / 12, day / 4, day / 2] : [15_000, 30_000, 60_000, 120_000, 300_000];
  const every = steps.find((ms) => right - x(ms) >= labelWidth) ?? steps.at(-1);
  for (let ago = 0; ago < minutes * 60_000 + showsDay; ago += every) {
    parts.push(svg("text", { x: x(ago), y: height - 4, "text-anchor": ago ? "middle" : "end" }, !ago ? "now" : showsDay ? `${ago / 3_600_000} h ago` : `${ago / 1000} s ago`));
  }
  for (const s of stalls) {
    const ago = new Date(report.at) - new Date(s.began), from = Math.max(left, x(ago)), to = Math.min(right, x(ago - s.seconds * 1000));
    const peak = y(Math.min(s.age_max_ms, ceiling)), wide = Math.max(to - from, 2);
    if (to >= left) parts.push(svg("rect", { class: "stall", x: to - wide, y: peak, width: wide, height: bottom - peak }, svg("title", {}, `${headline(s)}: ${s.cause}`)));
  }
  parts.push(rule(late_ms, "late"), svg("text", { class: "late", x: left + 4, y: y(late_ms) - 5 }, "late"));
  // Each stretch in which the age was known is a line of its own.
  const stretches = [[]];
  values.forEach((ms, i) => (ms === null ? stretches.push([]) : stretches.at(-1).push([x((values.length - 1 - i) * ages.step_ms).toFixed(1), y(ms).toFixed(1)])));
  for (const stretch of stretches.filter((points) => points.length > 1)) {
    const tide = stretch.join(" ");
    parts.push(
      svg("polygon", { class: "water", points: `${stretch[0][0]},${bottom} ${tide} ${stretch.at(-1)[0]},${bottom}` }),
      svg("polyline", { class: "tide", points: tide }));
  }
  show("age-figures", sorted.length > 1 && ["typical peak", el("b", {}, span(sorted[sorted.length >> 1])), "highest", el("b", {}, span(sorted.at(-1)))]);
  show("chart", parts);
  listStalls(stalls);
}
