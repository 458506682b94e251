# Shipping and applying a large transaction while it runs

2027-01-05.

## The problem

PostgreSQL hands a transaction to the plugin at its commit, and every later commit of the node waits behind it. In [`week`](../evidence/week.md) an insert of
2.5 million rows took sync point age to 9.3 s, and an update of them to 13.1 s. The secured watermark waited too, so a failover in that time would have lost
ordinary payments that had committed seconds before.

## Shipping

The plugin now has PostgreSQL's streaming callbacks. The questions were where the pieces wait, and how a savepoint takes some of them back.

**Where the pieces wait.** We weighed two places, and built only the second.

| Place | What follows |
|---|---|
| Among the spool's other frames, with a window of timestamps that stays open until the commit | The spool frees its files from the front. One transaction that sits open for an hour would keep every frame of that hour, and each batch would search through them. |
| A file for each transaction, and one frame for its outcome among the others | The outcome has an ordinary timestamp, so narrowing, freeing, holes and the secured watermark needed no new rule. The reader expands it into its pieces. |

The file of pieces goes with the file that has the outcome, and not when the outcome is published. Otherwise an agent that restarts would find an outcome with no pieces,
take it for a hole, and report too little as durable.

**Savepoints.** PostgreSQL's own protocol gives each change its subtransaction's id. That is not enough for us, because the callback for a logical message is not told its
subtransaction, and our schema changes are messages. But whatever a transaction logs between a subtransaction's first record and its abort belongs to that subtransaction or
its children. So an abort is a range of LSNs. The primary's agent keeps a tag of 20 bytes for each run of changes, and subtracts the runs in that range.
We could have let the standby hash the rows that it skips, and kept nothing on the primary. The checksums would then agree even if it skipped the wrong rows.

**What cannot be streamed is sent the old way.** Pieces cannot wait for room in the spool, because the cuts that free it come behind them. So the twin says how much room it has, and
a transaction that outgrows that ends the stream. The next stream waits for commits, and the old path for a transaction larger than the spool takes over. The same happens on any
error in the decoder, which now meets rows that are rolled back later.

### What we got wrong, or found in PostgreSQL

- We first streamed only on 15.20, because our correction of [an older decoder's flaw](newer-versions.md) ran at the commit, which is now too late. Then we saw that the machines for measuring
  run 15.18, as many fleets will. The correction now runs when the savepoint is rolled back. Its test passes on 15.18, and the old one is gone.
- Each streamed block overwrites the transaction's origin, which is how we know that a commit has a timestamp. The plugin reads it from the commit record.
- PostgreSQL reports a subtransaction's abort only if it has flagged it as streamed, and it does not flag one whose changes were all read back from disk. That happens after a
  reconnect. The plugin sets the flag itself, and its test fails without that.
- On a server with assertions, `large-transactions` aborted the WAL sender: PostgreSQL flags a subtransaction with no changes as written to disk, and then asserts that it has a last position.
  Without assertions that does no harm. The plugin gives it one, and the same seed then passed.

## Applying

The standby stores the rows in several open transactions, and the batch that comes to the outcome commits them.

**History under an id** turned out to need no new format. A lane files its history under U = -1, where only that lane can see it, and updates those rows just before it commits. The deltas are out of
line, so that is one small row for each step. Reads at D, undo, verification and the archive never learn that anything was applied early.

**Lanes cannot see each other's rows,** so a row that is inserted and then updated must come to the same lane. Batches cut a chunk into runs of neighbours, which would not do. Rows are dealt by key, a thousand
consecutive numbers at a time, so that lanes seldom share a page.

**It is a guess.** Every old and new row is checked by the extension as always, so a guess that ends without an error is right. It is given up if anything waits for a lane's lock, which a connection asks every 50 ms.
In one run of the scenario `large-transactions`, with 256 transactions that are made to be awkward, guesses were given up for each of these reasons: a savepoint was rolled back, the transaction or its batch changed the schema, a
unique value passed between lanes, a lane waited for a lane, and a batch waited for a lane.

- We believed that a unique value could not pass between lanes unnoticed. It can while the index is [unbuilt](background-indexes.md). The rows were right, but the lanes' history has no order, so once the
  index was built the batch could not be undone, and the next session failed for good. A guess now ends at a table whose unique index is unbuilt.
- We believed that an idle lane held no snapshot. The test said otherwise: in the extended protocol, a query's portal keeps its snapshot until the next statement. Each step now ends with a `SET`.
- The lane's transaction id still holds back the pruning of hot rows, exactly as the transaction does on the primary. So a guess ends after a minute of silence.
- The standby advances its own slot every second, and each advance reads the log from the oldest open transaction. We first left the slot alone while there was a guess.
  Three statements in a row then kept 9 GB of WAL on the standby. Now it rests ten times as long as its last advance took.

## The profile

We profiled one statement of 2.5 million rows, with nothing else running. The figures are seconds of CPU.

| | Insert | Update | Delete |
|---|---|---|---|
| The statement itself | 10.3 | 13.3 | 5.6 |
| WAL sender, at first | 5.5 | 9.7 | 6.0 |
| WAL sender, reading ahead | 2.4 | 3.9 | 3.0 |
| The primary's agent | 4.1 | 6.5 | 4.1 |
| The standby's agent, with its archive | 6.8 | 12.6 | 9.4 |

- **The WAL sender's largest cost was not decoding.** It polls its client with a system call before every record of the log. It now decodes up to 128 records between two polls (`rows/read_ahead.c`).
- **The primary hashed 2 KiB for each image and sent 16 bytes of the sum.** It now computes only the tag: 0.48 µs against 0.88 for a row of 110 bytes, on a busy machine. We had expected more, but absorbing the row costs the same.
- **Compression** was then most of the primary's agent, so three pieces are compressed at once.
- Folding did not show in the profile, and we left it alone.

## Results

One statement on a table with a primary key, on a virtual machine of 8 cores with both clusters and no other load. Age is from the commit to its sync point. Each figure is of one run.

| Rows | Insert: own time, age | Update | Delete |
|---|---|---|---|
| 2.5 million | 9.4 s, 0.27 s | 12.8 s, 0.57 s | 4.9 s, 3.7 s |
| 10 million | 45 s, 0.42 s | 63 s, 0.66 s | 22 s, 14.3 s |

A delete is cheap on the primary, which scans. The standby must find each row by its key and write it to history, so it falls behind.

`week` on the same machine is harder, because its payments, verification and base backups alone keep the 8 cores nearly busy, and the load average was 23 to 30. These runs did only
the three bulk chores, on 2.5 million rows of a table of 5 million, and each had a window of 5 or 20 s. Each cell has the statement's own time, the highest sync point age, and the highest age of the secured watermark.

| Transfers a second | Insert, s | Update, s | Delete, s | Secured p99, s |
|---|---|---|---|---|
| 2,000, before reading ahead | 20.8, 1.5, 1.5 | 22.2, **4.8**, 2.2 | 7.6, 8.3, 5.4 | **4.9** |
| 2,000 | 29.1, 1.4, 1.3 | 24.5, 4.0, 1.4 | 7.8, 6.5, 4.7 | **4.4** |
| 500 | 25.3, 1.4, 1.4 | 25.5, 2.1, 1.1 | 6.3, **8.6**, 5.4 | **4.9** |

The aims were 2 s plus a tenth of the statement's time for the first two, 2 s plus its time for the delete, and 2 s for the secured watermark. Bold figures miss them.

**The secured watermark misses its aim during the delete, and only then.** The WAL sender is one process, and on this busy machine it took about twice as long for a deleted row as the statement did. Both had the same share of a core. Its profile is
flat: 52% in PostgreSQL, 22% in the plugin, 14% in the C library and 12% in the kernel, and no function above 9%. With cores to spare it was 0.9 s behind after 2.5 million rows, and 2.2 s after 10 million. Watermarks come through the same
decoder as the rows, so only a second decoder for large transactions could remove this. We did not try smaller blocks, which might stay in the processor's cache.

In the second run, 42 transfers were refused and commit p99 was 8 s in the window before the bulk work began. We did not find the cause, and did not see it again.

With a table of 20 million rows, at 2,000 transfers a second, the insert of 10 million took 83.6 s. Age was at most 1.6 s, and that of the secured watermark 1.5 s. The delete that followed filled the disk of 24 GB, which
both clusters shared, and the servers stopped. So that run has no score, and we have no figure for an update or a delete of that size under load.
