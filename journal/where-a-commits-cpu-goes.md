# Where a commit's CPU goes

2027-01-10

**The problem.** With one replica, a transfer cost the primary 1.66 times stock PostgreSQL's CPU, and [165 µs of that were unexplained](the-partner-hears-beside-the-replica.md#figures). On sixty machines without replicas, a commit
[waited about 11 ms in the library](where-the-time-goes.md), and nobody could say for what.

**The result.** The ratio is now about 1.4, and `local` holds its rate on a quiet host. **Every goal is still missed.** The last section says what bounds each.

## How it was measured

`bench --size local --nodes 2 --cost --local-rtt 1ms --flush 500us`, on 32 virtual AMD EPYC cores, of which the two leaders and their agents had 8. Files were in memory. `perf` sampled those 8 cores by the clock, since the machine has no counters,
and `pg_stat_activity` was sampled beside it. Call graphs are from a smaller lab on four busy cores.

- `--local-rtt` did not delay the partner's SQL connection. Each process of such a lab now has its own configuration, in which only its own server is near.
- Each wait of a commit now has [a name](../docs/operating/monitoring.md#what-a-commit-waits-for).
- `load` sent stock PostgreSQL one statement more for each transfer, which `bench --cost` never did. That is gone too.
- Stock's own peak varied from 11,000 to 15,000 between runs. So a change of under a tenth does not show in these ratios, and the gains below are from profiles.

## The profile

One run, with a replica and the overlap, at the peak, after the first two changes below. In µs a transfer:

| | Stock | Tidemark |
|---|---|---|
| Backends: PostgreSQL; the kernel; libc | 284; 177; 32 | 297; 188; 36 |
| Backends: our library | | 38 |
| The replica's WAL sender | 31 | 37 |
| The agent: hashing, compressing, and being a partner | | 39 |
| Decoding | | 15 |
| Our own sessions and workers: the sampler, resolvers, leases and the marker | | 22 |
| Short sessions, mostly the lab's copying of slots | | 6 |
| Idle | 200 | 169 |

**There was no one hidden cost.** The same PostgreSQL code costs more whenever a backend sleeps more often or has less to do at each waking, since it finds its caches cold and needs an interrupt between virtual cores.
Stock shows that by itself: without a replica it switches context 4.3 times a transfer and takes 375 µs, and with one 6.1 times and 450 to 510 µs. So **a further sleep costs 40 to 70 µs**, as much as all of our library.

**The roofline.** With a replica and the overlap, a commit needs no further sleep. Shipping costs 54 µs, the library 38, and the fixed work 22 at this rate. Against stock's 440 to 525 that allows 0.79 to 0.82 of its peak.
Without a replica the sleep for the partner is inherent, and the partner's own work adds 22 µs: about 0.63.

## What was changed

| Change | By itself |
|---|---|
| **Hash without OpenSSL's EVP.** It looks the algorithm up by name at each use. In a loop that takes 3 µs, but a backend has none of that code in its cache. Tickets also take their random code from the kernel. | `tm_mac` and the tickets' hashes were 8% of the samples in backends, at 800 transfers a second without a replica. They no longer show in the profile. At high rates one question serves many commits, and the gain is smaller. |
| **Wake only the commits that an answer covers.** Several questions are open at once, and each answer woke every sleeper. Each now sleeps on the futex bit of its question. | Without a replica, 7.1 switches of context a transfer fell to 5.9, and the futex calls from 71 to 64 µs. The peak did not move: 0.51 of stock's before and after. One run each, with the change above. |
| **Read the replica's position without `SyncRepLock`.** The WAL sender holds that while it wakes a group, so the first that it woke went to sleep again. | The sender had spent 6.5 µs a transfer on waking them, against stock's 0.7. That left the profile's list. |
| **Link with `-Bsymbolic`.** On PostgreSQL 15 each call between two of our files went through the PLT. | Not measured by itself. |
| **A commit that was held up does not blame its partner.** The time by which a wait overruns no longer counts towards the 50 ms. | A test shows the rule. How many of the 414 changes of partner it saves was not measured. |

With the first two, the backends took 562 µs against 628 in the run before, while stock's took 494 and 449. The hash bypasses a FIPS provider, which the manual says.

### The hooks

`queries.c` is now the one hook at each step of the executor, and a plain query passes half of the parts by after one test. `transactions.c` is the one callback at a transaction's end, and `commit/phases.c` names a commit's phases.
All hooks together were 13 µs, or 2% of a transfer, so this is for the reader more than for speed, and no gain shows. The hooks for utility statements, objects, permissions and functions are still chains, and the files of `commit` still call each other in a circle.

## What was not built

| Option | Why not |
|---|---|
| One early test for a whole transaction | A trigger or a function in C can leave work for a commit with no event that we see. Each part keeps its own test. |
| Link-time optimisation | It could save a part of the 13 µs, and would slow every build. |
| A worker that reads all answers | It needs as many wake-ups as the commits' taking turns, and adds a hop. |
| Threads at the partner that sync without a hand-over | About 8 µs a transfer, by the profile. |
| Keep a partner until it is late twice | The search for it would hold the renewal up by 100 ms when it is really frozen. 414 stalls of 50 ms in three minutes on 60 nodes are under 1% of the time, so they were not the 11 ms. |
| Overlap the hold at a grid line with the flush | It already is. `TidemarkGridLine` and `TidemarkClock` were each under 0.1 of 64 connections in every run here. |

In the lab the whole wait is `TidemarkPartner`: 27 of 64 connections at the peak without a replica, and 0.2 in `TidemarkLatePartner`. With the overlap it is 0.2 at half load, and 2 at the peak.

## Figures

Each line is one run, in turn with stock's, with 9 s of warm-up and 5 s measured. The rounds marked * had a busy host.

| | Stock's peak | Peak | p50 at half of stock's peak, ms | p99 |
|---|---|---|---|---|
| Goal | | 0.85 | 1.2 times | 1.35 times |
| A replica, with the overlap | 12,630 | 0.73 | 6.3 against 4.9: 1.30 | 109 against 98: 1.11 |
| | 14,710 | 0.70 | 8.4 against 4.9: 1.72 | 240 against 16: 15 |
| * | 13,486 | 0.58 | 6.4 against 5.1: 1.27 | 32 against 16: 1.95 |
| A replica, without it, as on most virtual machines | 11,695 | 0.68 | 9.0 against 5.1: 1.78 | 102 against 127: 0.80 |
| | 13,329 | 0.68 | 9.1 against 5.0: 1.81 | 38 against 16: 2.5 |
| | 14,983 | 0.61 | 52 against 4.7: 11 | 386 against 15: 26 |
| No replica, with only the first two changes | 18,721 | 0.51 | That rate was not held | |

Two earlier rounds with the overlap gave 0.74 before the changes and 0.86 after the first two, but stock reached only 11,000 in both. A p99 near 100 ms comes and goes on both sides, and its cause was not found.

`bench --size local --warmup 12s --for 8s`, without replicas, on one disk:

| | Physical streaming: p50, p99 | Tidemark | Ratio at p99; the goal is 3 |
|---|---|---|---|
| | 1.9, 7.3 | 5.3, 27.7 | 3.8 |
| * | 2.1, 9.6 | 14,181 of 20,000 a second were committed | No figure |

One more pair, beside a lab that a script had left running, committed 18,804 with a p99 of 883 ms. The ratio had been 66 to 86, but with 5 s of warm-up, and agents have become cheaper meanwhile. So not all of that gain is from these changes.

**When a leader dies.** It had two replicas, of which one was promoted 2 s later, with the same emulation and 300 transfers a second. The gap in commits was 4.63, 4.66 and 4.84 s, and the goal is 3.5.
In the last, the promotion ended at 2.28 s, and the lab had restarted the other replica at 3.44. Admission came at 3.96, the twin's stream at 4.47, and the lease at 4.80.

With a client that read the replicas meanwhile, the gap was once 17 and once 36 s. A reader waited for replay while it held a snapshot that replay waited for, and the promotion waited for both.

## What bounds each figure

- **The peak** is bound by CPU, at the roofline above, and below that by the load's 64 workers a node. Decoding and shipping from the replica would take 54 µs and part of the fixed work off the leader, which allows about 0.9. That needs PostgreSQL 16,
  and a mark would wait for the replica's replay. Nothing smaller reaches 0.85.
- **p50 and p99 with the overlap.** The partner's wait is gone. Half of stock's peak is 70 to 85% of ours, so commits queue for cores and for the hottest accounts. The same design lifts this.
- **Without the overlap** a commit waits for three flushes and two round trips, where stock waits for two and one. Only the operator's word on snapshots, or a hypervisor that counts them, lifts that.
- **Without a replica** a commit sleeps twice and flushes twice in a row. [No design avoids that](bugs/K5b-the-machine-restarts-too.md) and keeps the promise. Use a replica.
- **The gap** has 1.4 s that are ours, in steps that each wait for the one before: admission by etcd, the twin's new connection across the regions, and the first renewal. A twin that kept a connection open to each replica's agent,
  and a lease that came with the admission's own write, would save about half.
