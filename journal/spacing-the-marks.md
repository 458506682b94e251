# Spacing the marks, and what bounds one machine

2027-01-10

**The goal for an idle pair is met. Those for `local`, `dense` and the drain are missed,** and the last section says what bounds each.

## Why `dense` lost etcd: it was the lab

At 60 pairs, etcd lost its leader and the leases lapsed, even with no load and a grid of 160 ms. That run had no first sync point after 150 s. [We had blamed](fixed-cost-and-overload.md) the disk and the product's retries.

16 pairs on four cores did the same in memory, and there we could take a profile. The lab's link spent 78% of its time finding out which agent had made each connection, by reading every descriptor of every agent.
Callers gave up after 3 s and called again, so 4,000 connections waited, and Raft's messages waited with them. Connections that come together now share one search.

With that and the spacing below, 60 pairs had their first sync point after 41 s, and after 69 s on a contended host. 16 pairs on four cores still had none after a minute: they need over three of those cores to do nothing.

## The fleet decides the spacing

A sync point costs a pair about 4 ms, in a dozen hand-overs. An agent's profile is flat: Go's scheduler and monitor take 30 to 40%, and nothing of ours over a fifth. So the lever is how many there are.

A marker that wakes late already skipped lines. That is not enough: with 300 processes waiting for a core, 60 nodes still marked as often as they were asked to. Linux wakes a process that mostly sleeps first.

| Who decides | Verdict |
|---|---|
| Each node, by its own load and the fleet's size | One quiet node would hold back a busy fleet. |
| The barrier rests between targets, as it did in an idle fleet | It spares the standby only. The primary still marks, samples, signs and sends 50 times a second, and both spools take that. Removed. |
| A key in etcd | It needs rights and a stored format, for what is only a hint. |
| **The coordinator, with each target; the node tells its twin** | Chosen. It sees all the rows, and how long a round takes. |

The marks lie 160 ms apart after 10 s with no change. Otherwise the spacing is the root of the number of nodes times 14 ms, or a round's time if that is longer. But it never puts more than 120 rows of the mean node into a sync point, so `local` and the full size keep every line.
That bound also answers our earlier objection, that a busy standby would widen without end.

Four pairs with no load, in memory, on four cores of a busy machine. From `/proc/PID/task/*/schedstat`, over 5 s, one run each. The machine was busier in the first.

| | Before | Spaced |
|---|---|---|
| Primary's agent, ms a second | 85 | 37 |
| Standby's agent | 143 | 55 |
| The pair, with both servers | 369 | 147 |
| The agents' wake-ups a second | 3,330 | 2,120 |

That is the spacing by itself. What is left is about twenty polls of 1 to 25 a second, the timekeeper's check of every line, and the inspector's 2%.

**The cost.** A large fleet with few commits is up to 60 ms older from 32 nodes on, and 140 ms from 128. The first writes after an idle spell are up to 140 ms late, for about a second. So are the first replies under `max_loss`.

**Two mistakes.** We first counted rows by the time of day. A review by a model showed that a busy fleet then looks quiet just after a stall, so they are counted by the primary's time.
And a node forgot the spacing after a second without a target. A starved fleet often stands still that long, and went back to every line just then. It is five seconds now.

**A starved fleet still has more sync points than marks:** 9.5 a second at a spacing of 160 ms. Late marks fall on other lines, and a target needs only the node that was last to move. Rounding targets down would end that, but needs a timer for the last cuts.

## Smaller changes

None of these was measured by itself.

| Change | Why |
|---|---|
| An agent starts with four threads and a coordinator with two, and they double while a third are in use | With 32, every wake-up and collection wakes more. One run of `local` with four threads and a rarer collection took 158 µs a transfer in the agents for 178, and 396 MiB for 218. So the collection stayed. The runs of `local` below show no gain. |
| A node checkpoints its checksums after 10,000 rows or 5 s, not each second | At 167 transfers a second, tidying took 13 ms a second in the server and 4 in the agent, most of the latter for the checkpoint. |
| The standby's slot is advanced at 16 MB or 5 s, not at 1 MB | Each advance reads the last second or two again. It took 40 to 60 ms a second under load. After a handoff the decoder may have 15 MB more to pass. |
| Where marks are spaced, a part must be slow for four of them before it gets a connection outside the ration | At `dense` over four cores went to processes that lived under 5 s. Every part was slow for 100 ms there, so we take them for the resolvers' backends. |
| The coordinator no longer searches all nodes at each report | It did so three times, and allocated 12 KB at 500 nodes. |

## The figures

On a machine of 32 cores that ran nothing else, with one virtual disk.

`bench --size local --for 15s`, three times each in turn. **There is no gain in p99 age, and no run of the new build has a score,** since each committed under 99%. That was their one violation.

| | 62775a52 | dc88a013 |
|---|---|---|
| Age p99, ms | 466, 298, 279 | 375, 311, 279 |
| Age p50, ms | 236, 208, 180 | 176, 174, 178 |
| Committed of 20,000 a second | 16,539, 20,025, 19,821 | 19,484, 19,517, 19,201 |
| Commit p50, ms | 3,181, 299, 11 | 30, 14, 19 |
| Sync points a second | 20, 25, 33 | 42, 44, 44 |
| The agents' CPU, µs a transfer | 174, 151, 157 | 168, 173, 173 |

`bench --size dense`, one run each. The one violation was the rate, in 34 million rows compared.

| Build | Warm-up and window | Committed of 10,000 | Age p50, p99, ms | Renewals that failed |
|---|---|---|---|---|
| Before, with a grid of 160 ms and two threads | Never began | | | 1,990 |
| The link's search, and spacing by size | 15 s, 12 s | 5,351 | 790; 1,508 | 210 |
| And by a round's time, with the threads and the checkpoints; the host was contended | 45 s, 20 s | 4,060 | 1,090; 1,645 | 1,686 |
| 78038114, with the stricter ration; the host was contended | 15 s, 12 s | 2,480 | 1,056; 1,893 | 416 |

**Each later run was worse.** The cores waited 5, 242 and 101 s for the host, so we cannot tell the builds from the hosts. But nothing shows that the later changes help here, and the coordinators and etcd grew from 1.9 to 3.2 cores.

`crowd --pairs 500`, one run, before the coordinator's searches and threads were changed: the successor was elected 0.27 s after the kill, and published 1.91 s later. The coordinator used 1.6 cores of its two threads.
One run of 78038114: elected after 0.40 s, and published 0.52 s later, which meets the goal of 2 s. p99 age fell from 375 to 286 ms. The coordinator still uses 1.7 cores, and the primary's two rose from 0.7 to 1.0 each.

`bench --size local --drain --backlog 700000`, one run before all these changes: 102,000 a second. Physical streaming gave 117,000, in one run on another machine of that kind, so the ratio is about 0.9. A backlog of 2 million, `week`, `large` and 675a3df were not run.

## What bounds each miss

**`local`: the disk, and then the primary's own CPU.** A quarter of the machine is idle, while the disk takes 250 MB and 6,000 flushes a second. Its file system has no journal, and each flush also writes an inode. A commit waits for two flushes, its own and its partner's.
A mark waits for the commits across nodes, which have several, and four more follow up to etcd. The primary's backends take 11 cores and wake six times a transfer. All agents take 3.5 cores, so even free agents would not give 200 ms.
A disk for each side would, or a replica in place of the partner. At half the load [p99 was 150 ms](checking-the-timekeepers-release.md).

**`dense`: CPU.** With 120 servers no cache is warm, and a transfer costs the primary's backends 0.8 to 1.2 ms, against 0.55 at `local`. At the full load that is 8 to 12 cores. The pairs take 9 with no load, the agents' and the standby's share of the transfers about 8, and the rest 5.
So it needs 30 to 34 cores before autovacuum and planning, and a queue that has once formed never drains. It would fit if a pair cost 0.05 at rest. That takes one connection and one wait for all of an agent's polls, a stream in place of the calls that tend a second spool, and a timekeeper that checks only the lines that are marked.

**The drain: PostgreSQL's decoder.** It is one process, and takes 5.8 to 7.9 µs a transfer, so no drain passes 125,000 to 170,000 a second. It was busy for 5.5 s of that run's 6.8. Its profile is flat, and most of it is PostgreSQL's reading and its transaction for each commit.
The other serial stages take 4.7 µs (hashing on the primary) and 3.2 (reading a batch), and each of eight lanes 2.7. So keeping compressed frames, or resting the standby's slot, would save CPU and no time.
The design that lifts it is to decode a backlog in spans, on several temporary copies of the slot, and to send those in order.
