# Figures of earlier builds, on one machine

Each section names its commit. [Performance](../docs/performance.md) has the current figures, and [another entry](full-size-runs.md) the runs on many machines.

| Goal | Measured | Verdict |
|---|---|---|
| `local`: p99 age at most 500 ms, aiming at 250 | 174, 175 and 180 ms at 4e7cfae; 233, 143 and 146 just before it; 208 in the one run of a4d7a40 that had a score; 350 while warming a new machine | [Met, and the aim too](#age) |
| Drain at least 3 times as fast as logical replication | 4.02, 4.47 and 4.30 times; `hot` 3.60, 3.73 and 3.56 | [Met](#drain) |
| At most 10% of the primary's peak | 12%, 17% and 35% | **Missed** |
| At most 10% on commit p99 at half of peak | 2.0, 2.7 and 2.4 times: 11 to 16 ms against 5 to 7 | **Missed** |
| `dense`: p99 age at most 1 s | 471 and 432 ms; on an earlier build 579, 336 and 278 | [Met](#dense) |
| Data of 4 times the memory | 5,000 a second held; p99 age 1,349 ms; first copy at 185 MiB/s (one run; 1,873 ms on an earlier build) | [Met](#more-data-than-memory) |
| `full`: p99 age at most 1 s | [1,054, 610 and 1,028 ms](full-size-runs.md). In the second run 0.4% of transfers failed, and commit p99 was 10 s | **Missed** in both runs with healthy clients |
| `full`: a switchover's gap at most 5 s | 9.2 and 7.9 s; then [1.6 s](full-size-runs.md#the-switchover), after two fixes and with half the clients' workers | **Missed** twice, then met |
| 1,000 machines | Not to be had, in three tries. [192 pairs on 48 small machines](full-size-runs.md#many-small-machines): p99 age 351 ms, a switchover in 12.6 s | **Not run** |

Unless a section says otherwise, the runs were on virtual machines of 32 AMD EPYC cores and 125 GiB, with one disk for all servers, on
hosts that had other tenants. They are short: none is long enough for a timed checkpoint. † marks a run or round in which half a core
or more, on average, was waiting for the host. The oracle found no wrong data in any run. "No score" means that the primary committed
under 99% of its load. CPU is in seconds for a million transfers.

For age and drain, each of three runs is given in order, or else their median. [one-machine.csv](data/one-machine.csv) has
every run of those sets and of `dense`, with its seed, and those of earlier builds too.

Each section names its commit. Since f0a38ca, only the replay and copying of schemas and the retiring of nodes have changed (up to a4d7a40).

## Age

```
make build
bin/tidemark-lab bench --size local --warmup 10s --for 30s     # the peers: --peer logical or --peer physical, and --for 15s
```

The first four rows took turns on one machine. The last was on another.

| At 20,000 a second | Age p50 (ms) | Age p99 (ms) | Commit p99 (ms) | Link bytes a transfer | CPU: agents, decoding, apply | Their sum | CPU: primary |
|---|---|---|---|---|---|---|---|
| Tidemark, f0a38ca | 123, 123, 116 | 233, 143, 146 | 14, 11, 12 | 275 | 78, 19, 67 | 166, 163, 163 | 469 |
| [`v0.1.0`](baseline.md) | 158, 151, 155 | 337, 191, 236 | 68, 14, 92 | 271 | 128, 43, 66 | 243, 241, 234 | 527 |
| Logical replication | 49, 65, 124 | 216, 454, 682 | 14, 11, 9 | 686 | 0, 86, 153 | 222, 239, 244 | 455 |
| Physical streaming | 45, 45, 45 | 53, 54, 53 | 10, 9, 9 | 1,023 | 0, 24, 85 | 102, 109, 110 | 469 |
| Tidemark, 4e7cfae | 124, 134, 130 | 174, 175, 180 | 20, 21, 22 | 275 | 89, 18, 72 | 170, 181, 179 | 582 |

Against `v0.1.0`, p99 is 0.69, 0.75 and 0.62 times as high, and replication takes 32% less CPU. There are 50 sync points a second where
there were 21. An agent's peak memory rose from 128 MiB to 165. Coordinators and etcd take another 27 CPU seconds, which no peer needs.

The peers are fresher at the median in five runs of six, but no moment of their standby is consistent across nodes. Tidemark's further 60 to
80 ms are the interval, the barrier and [the marker's trip to a second site](marker-commit-point.md).

One more run came before these, to warm the new machine (`--warmup 3s --for 7s`). Its p99 was 350 ms. [First runs and busy hosts](tail-of-age.md) have
given such figures before, so the aim of 250 ms needs a machine that is warm and fairly quiet.

The same three rounds were played at a4d7a40, beside tests on two of the cores. The first gave a p99 of 208 ms †, against 245 for `v0.1.0`. Then the host took
about five cores, and the next eight runs had **no score**, whichever replicator they used. Tidemark's two committed 14,569 and 15,009 a second, at a p99 of 288 and 272 ms.
So that build still needs three rounds on a quiet host.

### Against load

```
bin/tidemark-lab bench --size local --warmup 5s --for 10s --rate 5000      # or --workload hot, or --size small
bin/tidemark-lab plot -x offered -y p50,p99,worst-p99 --title 'Age against load' --x-label 'transfers a second' --y-label ms \
    docs/figures/age-against-load.csv > docs/images/age-against-load.svg
```

![Age against load](data/age-against-load.svg)

| Offered a second | Age p50 (ms) | Age p99 (ms) | Commit p99 (ms) | Points a second | CPU: agents, decoding, apply |
|---|---|---|---|---|---|
| 5,000 | 108, 110, 105 | 169, 174, 275 | 6, 7, 6 | 50 | 189, 27, 129 |
| 10,000 | 115, 117, 113 | 184, 267, 183 | 9, 11, 10 | 49 | 125, 23, 94 |
| 20,000 (30 s, after 10) | 120, 130, 123 | 158, 198 †, 153 | 15, 34, 14 | 49 | 80, 20, 68 |
| 30,000: **no score** in the first two runs | 215, 224, 201 | 316, 305, 338 | 2358, 2836, 539 | 25 | 61, 23, 54 |
| `hot`, 20,000: **no score** | 119, 122, 120 | 199, 192, 260 | 10,066, 10,066, 10,066 | 49 | 110, 26, 85 |
| `small`, 1,000 | 106, 105, 102 | 166, 166, 163 | 5, 4, 4 | 50 | 347, 41, 202 |

All are at 8c50a95. The plot has the medians and the worst p99, of the rates that scored every time. Load hardly moves age until the
machine is full. The lighter loads have the higher p99 here, but their windows are earlier and shorter, and in 10 s one stall sets it.

At 30,000 a second the primary committed 27,602 and 26,224. The third run held the rate, while it worked off a queue. Under `hot` the
primary committed only 11,828, 12,307 and 12,926 a second, and transfers waited until their limit of 10 s. Sync points kept up. We suspect
the locks on that shard's busiest rows, since a `hot` backlog builds as slowly under logical replication. We took no profile.

`small` had all 32 cores here, not its two.

## Drain

```
bin/tidemark-lab bench --size local --drain --backlog 400000   # add --peer logical, --peer physical or --workload hot
```

One node pair, with checksums and history on. The time includes starting the agent, and is only 5 to 6 s. All four took turns.

| Transfers a second | Round 1 | Round 2 | Round 3 | Tidemark's ratio to it | CPU: agents, decoding and apply |
|---|---|---|---|---|---|
| Tidemark, f0a38ca | 68,513 | 74,017 | 78,810 |  | 70, 67, 63 |
| Logical replication | 17,058 | 16,576 | 18,320 | 4.02, 4.47, 4.30 | 103, 103, 97 |
| `hot`: Tidemark | 72,670 | 72,619 | 71,880 |  | 67, 66, 65 |
| `hot`: logical replication | 20,184 | 19,476 | 20,174 | 3.60, 3.73, 3.56 | 103, 96, 89 |

The goal is met in every round, but the margin depends on the machine. On another, logical replication was faster, and 8c50a95 gave
3.85, 3.25 † and 3.15 times, and for `hot` 3.55, 2.97 † and 3.64. Only those earlier rounds had the other two:

| Transfers a second | Round 1 | Round 2 † | Round 3 | Tidemark's ratio to it | CPU: agents, decoding and apply |
|---|---|---|---|---|---|
| Tidemark, 8c50a95 | 75,149 | 57,950 | 66,163 |  | 64, 84, 73 |
| `v0.1.0` | 73,283 | 61,270 | 62,687 | 1.03, 0.95, 1.06 | 69, 83, 81 |
| Physical streaming | 105,132 | 83,520 | 98,934 | 0.71, 0.69, 0.67 | 12, 15, 13 |

**Draining is no faster than in `v0.1.0`.** The ceiling is [the one process that decodes](decoding-ceiling.md), which physical
streaming does not need.

## Other workloads

`payments` has few tables and only small transactions. [The journal](other-workloads.md) has thousands of tables, thousands of
sequences, tables with no key, and large statements, which [scripts/bulk-ages](../scripts/bulk-ages) times. A large statement is
[applied while it runs](large-transactions-while-they-run.md), and sync points wait for what is left: about 1 s after an insert of two million rows, and 4 s after their delete. Nonstop rewrites of tables can
[outrun the standby](schema-changes.md#migrations-that-outrun-the-standby).

## The cost to the primary

**Both goals are missed.** Tidemark takes 12 to 35% of the peak, and commit p99 at half of it is 2.0 to 2.7 times as high.

```
bin/tidemark-lab bench --size local --nodes 2 --cost --for 8s --warmup 6s
```

Two nodes and their agents on 8 cores, at f0a38ca, in alternating runs on a quiet host
([all figures](data/cost-to-the-primary.csv)). Each pair is stock PostgreSQL and then Tidemark.

| Round | Peak a second | Ratio | Age p99 at peak | Commit p50 at half (ms) | Commit p99 at half (ms) | Ratio |
|---|---|---|---|---|---|---|
| 1 | 19,026 and 16,699 | 0.88 | 218 ms | 1.4 and 1.8 | 5.6 and 11.2 | 2.0 |
| 2 | 20,474 and 16,931 | 0.83 | 217 ms | 1.4 and 2.2 | 5.2 and 14.2 | 2.7 |
| 3 | 21,648 and 14,158 | 0.65 | 220 ms | 1.3 and 2.2 | 6.7 and 16.2 | 2.4 |

Windows of 8 s vary a lot: these are both the best and the worst peak ratio on this page. Three rounds at 3ca5bce gave 0.73, 0.78 and 0.78,
and 1.9, 2.3 and 2.0 on p99. So take the cost as about a fifth. Three rounds cannot tell whether the tail has grown since.

Three more rounds at 3ca5bce kept the standby and etcd off the primary's disk (`--dir /dev/shm --primary-dir /tmp`). They were no better: 0.77,
0.77 and 0.74 of the peak, and 1.0, 9.4 and 2.0 on p99. Three of those six runs had a p99 over 50 ms, one of them stock's. Three rounds
at an earlier commit, on a busier host, gave 0.67, 0.71 and 0.81, and 1.4, 2.0 and 3.8.

Where it goes, in microseconds of the primary's CPU for a transfer, at the peak of the second round at 3ca5bce:

| | | How we know |
|---|---|---|
| Stock PostgreSQL | 322 | |
| The agent: compressing, hashing, waking | 20 | Its process |
| The WAL sender | 17 | Its process. Up to a third is a `recv` after every WAL record. |
| The backends' own further work | about 23 | 7% in a run beside stock on the same cores. Our library is 2 of the 7. We put the rest down to the decision's row and the fourth round trip of a transfer across nodes. |
| Not explained | about 30 | It does not show in that run. We suspect the processor's caches, which the standby shares here. |

So even with the standby on other machines, we would expect about 16%. Decoding and shipping alone take the whole tenth that the goal
allows. We have no profile of the commit's tail. Half of stock's peak is about two thirds of Tidemark's, so queues are longer.

The client used to send a statement before and after each commit, and the backends then did 20% more work than stock, not 7%.
Now [the commit carries both](../docs/reference/sql.md#a-commit-with-a-receipt). An application that sends those statements itself still pays
for them. [The journal](cost-to-the-primary.md) has what else was tried.

## The cost of hearing every commit

On a node with no replica, each reply waits for [a second machine](../docs/concepts/handoff.md#a-second-machine-hears-of-every-commit). On every node, one just after a grid line waits for up to 3 ms.
The goal for both is at most 0.5 ms more at the median with no replica, and nothing with one. The first is met in two runs of three. The other figures on this page were taken without them.

```
bin/tidemark-lab bench --size local --nodes 2 --accounts 5000 --rate 4000 --replicas R --warmup 4s --for 12s
bin/tidemark-lab bench --size local --warmup 4s --for 20s
```

These are three alternating runs of each commit, in order, on 32 cores. The last two rows saturate that machine, since both regions and the load share it. The runs with a replica took 15 s.

| Run | Commit | Commit p50 (ms) | Commit p99 (ms) | Age p99 (ms) | The primary's CPU |
|---|---|---|---|---|---|
| 4,000 a second, no replica | d7e65c0c | 1.51, 1.61, 1.30 | 23, 7.4, 5.6 | 231, 184, 179 | 538, 564, 472 |
| | db61647d | 1.86, 1.81, 2.07 | 7.4, 7.3, 8.9 | 169, 172, 182 | 642, 614, 680 |
| 4,000 a second, one replica | d7e65c0c | 2.55, 2.74, 2.85 | 105, 12, 12 | 302, 180, 186 | 792, 831, 851 |
| | 2461ea6d | 2.88, 2.95, 2.71 | 18, 14, 13 | 191, 178, 183 | 851, 852, 811 |
| 20,000 a second, no replica | d7e65c0c † | 3.0, 2.4, 3.4 | 76, 15, 20 | 324, 199, 201 | 547, 512, 542 |
| | db61647d † | 1,647 (no score), 7.4, 10,016 (no score) | 3,360, 210, 10,066 | 383, 311, 434 | 715, 653, 938 |

With no replica the primary needs 9 to 44% more CPU at 4,000 a second, and the agents nearly twice as much. **One machine of 32 cores carried `local` in only one run of three.**

## `dense`

```
bin/tidemark-lab bench --size dense --warmup 45s --for 30s
```

120 servers and 2,400 shards on one machine, at the default interval of 20 ms.

| Run | Age p50, p99, max (ms) | Committed a second | Commit p50, p99 (ms) | Points a second | CPU: agents, decoding, apply |
|---|---|---|---|---|---|
| f0a38ca | 180, 471, 581 | 10,003 | 11, 66 | 36 | 726, 139, 438 |
| 4e7cfae, on a new machine | 165, 432, 491 | 10,005 | 9, 48 | 41 | 711, 130, 425 |
| 8c50a95, 1 † | 354, 579, 649 | 10,406 | 83, 2,864 | 18 | 632, 168, 339 |
| 8c50a95, 2 † | 207, 336, 377 | 9,999 | 15, 82 | 32 | 722, 162, 382 |
| 8c50a95, 3 | 160, 278, 336 | 10,000 | 9, 49 | 43 | 712, 128, 388 |

In the first run of 8c50a95 three cores were waiting for the host, and the primary was still working off a queue. Its clients waited for seconds.
Keep the long warm-up: 60 cold servers start with such a queue.

Applying took about a tenth more CPU in the two newest runs than in the highest of the others, though not at `local`. It now releases its locks on
indexes after each delta, and here deltas are many and small. That may be the reason, but the runs were on three machines, and we took no profile.

The agents take 7 of the 32 cores, because each interval has [a fixed cost](barrier-and-interval.md) in each of them. Before
[that was cut](tail-of-age.md#what-an-idle-agent-does) they took 12. A run at this interval then had no score, and runs at 50 and
100 ms gave a p99 of 742, 758 and 1,592 ms.

## More data than memory

```
bin/tidemark-lab bench --size large --memory 3072 --warmup 30s --for 120s
```

One run of each build, on a virtual machine of its own with 8 cores and one disk. Each of the two servers held 40 million accounts, or
6,594 MiB. Both servers, the agents, etcd and the generator shared 3,072 MiB. So the pair's data was 4.3 times its memory.

| Build | Committed a second | Age p50, p99, max (ms) | Over 1 s | Commit p50, p99 (ms) | Read from disk | First copy | An agent's peak |
|---|---|---|---|---|---|---|---|
| 4e7cfae | 5,000 of 5,000 | 269, 1,349, 2,087 | 3.4 s of 120 | 1.4, 295 | 327 MiB/s | 36 s, or 185 MiB/s | 257 MiB |
| 35100bc | 5,000 of 5,000 | 284, 1,873, 2,292 | 5.8 s of 120 | 1.6, 671 | 330 MiB/s | 37 s, or 176 MiB/s | 217 MiB |

![Age with data of four times the memory](data/large.svg)

The pair keeps up, and the oracle found no difference in 286 million rows. But it is much less fresh than in memory. The plot and what follows
are of the earlier run. Applying cost 185 CPU seconds for a million transfers, and there were 7.6 sync points a second. Most of the time over 1 s is one stall, in which the
machine's wait for the disk rose from 1.4 cores to 2.3. The archive's first base snapshot seems to have been still under way: the disk
was filling six times as fast as later. We took no profile. The host may have cached the disk, so real disks may do worse.
The raw figures are [large.json](data/large.json) and [large.csv](data/large.csv), and [large-second.json](data/large-second.json) for the later run.

## On real machines

[full-size.md](full-size-runs.md) has those runs, with age over time through the faults.

## An archive of 35 days

`tidemark-lab aged-archive URL` makes an archive of 60 nodes with as many objects as a real one, at the worst moment of its day, and times the archive's part of each command.
It has no rows and no schema changes; each segment with one since the base costs a further request. SeaweedFS 4.18 ran on loopback, and shared four cores with the reader. These are three runs.

| With objects that are neither signed nor encrypted | Took |
|---|---|
| A failover's plan, if all 60 nodes need the archive | 1.9 to 2.0 s |
| The start of a restore, which will read 1,036,800 segments | 1.6 to 2.1 s |
| Listing all 41,040 objects | 0.7 s |

Neither of the first two makes more requests after 35 days than after two. By arithmetic, at 300,000 transfers a second such an archive holds about 39,000 segments and merged objects, in place of
36 million segments. One run of `payments` archived 343 bytes a transfer, which comes to 311 TB, and 9 GB in an object of level 2.
Each of the 35 or 36 base snapshots adds the compressed rows, in one object for each 32 MiB of a table.
Merging writes each byte twice more, and reads it four times.

## Sizing for 40 TB (extrapolation)

**Nothing here was run at this size.** It is arithmetic on the figures above, most of them with all data in memory. Take 60 nodes a region,
so 670 GB and 5,000 transfers a second each.

| What | From | Comes to |
|---|---|---|
| A primary node's agent and decoding | 31 and 19 CPU s a million, as in `local` | 0.3 of a core |
| A standby node's agent and apply | 48 and 67; apply took 185 with data beyond memory | 0.6 of a core, or 1.2 |
| An agent's memory | `agent.memory_mib` | 512 MiB; these runs used up to 257 |
| The link | 275 bytes a transfer | 83 MB/s, or 660 Mbit/s, for the fleet |
| Catching up after an outage | 74,000 drained, less 5,000 new, a second | 4 to 5 minutes for each hour |
| WAL that a primary node keeps meanwhile | 1,400 bytes a transfer in the drain, and more with full-page images | over 25 GB an hour |
| The first copy | 40 TB over a 10 Gbit/s link, uncompressed | 9 hours, at 21 MB/s a node; one pair copied 176 MiB/s |

The weak step is memory. If every changed account must be read from disk, a standby node needs 10,000 random reads a second.
Each of its `agent.apply_workers` prefetches the table's pages, but waits for an index's one at a time. Raise the number of workers, and run `bench --size large` on the
disks that you mean to use.

## The trade-offs

- [A strict barrier or running ahead; a fixed step or a growing one; the grid](barrier-and-interval.md)
- [Set-based SQL or the extension](sql-apply.md)
- [Where rows are encoded and hashed, and how the plugin batches](decoding-ceiling.md)
- [The marker's commit point](marker-commit-point.md)
