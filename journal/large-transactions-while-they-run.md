# Shipping and applying a large transaction while it runs

2027-01-08

**The problem.** PostgreSQL hands a transaction to the plugin at its commit, and every later commit of the node waits behind it. An update of 2 million rows took the age of the
secured watermark to 4.8 s, so a failover in that time would have lost ordinary payments that had committed seconds before. Sync point age went to 6.3 s.

## Shipping

**Where the pieces wait.** An earlier attempt (b9a495a) built the second of these, and this one the first.

| Place | For | Against |
|---|---|---|
| Among the other frames | Syncing, relaying, signing and the second spool need no new path. | Files are freed from the front, so an open transaction keeps all that follows its first piece. |
| A file for each transaction | An idle transaction keeps only its own pieces. | A second kind of file to sync, recover, relay and clean up. |

The twin keeps what an open transaction holds up to half of the spool, which is 2 GiB by default. Beyond that it sends the transaction after its commit. A count of the spent entries at the front
keeps batches from searching them.

**Who decides on a block.** PostgreSQL streams when `logical_decoding_work_mem` is full, and 64 MB hold up the marks for too long. With a small setting, every small transaction is streamed while a large one is in the middle
of a row with a long value, and the large one goes to disk. So the plugin lowers the limit for one call, when a transaction has 4 MB and is between rows (`decode/steer.c`). Later blocks have 1 MB, and grow with the number of
subtransactions, since each block costs a pass over them.

**Savepoints.** The callback for a logical message is not told its subtransaction, and schema changes are messages. But whatever a transaction logs between a subtransaction's first record and its abort belongs to it. So an abort is
a range of LSNs. The primary's agent keeps a tag for each run of changes, and drops the runs in that range. If the standby hashed the rows that it skips instead, the checksums would agree even if it skipped the wrong ones.

**The way back.** Whatever is doubtful ends the stream, and the next one sends the open transactions whole. The plugin turns pieces on again by itself, at the first mark after those have ended. The earlier attempt broke the stream
a second time for that. The same option keeps pieces out of the part of a stream that overlaps a copy, so an outcome needs no list of tables to leave out.

**What reading PostgreSQL showed.**

- If a look-up in the catalogs finds that the present subtransaction has aborted, the rest of the block is thrown away. That includes the snapshots by which the decoder learns of other transactions' schema changes. We did not
  provoke a misread row, and do not want to: such a transaction is sent again whole if it commits.
- A subtransaction that was read back from disk is not flagged as streamed, so its abort is not reported. The plugin sets the flag.
- Each block overwrites the transaction's origin, which says whether a commit has a timestamp. The plugin reads the commit record.
- A WAL sender polls its client before every record, which took as long as decoding in the earlier attempt. It now decodes 128 between two polls (`decode/read_ahead.c`).

## Applying

The standby stores the rows in several open transactions, and the batch that comes to the outcome commits them. A lane files its history under U = -1, where only it can see that, and updates those rows just before it commits.
So reads at D, undo, verification and the archive never learn that anything was applied early.

Lanes cannot see each other's rows, so rows are dealt by key, a thousand consecutive numbers at a time. A piece waits until the commits before it in the log are applied. Every old and new row is checked by the extension
as always, so a guess that ends without an error is right. In a run of `large-transactions`, whose 210 transactions are made to be awkward, guesses were given up for a schema change (18), a rollback or a new stream (17),
a savepoint (16), a row or a unique value that was not as expected (18), and a lock (7).

The standby's slot is advanced every second, and each advance reads the log from the oldest open transaction. During a guess it rests nine times as long as it worked.

## Results

`scripts/bulk-statements` on 2 million rows. Both clusters shared four cores of a busy machine, and each figure is of one run. A cell has the statement's own time, the highest sync point age,
and the highest age of the secured watermark, in seconds.

| | Before | Shipping alone | With applying |
|---|---|---|---|
| Insert | 6.8, 5.3, 4.7 | 5.6, 3.0, 0.34 | 6.7, 0.8, 0.30 |
| Update | 7.3, 6.3, 4.8 | 6.8, 6.0, 0.24 | 8.5, 2.0, 0.39 |
| Rewrite | 2.4, 10.2, 8.3 | 2.5, 8.0, 1.3 | 4.1, 9.5, 3.0 |
| Delete | not measured | 0.8, 3.4, 1.1 | 1.4, 4.2, 2.3 |
| `VACUUM FULL` | 1.5, 0.14, 0.14 | 1.7, 0.17, 0.17 | 2.0, 0.14, 0.14 |

The only run on 5 million rows shared its cores with the whole test suite, at a load average of 200. The insert gave 21, 0.6 and 0.5; the update 29, 12.9 and 5.2; the rewrite 8, 44 and 6.5; and the delete 5.6, 23 and 6.8.

**The aims are missed** by the rewrite and the delete at both sizes, and by the update of 5 million rows. For the delete, applying early made the watermark worse. We suppose that the standby's lanes took the cores of the one WAL sender, which
separate machines would not show, but have no profile to prove it. A rewrite changes the schema, so it is not applied early at all.

100,000 subtransactions of 1.5 kB each (U6) gave 1.5, 1.1 and 0.6. Refreshing a view of 3 million rows (Q16) kept age at 63 ms.

**Tests.** `TestRowsPluginStreamsWhatItWouldSendAtTheCommit`, `TestAnOpenTransactionCountsWhatWasNotRolledBack`, `TestNoFaultRepeatsOrLosesACommit`, `TestALargeTransactionIsAppliedWhileItRuns`, and the scenario `large-transactions`.

## An independent review

The short form of `large-transactions` passed with the race detector, beside the second spool. The values of a dropped column that a lane saves are filed under the drop's own U, so an adoption need not move them. They commit or
roll back with the rows. Omitted values are markers inside the lane's deltas, and move with those. `TestAStaleReplicaSealsOnlyWhatWasPublished` reads the past across a large transaction with both.
An abort in the middle of a block, and a spool that opens without its first pieces, were only read.
