# The bad hour

2027-01-08

## The problem

Every figure for age came from a healthy fleet. The workload `bad-hour` was built first, so that each change could be measured against it.

## Choices

| Question | Chosen, and why |
|---|---|
| Do chores and events overlap? | No, they take turns. Otherwise an event is charged with a chore's age, and a leader's death fails the chore. The fault check `chores` covers the overlap. |
| How long is "the move" on PostgreSQL alone? | It is the gap that a probe sees on a plain lab. Timing it within the run would hide a shutdown that Tidemark slows. |
| Which rate must a run hold? | That outside the events. A dead leader drops transfers whatever replicates it. |
| How does a machine die? | Its processes are killed, so peers get a reset. Silence is harsher, but the load's own patience of 10 s would then be what is measured. |

## The baseline

This is 75ee1751 on 32 cores and one disk, at 10,000 transfers a second, with 1 million rows and `--for 3m`, which makes each absence 9 s. **It has no score:** the primary committed 5,962 a second.
PostgreSQL alone had a commit p99 of 1,067 ms there. Two more runs failed, because the first had kept its record and the disk filled.

| Event | Age (s) | Secured age (s) | Gap (s) |
|---|---|---|---|
| A standby's leader dies; its replica dies | 34.1; 26.6 | 26.5; 10.4 | 0.5; 0.5 |
| A planned move on the standby; on the primary | 6.1; 12.1 | 2.0; 12.1 | 0.4; 10.5 |
| The primary's leader dies | 14.2 | 14.2 | 14.0 |
| An agent restarts on the standby; on the primary | 2.4; 2.2 | 1.6; 1.8 | 0.1; 0.1 |
| The coordinator dies; etcd's leader dies | 2.5; 5.6 | 1.8; 2.4 | 0.4; 0.2 |
| Resharding; a burst; the bulk update | 2.9; 15.0; 7.5 | 1.4; 3.0; 5.3 | 0.0; 0.8; 0.2 |
| A switchover | 4.6 | 4.1 | 1.0 |

Age was over 1 s for 245 s. The unique index took it to 18.5 s, and the new column to 14.2 s.

## After the first changes

At a4b11603, `week` at the same rate, with 2 million rows, no bulk work and `--for 45s`, gave an age of 149 ms at the median, 568 ms at p99 and 857 ms at most. Commit p99 was 1,574 ms,
and the four plain concurrent builds took 51 s where the unique ones took 4.5 s. Neither is explained yet.

That is one run, and no comparison. The time limit of 185 s was a wrong guess: two more runs, and all three of d7e65c0c, had not ended by then.

The agents need nearly twice d7e65c0c's CPU on `payments`. In a profile at 6,000 transfers a second, two fifths of a primary's agent went to answering its neighbour's datagrams, and an eighth
of a standby's to hashing.

## With the automatic failover, at a low rate

Three runs of 4978ca28 at 1,000 transfers a second, for 140 s, with no chores, bulk update or stock pass. So they have no score, and cannot be compared with those at 10,000. The first two had a contended host.

| | | | |
|---|---|---|---|
| Seconds over 1 s | 13.2 | 12.6 | 8.0 |
| p99 age outside the events, ms | 398 | 342 | 284 |
| Commit p99, ms | 9,111 | 1,439 | 15 |
| A switchover's highest age; its gap | 910; 797 | 795; 579 | 654; 462 |
| The automatic failover's gap | 7,743 | 8,048 | 8,169 |
| A planned move on the primary; on the standby (both missed) | 2,255; 1,954 | 2,506; 1,401 | 2,044; 1,404 |
| Seconds for which no failover was ready | 51.5 | 28.8 | 20.3 |

## With 5 million rows, on an overloaded machine

One run of 4978ca28 with `--for 6m` and the seed 2713706287, on 24 cores at a load average of 218. **It has no score:** only 6,959 of 10,000 transfers a second were committed.
A run of 20 minutes was stopped, because it had taken 47 GB in 7 minutes.

| Event | Age, ms (goal) | Secured age, ms (goal) | Gap, ms (goal) | Seconds over 1 s | |
|---|---|---|---|---|---|
| `primary-agent-restarts` | 1,292 (1,500) | 1,222 (1,500) | 20 (250) | 0.3 | met |
| `reshard` | 392 (1,000) | 322 (1,000) | 30 (250) | 0.0 | met |
| `standby-leader-dies` | 3,962 (5,000) | 922 (1,500) | 72 (250) | 3.0 | met |
| `bulk-update` | 8,228 (2,000) | 3,201 (1,500) | 1,573 (250) | 20.7 | missed |
| `standby-agent-restarts` | 1,148 (1,500) | 1,038 (1,500) | 52 (250) | 0.3 | met |
| `standby-leader-moves` | 11,532 (1,000) | 11,402 (1,000) | 123 (250) | 13.2 | missed |
| `coordinator-dies` | 2,839 (1,500) | 2,839 (1,500) | 756 (250) | 2.2 | missed |
| `standby-replica-dies` | 2,552 (1,500) | 2,422 (1,500) | 1,058 (250) | 1.7 | missed |
| `switchover` | 1,099 (1,000) | 979 (1,000) | 964 (1,000) | 0.1 | missed |
| `primary-leader-dies` | 8,542 (9,000) | 8,542 (9,000) | 8,248 (9,000) | 8.0 | met |
| `primary-leader-moves` | 3,073 (1,000) | 3,073 (1,000) | 2,491 (1,000) | 2.2 | missed |
| `etcd-leader-dies` | 1,850 (3,000) | 1,720 (3,000) | 81 (500) | 1.1 | met |
| `burst` | 2,771 (1,000) | 2,562 (1,000) | 537 (250) | 2.0 | missed |
| `failover` | not judged | not judged | 8,145 (10,000) | 0.0 | met |

Age was 221 ms at the median and 8,248 ms at p99, and over 1 s for 72.7 s of 412. Outside the events p99 was 1,957 ms. The check of 5 sync points found nothing wrong.

### A stream that restarts soon after bulk work reads it again (not mended)

`standby-leader-moves` stopped sync points for 11.5 s, although the new leader was up after 1.4 s. The new stream decoded 2.6 GB of a bulk update, and sent none of it.
The first guess was a slot that was stuck. But the log of the primary's replica, which copies the slot, shows its confirmed position moving:

| Time | Confirmed | `restart_lsn` | |
|---|---|---|---|
| 22:09:00 | 0/BB7E88F0 | 0/B1A06238 | The update is open. |
| 22:09:26 | 1/44A11E38 | 0/B1A06238 | Sync points stand from about :21 to :29, while the standby finishes it. |
| 22:09:38 | 1/4D78E488 | 0/B1A06238 | This is about where it committed. The stream ends at :43. |
| 22:09:56 | 1/6A18CF78 | 1/4AD81C80 (the replica's) | The new stream has caught up. |

The holdback keeps the log until the archive is 2 s beyond it, for at most three times `archive.every`, which is 15 s. And `restart_lsn` passes a transaction only once a record of
running transactions *after* its commit is confirmed. The next batch ended at about :29, so the slot was due to move at about :44. This is read from the logs and the code. It has not been reproduced,
and the archive's own progress was not recorded.

The holdback's bound of 256 MiB did not help. It counts the log between commits, and not what an open transaction wrote before them.

| Option | Why not |
|---|---|
| Hold nothing without need once a large transaction has committed | A restart costs as much while the update runs, so this cuts the exposed time only from about 51 s to 40 s. In return, a node that loses its disk together with its partner could not salvage those sync points, at the very time when the archive is furthest behind. |
| Make the next segment due at once | It gains `archive.every` at most. After a stall of 8 s one is due anyway. |
| Let the plugin drop the changes of transactions that committed before the stream's start | This gives up no copy. The replica passed over the same log in about 3 s without decoding rows. But it needs a durable list of those transactions, and a wrong entry would lose one. It is the one to build. |

### The resolver's lost races (mended)

The primary's servers logged 4,405 errors in 7 minutes because a slow client ended its prepared part just before the resolver did. The agent also claimed to have finished such transactions, some three times.
Now the resolver's sessions keep errors out of the server's log, since the agent reports those that matter, and the agent names only what it has ended. A look before each try would not close the race.
Nor should the extension drop the error for internal sessions: an operator who mistypes an identifier needs it.

### Why no failover was ready

That was so for 89.6 s, and the run did not record why. The benchmark now logs each change of the objections. A run of 317c68fb with the same seed, at 300 transfers a second on 4 contended cores, was unready for 59.8 s of 257:

| Objection | Seconds, about | When | True? |
|---|---|---|---|
| `no_replica` | 42 | A standby's node had lost its only replica, or that was catching up. | Yes. That node would stay closed. |
| `unseen` | 8 | A standby's agent was down. | Yes. |
| `loss` | 7 | A standby's leader was moving, or a switchover had no sync point yet. | Yes. |
| `unfit`: no quorum of etcd | 7 | Twice, with every member up. | No. `status` gives etcd 1.5 s, and the load average was about 200. |

The last is left as it is, since `status` must answer within two seconds and cannot tell a slow etcd from an absent one.
