# Large values out of the WAL

2027-01-08

## The problem

Under `REPLICA IDENTITY FULL` an update logs every out-of-line value of its old row. One that added 1 to a number beside a document of 40 kB wrote 40,399 bytes of WAL on the primary,
and 38,784 more on the standby, even after [the stream had stopped carrying the value](a-checksum-that-can-lose-a-column.md). In the first run of `bad-hour` the primary committed
5,962 of 10,000 transfers a second. By arithmetic those values were 44 MB a second, written again by every replica and on both sides.

## The options

| Way | WAL for one update | What speaks against it |
|---|---|---|
| `FULL`, as before | 40,399 B | The size. |
| Replace two of the heap's methods (built in b9a495a, not measured again) | 209 B beside 8 kB | It writes to read-only memory in every process, and code that goes round it stops the stream. |
| A trigger and a message (likewise) | 249 B beside 8 kB | `DISABLE TRIGGER ALL` stops the stream. |
| The key as the identity, in the catalog | Not built | Rejoins, verification and apply's check all need the old row. |
| A narrower identity for one row, in the process's own relation cache (chosen) | 265 B, and 841 B on the standby | It leans on how `ExtractReplicaIdentity` reads that cache. |

The two figures beside 40 kB are each from 8,000 updates of 500 rows by `pgbench`, with the commit, on a lab of one node. They do not depend on the machine's load.

The chosen way fails safe. The catalog still says `FULL`, so a path that it does not know, or a rebuilt cache entry, logs the whole row as before. It writes no record of its own, so
savepoints, spills and prepared transactions need no code. The one danger is a list that outlasts its row and meets a delete. Apply would then refuse the old row, and nothing would be wrong in silence.

## Wrong guesses

- That the plan tells which values stay. A trigger that sets `updated_at` is common, and could set any column. The rows themselves are compared, by their pointers.
- That a list of all the other columns would do. PostgreSQL asserts that none of them is NULL, and logs no old row if none has changed. So the list has only those that are not NULL,
  and a reference to the whole row, which always counts as changed.
- That only the stream reads the log. A rejoin's undo worked as it was, but its report printed such a value as null in a very long row. And the sketch by which `verify --deep` names
  rows counts whole images, so it now finds each value in a later change or in the stored row.

## What it leaves

Another consumer of the log, such as Debezium, sees `FULL` and may rely on it, so its slot or a publication turns this off. A slot on a replica of PostgreSQL 16 or later, for a plugin that needs no
publication, cannot be seen from the leader. It would get NULL for such an old value. `MERGE` is left out, because it can delete a row right after an update that found its row gone.

## An independent review

No way was found in which the list meets a delete or another row. Cascades, upserts, `MERGE`, errors, savepoints and updates that waited were [run under load](a-checksum-that-can-lose-a-column.md#an-independent-review).
Rules, row security, inheritance, cursors and a subscription's worker were only read.
