# At full size, on real machines

These runs are of builds from before d7e65c0c. [Later ones](where-the-time-goes.md) have an entry of their own. [Performance](../docs/performance.md) has the current figures.

60 nodes a region, 2,400 shards, 80 ms between the regions, and 300,000 transfers a second, on 4 January 2027. We did it three times,
on different machines and builds. No check found a wrong answer, but [one check of the third run was lost](#the-later-faults).

| | Target | [First run](#the-first-run) | [Second run](#the-second-run) | [Third run](#the-third-run) |
|---|---|---|---|---|
| Cores of a primary, and of a standby | | 8, 4 | 6, 6 | 6, 6 |
| Committed a second, for ten minutes | 300,000 | 299,980 | 300,030 | 299,949 |
| Transfers that failed | | none | **0.4%** | 0.02% |
| Age p50 | | 252 ms | 334 ms | 217 ms |
| Age p99 | at most 1,000 ms | **1,054 ms: missed** | 610 ms: met | **1,028 ms: missed** |
| The longest gap in writes, with a switchover | at most 5 s | **9.2 s: missed** | **7.9 s: missed** | 1.6 s: met |

**No run has met both targets.** The second met the one for age, but its clients queued for row locks, and their commit p99 was 8 to 10 s.
No run has shown both a p99 age under 1 s and healthy clients for ten minutes.

![Age through ten minutes](data/full-steady.svg)

The machines were virtual, on shared AMD EPYC hosts, and their traffic went through tunnels that used about a third of a core on
each. PostgreSQL was 15.18, with `fsync` on, no replicas and no archive. TLS was on. The generators and their observers were at no
distance from either region. No timed checkpoint fell within the ten minutes.

## The third run

The build was fb31636. Each of 15 generators offered 20,000 a second with 8 workers a node, and kept 13 connections warm to each
standby. The window was fixed beforehand, to begin 30 s after the load, and we asked the servers nothing during it. A background
verification began 250 s into it. Age and the ranges are taken as in the second run.

| Seconds | Committed a second | Refused, unknown | Commit p50 | Commit p99 | Age p50 | p90 | p99 | Most | Over 1 s |
|---|---|---|---|---|---|---|---|---|---|
| 604 | 299,949 | 30,065 and 0 | 2 to 4 ms | 32 to 44 ms | 217 ms | 301 ms | **1,028 ms** | 2,498 ms | 1.04% |

Each observer by itself saw a p99 of 1,003 to 1,007 ms, so the target is missed however it is counted. Age was over 1 s eight times, for 6.3 s in all.
Seven of them came with a burst of TCP retransmissions on a primary's machine; [the journal](full-size.md#the-third-run) has more.
The refused transfers were never sent. They had waited 10 s in a generator's queue, all within about a minute, three minutes into the load.

There were 25 sync points a second. The median primary used 2.9 of its 6 cores, and the busiest 3.8. A standby used 0.6. The standby that was to lose
power again had a small disk, and `max_wal_size = 3GB`.

### The switchover

![Age through the switchover](data/full-third-switchover.svg)

The same load went on through it. The command took 4.9 s, and **neither side took writes for 0.56 s** of that. The longest gap that any generator
saw on any node, in the whole load, was 1.6 s, and that was two minutes earlier. Three generators had their longest gap in the switchover, each
of 0.5 s, and one had 0.9 s just after it. In the 50 s around it 299,911 a second were committed, none failed, and commit p99 was 0.4 to 0.9 s. Age
reached 3.3 s. All 202 million transfers agreed with the new primary's ledgers, so no acknowledged write was lost.

### The later faults

A second load of the same shape ran for 255 s through the other faults. **We released the machines without copying that load's files from the
generators.** So we have no age through these faults, and we never saw the result of comparing that load's transfers with the ledgers. This run does not show
that the failover kept exactly the transfers up to U; the first two do. What is left is the commands' output, the servers' logs and counters,
and the rate of one generator.

| Fault | What we know |
|---|---|
| The primary's region frozen for 30 s, and a failover | Every node took writes 7.2 s after the command. That generator was at its full rate before, and had made up its queue 25 s after the freeze. Of its 5.1 million transfers, 319 failed, all at the failover. |
| Rejoin, under load | 4.7 s. It listed 42,818 transactions. |
| A standby node frozen for 30 s | That generator kept its rate. By their CPU counters, the standbys had caught up about 5 s after it woke. |
| A standby machine loses power, and its unsynced writes | Its server was back after 11 s. That generator kept its rate. By the same counters, the standbys had caught up about 15 s after the fault, with the load still running. |
| `verify --deep` afterwards | 734 million rows on both sides in 27 s, with no mismatch. |

## The second run

The build was 8c50a95. Each of 15 generators offered 20,000 a second with 16 workers a node, and kept 20 connections warm to each
standby. The window was fixed beforehand, to begin 30 s after the load.

| Seconds | Committed a second | Refused, unknown | Commit p50 | Commit p99 | Age p50 | p90 | p99 | Most | Over 1 s |
|---|---|---|---|---|---|---|---|---|---|
| 603 | 300,030 | 723,478 and 972 | 5 to 18 ms | **8.4 to 10.0 s** | 334 ms | 399 ms | **610 ms** | 1,599 ms | 0.6% |

Age is the highest that any generator's observer saw, in the time that all their windows share. Their own windows differ by up to 2 s, and
gave a p99 of 566 to 666 ms. The ranges are over the generators. A generator refuses a transfer that has waited 10 s. The rate is
above the offered one because the window took in a queue from before it; of the transfers that were due inside, 99.6% were acknowledged.

There were 18 sync points a second. The median primary used 3.8 of its 6 cores, and the busiest 4.7. A standby used 0.9. We ran `status` eight
times in about the first minute of the window, to see why transfers failed. The standby that was to lose power had a small disk, and `max_wal_size = 3GB`.

![Age through the faults](data/full-second-faults.svg)

The same load went on through the switchover. A second one, of the same shape, ran through the rest. **It committed only 240,000 a second
on average**, the failover included, because the queues for locks came back. So these faults met less than the full rate.

| Fault | What happened |
|---|---|
| Switchover | The command took 3.8 s, and neither side took writes for 2.0 s of that. **The longest gap that one generator saw on one node was 7.9 s**; the best generator saw 5.8 s. That is over the whole load, and queues alone can cause such gaps (see below). For the next 30 s the new primary committed 51 to 78% of the load. Age reached 5.1 s. All 201 million transfers agreed with the new primary's ledgers, so no acknowledged write was lost. |
| The primary's region frozen for 30 s, and a failover | Every node took writes 7.3 s after the command, and the longest gap was 12.1 s. All 29,704 acknowledged transfers above U were gone, and none below it. The old primary acknowledged nothing that was sent after the new one opened. It was committing 217,000 a second when it was frozen. |
| Rejoin, under load | 5.8 s. It listed 33,324 transactions; one across nodes counts on each. Age was under 1 s again 7 s later. |
| A standby node frozen for 30 s | `status` named it. Age was under 1 s again 6 s after it woke. |
| A standby machine loses power, and its unsynced writes | PostgreSQL's crash recovery took 32 s. The load ended 30 s after the fault, so **we did not see age come back under load**. The node then caught up by itself. |
| `verify --deep` afterwards | 651 million rows on both sides in 22 s, with no mismatch. |

To learn why clients queued, we then ran two loads of a minute on the same machines, with no fault and no warm connections. Each
window is only 30 s, so they explain the run above and do not replace it. [The journal](full-size.md#the-second-run) has more.

| Workers a node, for each generator | Committed a second | Failed | Commit p99 | Longest gap | Age p50 | p99 |
|---|---|---|---|---|---|---|
| 16 | 264,682: no score | 7.9% | 10 s | 7.5 s | 317 ms | 1,452 ms |
| 8 | 299,816 | none | 46 to 201 ms | 1.0 s | 283 ms | 640 ms |

## The first run

| Primary's machines | Client | Seconds | Committed a second | Age p50 | p99 | Most | Over 1 s |
|---|---|---|---|---|---|---|---|
| 4 cores | prepares as it goes | 151 | 298,425 | 406 ms | 1,394 ms | 1,570 ms | 10.4% |
| 4 cores | prepares last | 121 | 296,889 | 311 ms | 1,625 ms | 2,717 ms | 4.3% |
| **8 cores** | prepares last | **599** | **299,980** | **252 ms** | **1,054 ms** | 1,962 ms | 1.2% |

The standby's machines had 4 cores throughout, and spent about 15% of their time applying. The slowest of the 4-core primaries were
out of CPU, so we moved to 8. We did not measure whether PostgreSQL alone would have held on 4. The second row is just under 99%
of the offered rate, so it has no score.

Each of the 15 generators had an observer on its own clock. The age above is the highest of them at each 10 ms sample. By itself,
each saw a p99 of 994 to 1,000 ms. There were 25 sync points a second. All 189 million transfers were acknowledged, and each was
found on the standby afterwards. Over all the runs on these machines the coordinator averaged 0.21 of a core, and the standby's etcd member 0.11.

[The journal](full-size.md) has what we know of the tail.

### Faults in the first run

![Age through the faults](data/full-faults.svg)

| Fault | What happened |
|---|---|
| A standby node frozen for 30 s | `status` named it. Age was under 1 s again 5 s after it woke. Payments were not affected. |
| A standby machine loses power, and its unsynced writes | Age was over 1 s for 11 s, its restart included. |
| Switchover | The command took 2.6 s, and neither side took writes for 1.8 s of that. **The longest gap that one generator saw on one node was 9.2 s.** The new primary had 4 cores, and could not take all the connections and the load at once. No acknowledged write was lost. |
| The primary frozen for 30 s, and a failover | Every node took writes 6.6 s after the command. The data was exactly the reported sync point: all 116,475 acknowledged transfers above U were gone, and none below it. The old primary acknowledged nothing that was sent after the new one opened. The 4-core side was committing only about a third of the offered rate before it was frozen. |
| Rejoin | 6.4 s. It listed 133,908 transactions; one across nodes counts on each. |
| `verify --deep` afterwards | 657 million rows on both sides in 18 s, with no mismatch. |

At this size the clients' records were compared with the ledger tables after each run. Balances at past sync points were not: the
row-for-row oracle runs only on one machine.

## Many small machines

**The run on 1,000 machines did not take place, so its targets are not shown.** The provider could not start 500 machines, nor 208
some minutes later, nor 500 when we asked again two hours after the first time. What follows is the rehearsal, at 35100bc: 48 machines of one core for the servers, first with one server on each
and then with eight. Each member of etcd and each coordinator had a machine of 3 or 4 cores. The regions were 80 ms apart, and the
witness 40 ms from each. The interval was 100 ms. A node had 40 shards of 100 accounts, and 10 transfers a second. There were no
replicas and no archive. Each figure is from one run, and **the steady windows were only 30 s**.

| | Target at 495 pairs | 24 pairs, a core to a server | 192 pairs, eight servers to a core |
|---|---|---|---|
| Committed a second, of as many offered | | 240 | 1,920 |
| Age p50, p99, most | p99 at most 1 s | 142, 300, 590 ms | 181, 351, 634 ms |
| The elected coordinator, cores | under 1 | 0.05 | 0.12 |
| The busiest member of etcd, cores | under 1 | 0.08 | 0.24 |
| The most in any second of a switchover: a coordinator, a member | | 0.09, 0.25 | 0.41, 0.50 |
| The switchover command, with its checks | within 60 s | 3.0 s | 12.6 s |
| The longest gap in one node's writes | | 1.2 s | 6.8 s |
| The highest age around the switchover | | 1.4 s | 12.6 s |
| Transfers found in the new primary's ledgers | all | all 19,129 | all 194,446 |
| `verify --deep` afterwards | no mismatch | none | none, in 4.9 s |

![Age through a switchover](data/small-machines.svg)

At 192 pairs the switchover was slow, and sync points took another 10 s to return. Eight servers then restart their streams on one
core, and those machines stalled for up to 0.34 s, while no coordinator or member used more than half a core. So we blame the sharing,
but no run shows it apart. No transfer was refused or left unknown.

![Cost against nodes](data/cost-against-nodes.svg)

A straight line through the two runs gives 0.25 of a core for the coordinator at 495 pairs, and 0.53 for etcd. **That is extrapolation.**
[Stand-in agents](many-nodes.md) at 500 pairs have cost 0.33 to 0.68 and 0.26 to 0.50. Age cannot be extrapolated. Each window
had waits of about 0.4 s whose cause we did not find, and every machine's waits are every sync point's.

The generator and its observer shared one machine, at no distance from either region. The switchover was run from the standby's
region. Tunnels between the machines took about as much CPU again as the coordinator, which is not counted. The raw figures are
[cost-against-nodes.csv](data/cost-against-nodes.csv) and [small-machines.jsonl](data/small-machines.jsonl), which has the steady and
the switchover window of each run. The commands are those below, with these flags:

```sh
tidemark-lab topology --east … --west … --east-control … --west-control … --witness … --nodes 192 --interval 100ms
tidemark-lab host … --set max_connections=100 --set max_prepared_transactions=100
tidemark-lab enrol … --accounts 100
tidemark-lab load … --rate 1920 --workers 4 --for 50s       # and merge --warmup 20s
```

## To repeat it

[The lab](../docs/internals/lab.md#several-machines) explains the topology file. The first run's build was the change `d42beef` on the main line of a few minutes before it.
It ran `load` with `--workers 16`, and the second added `--warm 20`. The flags below are the third's.

```sh
tidemark-lab host --topology topology.json --name "$(hostname)" --dir /var/tmp/lab --set max_connections=900   # on each server
tidemark-lab enrol --topology topology.json --dir desk                # once; with --attach on each further generator

# on each of 15 generators
tidemark-lab observe --dir desk --site east --for 637s points.json &
tidemark-lab load --dir desk --rate 20000 --for 631s --workers 8 --warm 13 --record load.transfers; wait
tidemark-lab merge --warmup 30s --series age.csv points.json load.transfers
tidemark-lab reconcile --dir desk load.transfers
```

The plots show the highest age in each quarter of a second: the first run's [steady load](data/full-steady.csv) and
[faults](data/full-faults.csv), and the second's [steady load](data/full-second-steady.csv), [switchover](data/full-second-switchover.csv) and
[other faults](data/full-second-faults.csv). [full-second.jsonl](data/full-second.jsonl) has each generator's own figures. Its only
violations are `slow-primary`, a committed rate under 99%: around the faults, and in the short load with 16 workers.
The third's are [steady load](data/full-third-steady.csv), [switchover](data/full-third-switchover.csv) and [full-third.jsonl](data/full-third.jsonl), which has no violation.
