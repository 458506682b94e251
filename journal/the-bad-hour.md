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
