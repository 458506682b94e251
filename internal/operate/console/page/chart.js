// The chart of age. Its scale is logarithmic, so that a stall of a minute does not flatten a normal 100 ms.
import { byId, el, show, span, svg } from "./dom.js";

const lines = [10, 100, 1000, 10_000, 60_000, 600_000, 3_600_000, 86_400_000];

export function drawChart({ ages, late_ms }) {
  const values = ages.ms ?? [], sorted = values.filter((ms) => ms !== null).sort((a, b) => a - b);
  const { width, height } = byId("chart").getBoundingClientRect();
  const left = 48, right = width - 4, top = 8, bottom = height - 20;
  const highest = Math.max(late_ms * 2, ...sorted);
  const ceiling = lines.find((line) => line >= highest) ?? highest;
  const minutes = Math.max(1, Math.ceil((values.length * ages.step_ms) / 60_000));
  const x = (ago) => right - (ago / (minutes * 60_000)) * (right - left);
  const y = (ms) => bottom - (Math.log(Math.max(ms, lines[0]) / lines[0]) / Math.log(ceiling / lines[0])) * (bottom - top);
  const rule = (ms, kind) => svg("line", { class: kind, x1: left, x2: right, y1: y(ms), y2: y(ms) });

  const parts = lines.filter((line) => line <= ceiling).flatMap((line) => [
    rule(line, "grid"), svg("text", { x: left - 6, y: y(line) + 4, "text-anchor": "end" }, span(line)),
  ]);
  for (let ago = 0; ago < minutes * 60_000; ago += minutes > 2 ? 60_000 : 15_000) {
    parts.push(svg("text", { x: x(ago), y: height - 4, "text-anchor": ago ? "middle" : "end" }, ago ? `${ago / 1000} s ago` : "now"));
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
}
