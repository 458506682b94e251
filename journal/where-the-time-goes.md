# Where the time goes at full size

2027-01-10.

## The question, before any machine was borrowed

The speed work of this release was planned from runs of two to six nodes on one machine. A sync point waits for the slowest of 60, and no build since d7e65c0c has run the main job.
One machine cannot say which phase has the long tail at that size: at `dense` its cores are the bottleneck. So: **at 300,000 transfers a second on 60 nodes a region, which phase sets
the age, how far is the last machine behind the rest, and what are the machines doing meanwhile?** And what gives way first when the load rises further?

The smallest cluster that answers it has 60 primaries of 6 cores, 60 standbys of 4, 15 generators and four machines for etcd and the coordinators. A few minutes of load are enough.

## The answer: the main job collapses, and the machines mostly wait

The build was 4a08c7f7 with the timing of each grid line added (7fbec27a, which is in the history only and has the scripts). **It committed 38,000 of the 300,000 a second.**
All 62 million transfers of the four loads agreed with the standby's ledgers, and `verify --deep` found no mismatch in 178 million rows.

There were no replicas and no archive. The regions were 80 ms apart, the witness 40 ms from each, and a region's machines 2 ms. The clients were 2 ms from both regions. The machines were virtual, on shared AMD EPYC hosts.
**The hosts were busy:** the median primary lost 0.4 to 1 of its 6 cores to other tenants, and a few lost 2 to 4. Tunnels took about another core. Clocks were levelled once, and the trace is corrected for their drift, of up to 44 ppm where we looked.
Each load ran once, and the windows are short. PostgreSQL alone was not run, so we do not know what it would have committed on these machines.

| Load | Offered | Committed | Commit p50 | Age p50 | Age p99 | Points a second | Seconds |
|---|---|---|---|---|---|---|---|
| a: the defaults | 300,000 | **37,846** | 10 s, in the queue | 564 ms | 1,336 ms | 8.8 | 90 |
| b: the defaults | 22,500 | all | 107 to 139 ms | 372 ms | 822 ms | 13.5 | 16 |
| c: a control, with `tidemark.order_delay = 0` | 300,000 | 190,119 | 7 to 10 s | 683 ms | 1,082 ms | 6.9 | 50 |
| d: the same control | 120,000 | 112,542 | 20 ms to 5 s | 894 ms | 1,411 ms | 6.2 | 40 |

Only b has a score. The control gives up the order of commits across nodes, and serves only to show what lies behind the first bottleneck. Ages are the highest of 15 observers, and ranges are over the generators.

### The limit

A change must cross the link (40 ms) and reach etcd's quorum (40 ms, and a flush). It waits half of the grid's 20 ms on average, and a whole one at worst. Between those lie four hops in the standby's region, of 1 ms each, four flushes of about 0.5 ms,
and the apply of one line, which is 100 transfers at 46 µs. So **the limit is about 100 ms at the median and 110 at p99**, and these runs were 4 to 13 times that. For the rate, 5,000 transfers at the 680 µs that they cost here take 3.4 of a primary's 6 cores.

### The phases

Milliseconds after a grid line, until half of the 60 machines, 90% and the last had passed it; the median over all lines. The last column is the median over the slowest 1% of lines.

| Phase | a: half, 90%, last | a: last, slowest 1% | c: half, 90%, last | c: last, slowest 1% |
|---|---|---|---|---|
| Commits in flight have ended | 0, 11, 64 | 84 | 0, 13, 66 | 67 |
| **Prepared parts have ended or moved on** | **102, 222, 338** | 496 | **85, 162, 241** | 301 |
| The mark is flushed | 105, 227, 358 | 565 | 89, 170, 256 | 316 |
| Decoded and hashed | 106, 230, 377 | 726 | 94, 181, 279 | 442 |
| Sent | 109, 236, 400 | 792 | 102, 196, 314 | 530 |
| Arrived | 152, 281, 454 | 852 | 146, 243, 364 | 580 |
| A target is named | 505 | 1,211 | 441 | 773 |
| Sealed | 519, 545, 601 | 1,388 | 468, 512, 587 | 1,008 |
| Five nodes have stored the proposal | 644 | 1,433 | 606 | 1,029 |
| Published | 693 | 1,478 | 652 | 1,076 |

The long tail, from 90% to the last, is 120 to 170 ms at the arrival and 55 to 75 ms at the seal. [All tables](data/phases-4a08c7f7.txt) have b and d too. The fleet's clock ran 3 to 13 ms ahead of the reference, so the true times are that much later; figures below 0 are given as 0 here.

### What the machines did

Means over the window, of the median machine. Waits are samples of `pg_stat_activity`, four a second, over the application's 120 connections.

| | Primary, a | Primary, c | Standby, c |
|---|---|---|---|
| Cores computing, of 6, 6 and 4 | 2.4 | 4.1 | 0.7 |
| Of those: the application; decoding; the rest of PostgreSQL; the agent; tunnels and others | 0.8; 0.07; 0.45; 0.33; 1.0 | 2.2; 0.09; 0.55; 0.34; 1.1 | 0; 0; 0.26; 0.20; 0.2 |
| The disk was busy | 33% | 28% | 3% |
| Sent, MB/s | 1.2 | 2.8 | 0.07 |
| Connections that wait in Tidemark's library | **108** | **45** | |
| For the WAL's flush; a row's lock; the client | 2; 0.5; 6 | 15; 5; 15 | |
| That run | 0.4 | 1.7 | |

### Why the last ones were last

- **Up to the arrival: a slower machine.** In a, one primary was the last for 64% of all lines and 76% of the slowest. It lost 3.8 of its 6 cores to other tenants. In d it was another, which lost 4.0.
- **At the seal: chance.** No standby was the last for more than 10% of the lines in c.
- **The median node waits for others.** Its own commits clear a line at once, and its prepared parts then hold the mark for 85 to 100 ms.

### What follows from it

The machines mostly waited, so it is the coordination that must change. In the order of weight:

1. **The gossip's hold.** Single inserts on the idle fleet took 55 to 63 ms. [The timekeeper](the-timekeeper.md) replaces it. We had expected about 24 ms, and had thought of it as a fix for two rare wrong answers.
2. **Prepared parts.** A mark waits from the home's decision until the part is committed, so it inherits every delay of two commits. The resolver adds to that: one slow home had 26 of its questions under way at once, most of them waiting for a flush or a reply's hold.
   The design that would remove this wait ships a part when it is prepared, and lets the standby place it by the decision in the home's stream. A node's checksum would then depend on another node's stream. It is not built.
3. **The partner.** In c a commit spent about 14 ms in the library. An answer later than 50 ms makes a node change its partner, and that happened 392 times in 48 s. 143 of those went to one of two coordinators, which shared a machine.
4. **One batch at a time.** A seal takes 24 ms on the median node and over 120 ms on the last, and the next target waits for that. A deeper barrier gained nothing on four nodes, but should here.

We had meant to raise the load beyond 300,000, and did not get there. The machines cost 148 core-hours.

## The second question

The timekeeper, a partner that is asked once for each flush, quicker promises and a deeper barrier are now built. Each was judged on one machine, which cannot show a tail over 60.
**Does the same fleet now carry the load, and where does the time go now?** PostgreSQL alone runs first on the same machines, to tell what they can carry.

## The second answer: the rate is near, and the age is not

The build was 22cd84e0, timed in the same way (c06458dc, in the history only). The fleet had the same shape on other machines, whose hosts were calmer: the median primary lost 0.1 of a core, and two or three lost about 3.
So not all of the gain is ours. Everything was at its default. All 33 million transfers agreed with the ledgers, and `verify --deep` found no mismatch in 186 million rows.

| Load | Offered | Committed | Commit p50 | Age p50 | Age p99 | Points a second | Seconds |
|---|---|---|---|---|---|---|---|
| PostgreSQL alone | 300,000 | 285,000 to 291,000 | | | | | 15 |
| e | 300,000 | **251,659** | 3 to 10 s, in the queue | 661 ms | **8,793 ms** | 7.3 | 60 |
| f | 150,000 | 147,493 | 10 to 22 ms | 501 ms | 1,680 ms | 10.7 | 40 |

None has a score, since each is under 99% of its offer. PostgreSQL alone did not carry the load either, so the next run needs larger machines, or must replace the starved ones.

| Phase | e: half, 90%, last | e: last, slowest 1% | f: half, 90%, last | f: last, slowest 1% |
|---|---|---|---|---|
| Commits in flight have ended | 4, 15, 92 | 106 | 1, 7, 101 | 146 |
| Prepared parts have ended or moved on | 53, 106, 226 | 281 | 24, 82, 206 | 308 |
| The mark is flushed | 57, 111, 251 | 306 | 25, 85, 231 | 340 |
| Decoded and hashed | 63, 118, 274 | 316 | 27, 88, 249 | 349 |
| Sent | 71, 131, 306 | 330 | 30, 94, 276 | 391 |
| Arrived | 114, 175, 361 | 376 | 71, 137, 331 | 447 |
| **A target is named** | 464 | **8,052** | 364 | **1,562** |
| Sealed | 499, 533, 597 | 9,043 | 382, 395, 436 | 1,681 |
| Five nodes have stored the proposal | 613 | 9,052 | 447 | 1,687 |
| Published | 666 | 9,103 | 494 | 1,739 |

In e the median primary computed on 4.6 of its 6 cores: 2.5 for the application, 0.09 for decoding, 0.5 for the rest of PostgreSQL, 0.34 for the agent and 1.3 for tunnels and others. Its disk was busy for 26% of the time, and it sent 3.6 MB/s.
Of its 120 connections, 45 waited in Tidemark's library, 20 for the WAL's flush, 6 for a row and 15 for the client. A standby computed on 0.65 of its 4 cores. [All tables](data/phases-22cd84e0.txt) have the rest.

### What stands in the way now

1. **Lines that are not found sound set the p99.** Once no target was named for 7.9 s, and 16 more times for 0.6 to 2 s, while cuts went on arriving from all nodes. The next target then skipped the whole gap. We infer that starved machines could not
   check those lines against [the timekeeper](building-the-timekeeper.md), since nothing else makes the barrier skip lines that have arrived. The trace has no verdicts, so that is not shown. `status` said that the cause was not known.
2. **One starved primary sets the median.** It was the last for 81% of the lines in e, and had lost 3.1 of its 6 cores. Half of the nodes have a line after 114 ms, and the last after 361. No barrier can publish without that node. But of its 226 ms before the mark,
   134 are the wait for prepared parts, which shipping them when they are prepared would remove.
3. **A commit still waits about 11 ms in the library** at full load, and 6 ms at half of it. With no replica the partner's round trip and flush cannot overlap with anything. Nodes still changed their partner 414 times in three minutes.

## The third question

Lines were not found sound, and we only infer why. The lab's relay has none of a real machine's delays, so one machine cannot tell. **What do the exchanges with the timekeepers look like on 60 busy machines, and which rule gives up the lines?**
Every exchange and verdict is recorded, so that other rules can be tried on the same delays. The smallest cluster for that has 60 primaries of 2 cores, at a rate that fills them, and three standbys to a machine.
