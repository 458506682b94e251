# Messages that nobody else can write or read

4 January 2027.

## The problem

Our watermarks, statements and the rows of altered tables were logical messages whose prefix held a secret. Every consumer of the log is
shown a message's prefix. So any role with `REPLICATION` could read the secret, forge a statement, and be a superuser on the standby. A
change-capture tool was also sent the rows of tables that were not published, and the verifiers of passwords.

## The options

Only the last was built. The others were ruled out by reading PostgreSQL's decoder.

| Option | Why not |
|---|---|
| Encrypt and authenticate the messages | A role with `REPLICATION` can take a base backup, and so has any key that survives a restart. |
| Refuse `pg_logical_emit_message` with our prefix | It stops forging, if no way round is missed, and does nothing about reading. |
| Rows in a table of ours | A heap write and a vacuum for each of 50 watermarks a second. |
| A resource manager of our own | A replica without the library could not replay it. |
| **A message with no database** | |

SQL always stamps a message with the caller's database, and the decoder drops those of other databases before any plugin hears of them.
Ours have none. No callback of a plugin comes before that test, so we wrap the decoding function in PostgreSQL's table of resource managers.
For our plugin it gives our messages the database and takes it from all others. There is no secret any more. The table is exported and
writable since PostgreSQL 15, but meant for adding entries, so this is an internal that we rely on.

The same wrapper hides the origin in which a commit [carries its timestamp](commit-path.md). `pgoutput` asserted that it never sees that
origin, and we had [taken the assertion out](newer-versions.md) of our builds. We had also missed that `test_decoding` with `only-local` was
sent no transaction at all.

Our plugin itself now decodes only for a superuser. A role with `REPLICATION` can still read every file, and can drop or advance our slot,
which is noticed and costs a copy.

## Three other ways in which ordinary tools broke the log

**`REINDEX` while the decoder was behind** stopped it for good. PostgreSQL reads a catalog from its present file under a historic snapshot,
but not the index of a user's catalog table. We read `tidemark.tables` without the index now, and remember where each row was, so that a
session scans it about once and not once for each table.

**`pg_repack`** swaps the files of a table and its copy, and drops the copy. We read the copy's rows to log their deletion, from a file that its
columns did not describe. In our test the old build crashed over 2,000 times in seven minutes, as `pg_repack` kept trying to clean up. Keeping all of the
`repack` schema local would leave the standby, after a failover, with a trigger that writes to a table that it lacks. So all its objects
replicate, and only the copy's rows do not. A repack then sends none of the table's rows over the link.

**A publication with a column list** makes PostgreSQL refuse updates under `REPLICA IDENTITY FULL`. Editing the relation cache's answer would make
it work until an invalidation came at the wrong moment, and then fail a payment. We refuse whichever comes second, the list or `init`.
