# Slow is a fault too

## The problem

The fault checks killed, paused and cut off, and the primary outlived all that. Then [a standby region that was only slow](bugs/Q76-a-slow-standby-stopped-writes.md) stopped its writes. So we went through everything that the primary
is meant to outlive, and made it slow.

## The faults

| Fault | How the lab makes it | What it leaves out |
|---|---|---|
| A round trip of 1 to 5 s | The link's delay rises in ten steps. A jump would first be a silence, which elects a new leader by itself, and so hides the bug. | Traffic within a site |
| 10% of packets lost, each way | Each lost packet waits for TCP's timeout, which doubles. | The fall in bandwidth, and a partner's datagrams |
| A stalling disk | `strace` delays each sync by 1 to 5 s. | Slow reads |
| A process that stutters | It is frozen for 1 to 5 s, runs for 0.1 s, and is frozen again. | |

## The verdicts

The scenario `stays-writable-when-slow` keeps each fault up for 12 s, at 1,000 transfers a second. It fails if a lease lapses or a transfer fails. This is one full run, after Q76 was mended, on three cores that another lab shared.
No transfer of 289,325 failed, and at most 3.1 s of a lease's 6 were used. The figure is the share of the offered transfers that was acknowledged within those 12 s.

| What is slow | Link | Loss | Disk | Stutter |
|---|---|---|---|---|
| The standby's region | 100% at 2.5 s | 100% | Its member of etcd: 92% at 3.6 s | 100% at 4.3 s |
| The witness | 100% at 4.4 s | 100% | 100% at 1.3 s | 100% at 4.6 s |
| The link between the regions | 93% at 4 s | 100% | | |
| The primary's member of etcd | | | 100% at 2.2 s | 100% at 1.8 s |
| A primary's agent, which is also the other node's partner | | | 86% at 2 s | 100% at 1.6 s |
| All coordinators | | | 100% at 1.5 s | 100% at 5 s |
| The standby's agents, with their spools and the archive's folder | | | 100% at 3.9 s | |

Shares below 100% were late, and not lost: the load was near what those cores could carry.

The partner, the agent and the archive were also tried alone, with 20 commits a second for 11 to 14 s, on a link of 80 ms. No commit failed. These are single runs on shared cores, so only their order of size counts.

| What is slow | Commit p50 | Slowest | What happened |
|---|---|---|---|
| Nothing | 4 ms | 91 ms | |
| The partner's disk, by 2 s; by 0.1 s | 7; 30 ms | 377; 165 ms | etcd stood in, and a coordinator became the partner. |
| The partner stutters for 2 s | 14 ms | 69 ms | It had been replaced already, and was not taken back. |
| The node's own agent stutters for 3 s; its disk stalls for 5 s | 14; 3 ms | 83; 140 ms | |
| All the primary's agents stutter for 3 s | 13 ms | 729 ms | |
| The archive's file server stutters for 5 s, also after a restart of the primary's agents | 8 ms | 148 ms | It was a `bindfs` mount. That is not among the scenario's faults. |

**A wrong guess.** We expected a partner with a stalling disk to be kept, since it answers the renewer without touching its disk. But a commit that goes unheard demotes it, and it must sync before it is taken back.
So only etcd's leader needed a mend.

## Among the random faults

`random` draws each of the 17 forms, and `random-pairs` lets congestion meet any other harm.

| Run | Result |
|---|---|
| `random`, seed 811, 30 faults at 300 transfers a second, with the new faults' weights raised twelvefold for this run | No violation. 27 of the faults were new ones, of 13 kinds. |
| `random --hands 4`, seed 801, at the usual 1,000 a second | It failed at its 17th fault, a shard's move, when the oracle could not read the standby in time. Three new faults had passed, the last of them 100 s before. It shared three cores with the run above, and commits queued for 10 s. We put it down to that, and did not prove it. |
| The same seed and faults, alone on those three cores, on later code | No violation in 22 faults. Those cores still could not carry the load: commit p50 was 9 s, and the shard's move took two minutes. Why the move was so slow was not looked into. The other three hands were not run to their end. |
| `random --hands 72`, one run for each of the three kinds that no run had drawn, at 300 a second | No violation. |
| `random-pairs`, seed 821, 24 harms, with congestion's weight raised fifteenfold for this run | No violation. 12 were congestion. |

**A failover beside a slow witness waits.** With the primary's region lost, etcd's majority is the standby and the witness. At round trips of 1.6 to 3.1 s between those two, no failover ended within 25 s, probably because etcd's election
timeout is one second. One that had begun ended when the link recovered. That is two faults at once, and costs only time.
