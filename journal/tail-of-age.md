# The tail of age, and the cost of being idle

## A regression that was not one

Three single runs of `local` gave a p99 of 317 to 354 ms, where an earlier commit had given 147 to 166. We suspected the client's fourth
round trip, then the garbage collector, then the archive's first snapshot. What we had not done was alternate the two commits.

| Three alternating runs of 20 s | Age p99 in ms | Commit p99 in ms |
|---|---|---|
| The "good" commit, 366d9f5 | **316**, 159, 224 | **73**, 15, 30 |
| The "bad" one, e58cc5d | 163, 155, 173 | 16, 14, 18 |

The slow mode belongs to the machine. It showed in the first run on a fresh virtual machine, which began with 44% of its time in the
kernel against 30% for the others, and again whenever the host kept our cores waiting. `local` uses two thirds of 32 cores, so it has
little to spare. A single run says nothing.

## Creating WAL segments ahead of need

At [full size](full-size.md) we had seen backends queue to write WAL. A server that has no old segment to reuse fills a new one with
zeros while it holds the lock that every commit needs, and a sync point needs every server. So we built a worker that keeps the next
segments ready (1950dce, since removed).

Runs on a shared machine differed more from each other than with the setting. So we switched it every 10 s within one run of two
minutes, on two nodes at 6,000 transfers a second, and compared the windows.

| | Age p50 | p90 | p99 | p99 of each window |
|---|---|---|---|---|
| Off | 115 ms | 126 ms | 146 ms | 145, 164, 145, 135, 146, 145 |
| On | 115 ms | 125 ms | 145 ms | 145, 145, 143, 145, 145, 135 |

Nothing. A slow disk might tell otherwise, but there the worker's own writes would be in the commits' way too. And a server that has run
for an hour reuses its segments. It was not worth a third background worker.

## What an idle agent does

In `dense`, 120 agents took 12 cores to move 167 transfers a second each. We had put that down to Go's scheduler, and tried fewer
threads. A profile with call graphs showed a narrower cause: 27% of the primary's agent and 20% of the standby's was Go's monitor
thread. It parks while the process is idle, and after each wake takes naps of 20 µs. Our processes wake hundreds of times a second.

Go has no setting for that, but Linux has: a thread's timer slack. With 1 ms, the naps merge. Nothing on the path of a row waits for a
timer. The monitor is born before our code runs and inherits its slack, so each daemon sets it and starts itself again.

| `dense`, one run each | Agents, CPU s a million | Age p99 |
|---|---|---|
| 20 ms, before | 1,355 | no score: the primary fell behind |
| 20 ms, after | 730 | 500 ms |
| 100 ms, before | 734 | 1,592 ms |
| 100 ms, after | 454 | 648 ms |

Those runs were hours apart. At `local`, where there is more real work, three alternating runs gave 95, 94 and 105 before, and 96, 81 and
86 after. [The earlier figures](earlier-figures.md) have the last runs of that time.
