# Running every test at once

Each package had passed alone. `make test` starts over a hundred labs, and its first runs found faults that no package had shown.
All figures are from 32 cores that other work was using too, at load averages of 200 to 440.

## The scenarios starved

All scenarios ran as subtests of one process. After five minutes, none of the first eight had ended. One had spent over a minute
judging its record. An earlier run had committed 178 of the 1,000 transfers a second that it was meant to offer.

The first guess was the race detector. But the process used only 1.4 cores, and its threads' `schedstat` showed 392 s of running
against 9,689 s of waiting for a core. Linux's autogroups share the cores equally among sessions, and every PostgreSQL backend calls
`setsid`. So eight loads and eight judges together had the share of one backend.

Each scenario now runs as `tidemark-lab check --short`, in a session of its own. That is also the command that replays it. The two
changes were made together, so we cannot say how much each gave: a session each, and no race detector in the load. 56 scenarios then
took 22 to 175 s each, and the suite about 13 minutes, ten labs at a time. Three scenarios are played once more inside the test,
so that the race detector still sees the client under faults.

Switching autogroups off would need root and would change the machine. We did not try it.

## What the runs found

| Failure | Cause | Mended in |
|---|---|---|
| A write lost its connection during `remove` | The check after a commit took the end of the enrolment for a lost reign. Any commit in flight was cut off. | The extension notes a reign that was released under a live lease. |
| One sync point was missing from the archive after `recopy` | A node's seals stand until it greets the coordinator again, and its last marker can arrive after its session has ended. The archive was flushed without it. | The node greets the coordinator, and fetches its last markers, before the flush. |
| A killed server would not start | Pids wrap at 32,768. The pid in its lock file had gone to another process of the same user. | The lab removes a lock whose holder works in another folder. |
| Patroni refused a switchover | It had just restarted the replica to copy the slot, and etcd still said "starting". | The lab waits for what the leader will read. |
| A failover succeeded that was meant to be stuck | The test was older than the refill from the archive. | That test has no archive. |

The first and third now have a test that sets up the race on purpose. The second and fourth are races that were each seen
once. Their causes were read from the logs and the code, and not reproduced.

Two more failures were the checks' own. The growth check restored a sync point under four seconds of retention while newer ones were
still being published, so on a slow machine it had rightly expired. It now stops sync points first. And when a failover lost a
migration that rewrote a ledger, the report rightly listed every row as deleted and inserted, and the oracle took the inserts for
transfers. It now cancels such pairs within a transaction. The same record then had no violations, where it had had 17,044.
