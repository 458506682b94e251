"""Makes the table of where the time goes. table.py FOLDER FROM TO, with Unix seconds; FOLDER has a folder for each machine, with "role" and "trace"."""
import bisect
import collections
import glob
import json
import os
import statistics
import sys

GRID = 20_000
folder, begin, end = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
Events = dict[str, list[tuple[int, float]]]


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)] if values else float("nan")


def read(machine: str) -> tuple[Events, list[dict]]:
    """Events as (U, time on the reference's clock), and the samples of the window."""
    samples = [json.loads(line) for path in glob.glob(machine + "/trace/samples-*") for line in open(path) if line.endswith("\n")]
    sound = [s for s in samples if s["clock"][0] < 9]
    times = [s["t"] for s in sound]
    ahead = [min(s["clock"] for s in sound[max(0, i - 4):i + 5])[1] for i in range(len(sound))]
    events: Events = collections.defaultdict(list)
    for path in glob.glob(machine + "/trace/[gm]*"):
        for fields in map(str.split, open(path)):
            if len(fields) == 3 and begin - 5 < (t := int(fields[0]) / 1e6) < end + 60:
                events[fields[1]].append((int(fields[2]), t + ahead[min(bisect.bisect(times, t), len(times) - 1)]))
    return {kind: sorted(found) for kind, found in events.items()}, [s for s in samples if begin <= s["t"] <= end]


def passed(events: Events, kind: str, line: int) -> float | None:
    """Milliseconds from a grid line until an event first covered it."""
    found = events.get(kind, [])
    i = bisect.bisect_left(found, (line, 0.0))
    return found[i][1] * 1e3 - line / 1e3 if i < len(found) else None


machines = {os.path.basename(m): (open(m + "/role").read().strip(), *read(m)) for m in sorted(glob.glob(folder + "/*")) if os.path.exists(m + "/role")}
lines = range(int(begin * 1e6) // GRID * GRID, int(end * 1e6), GRID * (1 + int(end - begin) // 100))
coordinator = max((events for _, events, _ in machines.values()), key=lambda events: len(events.get("published", [])))
total = {line: passed(coordinator, "published", line) or 0 for line in lines}
slowest = set(sorted(lines, key=total.__getitem__)[-len(lines) // 100:])
print(f"{len(lines)} lines, {sum(begin <= t <= end for _, t in coordinator['published'])} sync points, {sum(begin <= t <= end for _, t in coordinator.get('resent', []))} resends")
print("ms after the line: half, 90%, last | the same for the slowest 1% of lines (medians) | who was last, in all and in those")
for kind in "flown resolved flushed hashed sent arrived aimed begin digest committed told proposed noted recorded published".split():
    rows: dict[int, tuple[float, float, float, str]] = {}
    for line in lines:
        done = sorted((at, name) for name, (_, events, _) in machines.items() if (at := passed(events, kind, line)) is not None)
        if done:
            rows[line] = (done[len(done) // 2][0], done[len(done) * 9 // 10][0], *done[-1])
    parts = []
    for chosen in (list(rows.values()), [row for line, row in rows.items() if line in slowest]):
        lasts = collections.Counter(row[3] for row in chosen).most_common(4)
        parts.append(" ".join(f"{quantile([row[i] for row in chosen], 0.5):6.1f}" for i in range(3)) + " " + " ".join(f"{name}:{100 * n // len(chosen)}%" for name, n in lasts))
    print(f"{kind:10} {parts[0]:75} | {parts[1]} | last's p99 {quantile([row[2] for row in rows.values()], 0.99):.0f}")

for role in sorted({role for role, _, _ in machines.values()}):
    usage: dict[str, list[tuple[float, str]]] = collections.defaultdict(list)
    for name, (its_role, _, samples) in machines.items():
        if its_role != role or len(samples) < 2:
            continue
        first, last, span = samples[0], samples[-1], samples[-1]["t"] - samples[0]["t"]
        stat = [(b - a) / 100 / span for a, b in zip(first["stat"], last["stat"])]
        figures = {"cores": last["cores"], "busy": sum(stat[:3]) + sum(stat[5:7]), "iowait": stat[4], "steal": stat[7]}
        for kind in "app decoding postgres agent coordinator witness lab other".split():
            figures["cpu " + kind] = sum(s["cpu"].get(kind, 0) for s in samples[1:]) / 100 / span
        if last["disk"]:
            figures["disk busy"] = (last["disk"][9] - first["disk"][9]) / 1000 / span
            figures["disk MB/s"] = (last["disk"][6] - first["disk"][6]) * 512 / 1e6 / span
        figures["sent MB/s"] = max(last["net"][n][1] - first["net"][n][1] for n in last["net"] if n != "lo") / 1e6 / span
        waits = sum((collections.Counter(s["waits"]) for s in samples), collections.Counter())
        figures |= {"in " + wait: n / waits["samples"] for wait, n in waits.items() if wait != "samples" and "Activity" not in wait}
        for figure, value in figures.items():
            usage[figure].append((value, name))
    print(f"\n{role}: median, mean, highest")
    for figure, values in usage.items():
        if (mean := sum(v for v, _ in values) / len(usage["cores"])) >= 0.01:
            print(f"  {figure:42} {statistics.median(v for v, _ in values):7.2f} {mean:7.2f} {max(values)[0]:7.2f} {max(values)[1]}")
