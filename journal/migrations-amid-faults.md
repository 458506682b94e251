# Migrations amid the random faults

**The problem.** `check` with no scenario drew every fault but a schema change, and nearly all the late bugs were in schema changes. The random
migrations had their own scenarios, with no probes, no replicas, and no leader moves, lost disks or reshards.

## What we chose

| Option | Why not, or why |
|---|---|
| A migration as one more fault in the draw | It would seldom overlap another fault, and the overlap is the point. Only reasoned about. |
| Migrations all the time | A node that holds a prepared schema change is excused from `early-point`, so that rule would go nearly blind. Only reasoned about. |
| Every other round, flat out | 4 to 7 faults in 3 minutes, with five labs on 14 cores. |
| **Every third round, for 20 s, with 80 ms between a session's statements** | 48 faults in 8 minutes on 3 cores. |

Those two figures also differ in other ways. We first blamed all the slowness on the migrations, but some was the lab's own. It ran on, idle, while
its record was judged, and took the judge's cores for minutes. And each probe of a replica opened a new connection.

The 20 s have a second reason. Under nonstop migrations one copy started five times over, and took 33 s where one try took 5. It did end, and
no run failed for that. But the documents do not promise that it ends, so the check may not ask for it.

**The checksum rule would have gone silent.** The oracle worked out a checksum only for a sync point that held nothing but the payments tables. With one
migrated table there is never such a point again, and no count would have failed. It now hashes every other table too, from `rows_at`.

## What it found

In its first four seeds, **a bug of the replicator's**: a foreign key on one index at the primary and on its equal at the standby, with no copy and no
handoff. `ALTER ... TYPE` remakes indexes in the order in which their rows lie in `pg_depend`, and a vacuum on one side changes that.
[The fix](index-order.md) has its own entry.

Then four mistakes of the check's own, each of which needed a schema change to show:

- **An early sync point that was none,** twice. One statement asked how far a node had applied and whether it held anything prepared. Its snapshot was from
  before `COMMIT PREPARED`, and the list of prepared transactions from after. The archive showed a schema change in both batches.
- **A spoiled spool that nobody complained of.** The agent had wanted a new connection to its paused server, given up, and dropped the spool unread.
- **A copy too many.** After a primary's disk is lost, the failover can also cost other nodes a schema change, and so a copy.
- **A backlog that had to pass through 256 KiB of disk.** We guessed that one frame was too large. The kept spool showed two of 130 KB, one table's rewrite, with the
  next sync point's cut behind them. A spool's limit gives way in that case, and a disk cannot.

## The wrong clock was not safe

`random` now also looks for backends that crashed, and one had: `corrupted double-linked list`. Ten minutes later a seed stalled for good, with a WAL
sender that had stopped dead. Either would be a grave bug in the extension. But both servers had been given a wrong clock, by libfaketime.

That library opens its file at each reading of the clock, and PostgreSQL reads the clock in its handler of `SIGALRM`. We tried stock PostgreSQL, with no
extension, and statements that time out after 1 to 3 ms:

| Clock | Timeouts | Crashes |
|---|---|---|
| libfaketime | 9,908 | 36 |
| True | 13,172 | 0 |
| Ours | 13,208 | 0 |

With statements that read the clock themselves, all four sessions hung in a futex within 3 s. The extension gives its WAL senders a timer that ticks
every second, and the stalled one had stopped within 30 ms of a tick. Its WAL then decoded in 0.35 s on a true clock. We have no stack of either process, so this
is strong evidence and not proof.

libfaketime can cache its file, but that makes the fault rarer and no less possible, and a step would reach each backend at another time. So `lab/wallclock` maps the
offset, and a reading is one load and one addition.

The stall showed something of the replicator, too. An agent waits for ever on a WAL sender that hangs while its server is well, and `status` says that the backlog will clear.
