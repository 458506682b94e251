# T4600 A batch that widens a column stores the value in the former type
- **Promise:** S25, "the Go package never stores a value in a column's former type"; `client/transact.go`, "no argument is sent in a type that its column no longer has".
- **Harm:** 12.75 is committed as 12 in a `numeric` column, with no error. A wrong value on the primary, and so everywhere.
- **Takes:** plain use, no fault, one session, the default query mode. One batch has the `ALTER ... TYPE` and a later statement with arguments.
  - `Transact` with `SendBatch`: `[ALTER, UPDATE $1]` is enough.
  - `Commit` (`FORM=commit`): `[UPDATE $1, ALTER, the same UPDATE $1]`.
- **Cause:** in `Transact`, pgx's `DescribeExec` (`client/route.go`) describes the whole batch before it runs any of it, and no count of schema changes is stated. That half is pgx's own behaviour, which the package says it prevents.
  In `Commit`, a statement keeps the types of its first use (`lacks` in `client/prepared.go`), and an attempt that prepares inside its transaction states no count (`prepareAnew`). "Its locks keep its parameters' types" does not hold against the transaction's own DDL.
  It is not one of the known rests of T5108 (PgBouncer, temporary tables, search paths).
- **A rule:** describe each statement in its turn in both, and forget the types after a statement of the batch whose tag is not DML.
- **Counts:** broken 3 of 3 (one with `FORM=commit`), and in a first probe. `CONTROL=1` held 2 of 2.
- **Script:** `T4600-a-batch-that-widens-a-column-stores-the-former-type`, with `support-T4600-client.go`.
