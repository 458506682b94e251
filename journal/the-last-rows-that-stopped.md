# The last rows that stopped the stream

5 January 2027.

[Refusing a row](refusing-rows.md) and [a review](../evidence/review-as-an-application.md) left five kinds of row that committed and then stopped a stream or a copy.
The tests are in `extension/tests/source_rows_test.go` and `internal/replicate/seed/refused_test.go`, and one for each kind failed on the unmended code. We built
only the options that we chose. The others were judged by reading.

## A subscription's rows

They are found in the WAL before the worker commits, as those of `COPY` are. The difficulty was where to start reading, since no hook marks the start of a transaction.

| Option | Verdict |
|---|---|
| From the end of the worker's last transaction | After an idle day that is a day of WAL, or it is gone. |
| Backwards from the commit | Nothing marks a transaction's first record. |
| Refusing subscriptions to doubtful tables | Any table with a `text` column can hold a row that is too long. |
| **From where the worker last asked its connection for a message** | It asks through a table of functions, which we can wrap. |

A worker's transaction that writes to TOAST, or to a table with `jsonb` or a doubtful type, now flushes the WAL once. We did not time that.
We expected `session_replication_role` and disabled triggers to skip the checks too. They never did, and a test now says so.

## The extremes of time

Refusing them would have cost a round trip through text for every `tstzrange`. So the standby takes the text apart, at any depth, but only if it has one of the two strings in it.

## A small row with a huge text

We had thought only of arrays of `numeric`. A `jsonb` of 60 kB does the same, and compresses to fit its page. So does one quote inside 29 nested composite
types, since each doubles it. No single threshold can serve. Each column now has a bound on how much its text can outgrow its stored form, and a row is encoded only if
the sum is over the limit.

Looking for ways round that bound found an older hole. A session that had used a table kept its idea of the columns' types when a composite type deep inside one gained a
field, so a `regclass` there went unchecked. Adding a field now invalidates every table that holds the type.

## A unique index that was built under other settings

Creating such an index, or rewriting its table, now compares every entry. That cannot close the class: `REINDEX`, a new body for the function and `ALTER ROLE ... SET` each change
one side of the comparison, and the last would have to scan every table of that owner. So the standby no longer enforces an index that calls an application's function. It holds
the primary's rows either way, and the checksums prove that. The price is that a promoted standby can have two equal entries in a unique index, where the primary had two rows that
its own `REINDEX` would have refused under the same settings.

On the way we found that the "owner's defaults" were the writer's own if it sent a time zone as it connected, as JDBC does. The server's values are now noted before that.

## Rows from before `init`

Checking every row in `init` would read 40 TB twice. The primary checks each piece as the copy reads it, where the row's `ctid` is known. Letting the standby name the row would
not do: a row that is too long never gets there, and a function in an index fails only after all the rows are stored. While the row is unmended the primary checks only its
table, from that piece on, and takes no snapshot.

Deleting a row that is too long would itself have stopped the stream, because the decoder encodes the old row before the agent can leave the change out. The decoder now writes
stand-ins for it. Our first idea, one fixed stand-in, was wrong: an update from it to itself would fold away in silence. Each now holds its position in the log.

## What the check costs

The check was a SQL function in a condition that the planner adds, so the executor compiled it, checked the right to call it and looked it up for every statement. Where only size matters,
the condition is now a C function that is attached after the executor has started, and it reads the row that is already in memory.

Instructions of one backend, counted by Cachegrind over 4,000 statements in a PL/pgSQL loop, with no network or commit. "Unchecked" is the same table in an excluded schema.

| For each | Unchecked | Before | After |
|---|---|---|---|
| Transfer of `payments`: an update and an insert | 114,600 | 121,000 | 116,000 |
| Insert into its ledger | 50,900 | 57,600 | 52,300 |
| Row of a `COPY`, with a small `jsonb` | 11,300 | 11,400 | 13,400 |
| Insert of a `jsonb` of 90 kB, built by the statement | 45.3 million | 45.4 million | 48.4 million |

So the check was 5.6% of a transfer's executor, and is now 1.2%, counting the new hook's cost to every query. A whole transaction does much more, so the check can explain only part of the
[tenth that we had blamed on it](../evidence/cost-of-the-safeguards.md). The last two lines are the price of the new bound on `jsonb`. A write through a partitioned table's parent still has the
planner's condition, because its partitions are opened only as rows reach them.
