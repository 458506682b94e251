# A coordinator that falls silent

**The problem.** A killed coordinator was replaced at once, since its port refuses connections. A machine that dies refuses nothing. With the coordinator frozen, sync points stopped for 4.2 s: 2.1 s for its lease, and then 1.5 s in which its
successor waited for that same machine to say whether the ledger had gone back.

| Option | Verdict |
|---|---|
| A shorter lease | etcd grants none below one and a half election timeouts, and looks for expired ones only twice a second. |
| Do not ask the coordinator that has just lost the seat | After a restore of etcd it may be the only one that knows. |
| **The rival probes the holder every 100 ms, and frees the seat after six misses. It checks the ledger while it waits for its turn** | Chosen. |

The figures are the highest D less the previous U, with one node, 300 transfers a second and a round trip of 80 ms. Each is one run.

| Event | Before | After | By what |
|---|---|---|---|
| The coordinator is killed | 0.80 s | 0.57 s | The check in advance, and agents wait for the round to begin where they were turned away |
| It is frozen | 4.2 s | 1.0 s, twice | Those, and about 1.5 s by the probes |
| etcd's leader is frozen | 1.9 s | 1.8 s | It is nearly all the election |
| Every 5 s while that member stays frozen | 0.6 s | under 0.2 s | Requests return to the nearest member only once it answers a poll |

etcd's election timeout stays at 1 s, since a shorter one would not hold on a slow link. A request is now sent six times at 400 ms before it backs off, and not three, so that it is not asleep when a late election ends.

**The cost.** Ten small calls a second between two coordinators. One that stalls for 0.6 s loses its seat, and every node then undoes the batch that it is applying.
