# Whoever makes the work waits for it

2027-01-10

## The problem

A bulk statement cost the fleet, and not its author. On real machines one update held other commits for 88 s. Earlier trials, on throw-away code and 3 million rows, had found three queues:

| Queue | Who waits in it | Earlier trial |
|---|---|---|
| WAL on its way to the synchronous replica | Every commit of the node | A gap of 16.9 s behind a link of 15 MB/s, and 0.34 s when paced |
| WAL on its way through the decoder | Every mark, and so the secured watermark | 1.9 s, and 0.25 s |
| Pieces that the twin has yet to apply | Every node's sync points, but only from the commit on | 5.5 s after a delete, and 0.6 s |

Those trials slept between rows whenever any of the three was a fixed number of bytes behind. That slowed an update that needed no pacing by 40%.

## What was chosen

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to wait for the twin | At the end of a statement | Between rows. The twin's backlog delays nobody before the commit, and its report is 0.1 to 0.2 s old, so any window either starves the twin or overshoots. At the commit: other nodes may hold prepared parts by then, which hold marks back and can be given up. |
| What the twin reports | The ids of the transactions for which it needs over 0.2 s more, and has moved within 1 s | Its position in the WAL. A statement that logs mostly index pages, or writes slowly beside busy payments, seems far ahead of a twin that is idle. |
| How far the replica and the decoder may lag | 4 and 16 MB of the transaction's own WAL | Of all WAL. A statement would then wait for other sessions' backlog again after each step. |
| The bound | A credit of twice the time worked, of which at most 0.25 s counts between two looks | A fixed time, which suits no size. The wait for a replica that moves has no bound, since the commit would wait as long. |
| A hook for each row of a query | The function through which the writing node fetches its rows is replaced, at the executor's start | Keeping the real one in a static variable, as the trial did, which misses nested statements and `WITH`. |
| A hook for each row of `COPY` | It is given `WHERE tidemark.pace()`, a stable function | A volatile one ends multi-row inserts. Replacing the table's access method patches PostgreSQL. A timer cannot know that no buffer is locked. |
| `statement_timeout` | No sleep after half of it | Moving the timer, which would break the timeout's promise. A statement that needs over half of its timeout can still be pushed over it. |
| The wait event before PostgreSQL 17 | The name of a lock of ours, so its type is `LWLock` | `Extension`, which five other waits share. |

A small transaction pays for two hooks, one comparison for each row, and one callback. That was not measured by itself.
Once another session has waited for one of the transaction's locks, it never sleeps again. So nobody waits longer for a lock than the unpaced work takes, and a bulk update that meets a payment is not paced at all.

**Pieces are compressed beside the hashing.** A piece drew its number while it was packed, so any open transaction made compression serial. The number is now drawn first. The earlier trial took a rewrite's shipping lag from 2.6 to 1.5 s. It was not measured again by itself.

## A plain index as a spare

The build is announced from the object hook, between the catalog's rows and the scan. Only a transaction's first schema change is, since replaying an earlier one would retire the spare.
The batch waits for a builder that is at work, and for 0.25 s for one that is absent or waits for a lock.

The trial skipped the validating pass because the primary's lock had kept writers out. That is false once the transaction itself writes the table, or the build fails. The options were:

| Way | Verdict |
|---|---|
| Trust the primary's lock | Unsafe |
| Hold a share lock on the standby during the fill | Safe, but apply queues behind it if the primary's build fails, so it needs a watcher, and a flag for the kind of build |
| Compare the pages' LSNs | Hint bits move them on a server with checksums |
| **Look for a row whose `xmin` is not older than the fill's snapshot** | Chosen. It rests on the standby's own pages, and also serves a concurrent build on a quiet table. It costs one pass over the heap, with no sort. |

A partitioned table's indexes are still built in the batch.

## Many tables

A profile of 1,500 tables, each with a serial key and a row, on overloaded cores, in CPU time for each table: the primary 3.1 ms, the standby's backend 5.3 ms, and its agent 2.0 ms.
Of the backend's time, the statement itself is 24%, and Tidemark's helper queries 37%, of which adopting the primary's names is 16%. So the standby is 1.7 times as slow, and its lag grows for as long as the run lasts.
By reading, each batch with a schema change also rebuilds the digests of all tables, and stores a summary with every definition. That part grows with the square of the run, and is what pacing cannot remove. Neither was made cheaper.

A session now earns four times the time of each replicated change, up to 1 s, and spends it before its next one while the twin is half a second behind.

**The goal of 2 s for 18,000 tables was missed** on four overloaded cores. The run was stopped at about 13,000 tables, where age was near 9 s and each table took 19 ms.
The applier's backend was then idle in its transaction in 58% of the samples, waiting for an agent that had used 130 s of CPU against its 78. The largest named part of the agent's profile, 19%, was reading summaries back (`history.ContentsAt`), for the archiver and a verification.
So the next steps are a summary that holds only the definitions that changed, which needs a format, and fewer round trips: there are four for each table, of which two look for lookup tables again.

## Figures

`tidemark-lab bench --workload week --long copy,update,plain-index,delete --rows 5000000`, on 32 quiet cores, with two nodes and their replicas. It is **one pair of runs, and both were overloaded**: they committed 1,300 of 3,000 transfers a second, so neither has a score.

| | Stock, s | Before: time; age; secured age, s | Paced |
|---|---|---|---|
| `COPY` | 11.0 | 11.7; 1.0; 0.5 | 13.3; 0.8; 0.5 |
| `UPDATE` | 27.5 | 41.4; 12.9; 12.7 | 48.2; 2.4; 2.4 |
| `CREATE INDEX` | 4.7 | 7.0; 13.1; 1.5 | 20.3; 3.6; 2.4 |
| `DELETE` | 3.5 | 14.6; 13.1; 1.4 | 21.8; 3.8; 3.6 |

The longest wait of a payment in the update fell from 7.2 to 1.1 s. That run was made before early apply counted its present wait, and the quiet machine could not be had again. The ages of one row include the backlog that the row before had left.

On four shared cores, with 2 million rows and 300 transfers a second, paced only: the plain index reached an age of 0.3 s. The load, the update and the delete reached 2.8, 8.7 and 5.0 s, and their secured ages were nearly as high.
A second run there, sampled by hand, kept the decoder within 31 MB. Its age was 0.3 s at the update's commit and 1.6 s after the delete's, and 3.4 s once amid the update, for a reason that was not found.
The delete slept 7.4 s for 4.2 s of work, which is near its bound.

The last runs were made there with the final code, one with `tidemark.pace` off and one with it on. Both had the spare and the parallel compression, and no violation.

| 2 million rows | Off: time; age; secured age, s | On |
|---|---|---|
| `COPY` | 5.3; 3.3; 0.6 | 8.1; 0.5; 0.5 |
| `UPDATE` | 13.5; 3.2; 0.4 | 16.1; 0.5; 0.4 |
| `CREATE INDEX` | 2.1; 0.8; 0.3 | 2.2; 0.3; 0.3 |
| `DELETE` | 1.4; 6.5; 2.5 | 5.3; 2.8; 0.6 |

**So the goal of 1 s was met in one small run, but not for the delete, and is not shown on 5 or 20 million rows.** The twin needs about 8 s for a delete that the primary does in 1.4 s, so no sleep gives both 1 s of age and three times stock's time. Only a faster apply can.
The slow replica's 0.34 s is the earlier trial's figure. Here only a stalled replica was tested.

## What went wrong

- The twin first judged its speed by the pieces that it had dealt. Its lanes take their first steps at once, so a very slow twin seemed infinitely fast. The wait that is going on now counts too. The test of shortcuts did not pass before this, but its move was also at fault: it slowed both sides, and the twin's four lanes then kept up.
- A test's slow reader slept after each message, keepalives too, and so made the decoder seem stalled on PostgreSQL 18. It now sleeps by bytes, and each statement is tried until it has slept.
- At first every decoder that used the plugin reported its position, a verification's too. A review by a model found that. Only the twin's stream does now. No test shows the difference.
- The whole suite failed on the list of functions that an application may call. `tidemark.pace` was added to it, since `COPY` calls that with the role's own rights.
- The first benchmark ran beside the documents of `week` on one disk. Payments alone overloaded that, and the disk filled after one pair of runs.

## Not built

**A rewrite through a shadow table** was [built later](shadows.md), and [the delete and the many tables](long-statements.md) were taken up again. At the time nothing of it was written, and a rewrite's age is as before. The earlier trial gave 1.0 s in place of 3.3 to 4.2 for `int` to `bigint`. A whole one must compare the shadow's checksum, keep dropped columns' values for reads of the past,
match TOAST and birth values, stay out of dumps, and be dropped by each new session. Index builds and rewrites also still write WAL at full speed, so commits queue behind them at a slow replica.
