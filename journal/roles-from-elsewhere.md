# Changes to roles from another database

2027-01-04

## The problem

Roles belong to the whole server, and tools such as `createuser` connect to `postgres` to change them. A slot decodes only the transactions of its own database, so we refused that.
`ALTER DATABASE ... SET` and grants on the replicated database were not even refused: made from elsewhere, they were silently missing on the standby. And on the standby side nothing fenced a change to a role.

## Options

Only the last was built.

- **Write a message for the other database's slot.** The decoder also goes by the database in the commit record, and drops the whole transaction.
- **Forward the statement** over a connection or a worker. It would commit though the client's transaction rolled back.
- **Compare the roles with a copy of them,** and log the difference. The copy must be kept in step with statements in the replicated database, and made at enrolment and at each promotion. And every kind of shared object needs its own comparison.
- **Leave a note in a catalog that all databases share.** The note commits or rolls back with the statement. A transaction in the replicated database deletes it and logs it, again atomically.

The catalog is `pg_shseclabel`, under a class that no real label has, so dumps and `pg_seclabels` pass the notes over. That is a use which PostgreSQL does not intend. Anybody may read that catalog, so a note holds no verifier; it is read from
`pg_authid` when the note is logged.

## Order

A migration may use a role a millisecond after it was made. So every schema change first logs the notes, and a lock keeps new ones out until it commits. The first draft deleted them in a SQL function, which under
`REPEATABLE READ` would have used the migration's old snapshot and missed them. The test has that case.

A switchover must not lose an acknowledged change, and nothing can be logged once the node has stopped taking writes. So it stops them while it holds that lock and sees no notes. A copy takes its snapshot in the same
state, or its stream would repeat what it holds. After a failover, notes that are left count as a lost schema change.

## Wrong guess

We converted a note to UTF-8. A role named `zoë` from a LATIN1 database then had different bytes on the two sides, because shared catalogs have no encoding and the primary keeps the bytes as they came. Such a statement is now refused.
So is a rename, since stored `regrole` values change their text, and that session cannot log the tables that hold them.
