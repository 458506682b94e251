# Replaying a statement without reading the table

5 January 2027

## The problem

The standby replays a statement inside a batch, and no node's sync point is published until it is done. So an index build or a validation on one
shard stopped the whole fleet for as long as it took. On 5 million rows a unique index took age to 11.4 s and an attach to 8.7 s
([the runs](../evidence/week.md)). A shard is 20 times larger.

## Finding the scans

**By statement.** `skip_validation` on a check or a foreign key, a write to `convalidated` or `attnotnull` beforehand, a temporary check for an attach.
I listed these and did not build them. The list has no end: a new partition reads the default one, an attach clones foreign keys, and widening a `varchar` makes
its checks and expression indexes again from statements that PostgreSQL writes for itself, which no hook sees.

**An empty file for the table, while the statement runs.** It needs no hook, but it must know beforehand which tables are read and which are rewritten.
A wrong guess about a rewrite loses the rows. Not built.

**Another table of methods in the relation cache.** Each statement invalidates the entry before it scans, and holding the table open to keep the entry makes
`ALTER TABLE` refuse. I saw that in PostgreSQL's source, and did not try it.

**Wrapping two of the heap's methods** is what we do. All validations begin with `table_beginscan`, and all builds with `index_build_range_scan`. A foreign key is
checked by a query, which the executor's hook runs in no direction. There is no supported interface for the first two. But the pointers are replaced only in the
session that replays, and if that fails the tables are read as before. The one dangerous case is a rewrite, whose scan looks the same. It first creates
a table with `relrewrite` set, and from then on the statement skips nothing.

The limit is for a batch and not for a table, because a thousand partitions of 10 MB are a large table too. Below it, validation still runs. That is a free check of
the replay, and a small index is there at once.

## What an unbuilt index looks like

**Valid in the catalogs, and hidden from the planner.** Dumps and later statements would then need nothing. But `CLUSTER`, `ON CONFLICT`, `amcheck` and a server
without the extension would all trust an empty index. Whatever we forgot would give a wrong answer. Not built.

**Invalid, as in a concurrent build,** is what we do: whatever we forget is slow, or fails. Two consumers need to see it as valid.

- Later statements, such as a foreign key or `ADD PRIMARY KEY USING INDEX`, which follows a concurrent build in the usual recipe. Waiting for the build would put the
  stall back. None of them reads the index, so it is marked valid for that statement alone. A change of type can hand the old file to a new index, so there
  the new one counts as unbuilt.
- `pg_dump`. Writing its statements for the missing index, constraint, comment and attachment ourselves would differ from its text in some version. A setting rewrites its
  queries on `pg_index` instead.

**Starting when the primary begins** was the other idea. It shortens the time for which an index is missing, but it needs a message for a build that may yet fail, and does nothing
for the builds that hide in other statements. It can be added to this design. It was not built.

## Choices in the builder

- It does not wait for old snapshots, as `CREATE INDEX CONCURRENTLY` does, since reports are what a standby is for. It sets `indcheckxmin`, and those snapshots pass the index over.
- It builds a unique index as unique. I expected to need a plain one, against false duplicates. But the build starts only after the statement's batch is final, and from there on
  apply already orders its work so that a built unique index never meets one. The exceptions are those that apply does not enforce either: deferrable ones, and those that call an
  application's function. For the rest, a duplicate means damage, and should be seen.
- If the index that rows are found by is unbuilt, the first delta that has to scan builds it there and then. Building it with the statement would stall every attach of a table that was
  loaded without a key, though most of those never see an update.
- It uses the server's parallel workers. I suspected them of starving apply, and committed a build on one core ("Build an index in the background on one core", reverted
  since). On 5 million rows the highest age during the two index chores was 352 and 439 ms on one core, and 317 and 337 ms with two workers, in one run each. A shorter build
  shortens the time for which a failover closes a table, so the workers stay.

## Figures

All are from a virtual machine of 8 cores that ran all four servers and the load, at 2,000 transfers a second, and it had little CPU to spare.

**`week` as it is,** with the chores `index`, `unique-index` and `validate`. The highest age in each run, in seconds:

| Rows | Index | Unique index | Validate | Longest wait of a payment, s |
|---|---|---|---|---|
| 5 million, while verification still held long snapshots | 2.04 | 1.63 | 1.23 | 0.09 |
| 5 million | 1.54 | 1.77 | 1.23 | 0.04 |
| 5 million, the builder on one core | 1.85 | 1.24 | 0.33 | 0.27 |
| 5 million, once large values were no longer shipped | 1.28 | 0.20 | 1.20 | 0.05 |
| 20 million, likewise | 1.31 | 1.39 | 1.30 | 0.14 |

In one more run at 5 million rows, `attach` took age to 0.21 s and `detach` to 0.29 s, and no payment waited over 0.011 s for either. None of these runs had stock PostgreSQL beside it.

Most of that is not the chores. Some of `week`'s clients pause for 2 s in the middle of a commit, which takes age to about 1.2 s at any time, and in runs this short
verification and base backups never rest.

**The statements alone.** For these I switched off the pausing clients and the background scans, and added some statements, in a copy of the benchmark that is not
kept. The builder ran on one core. One run at each size. Stock PostgreSQL was run only at 5 million rows.

| | Age, ms: 5 million | 20 million | Wait, ms: 5 million (stock) | 20 million |
|---|---|---|---|---|
| Nothing, for 8 s | 213 | 492 | 14 (6) | 209 |
| 16 `COMMENT`s in 8 s | 281 | 273 | 16 (10) | 45 |
| An index on each of four partitions, concurrently | 352 | 351 | 21 (6) | 36 |
| A unique one | 439 | 523 | 68 (38) | 238 |
| Add a check `NOT VALID`, and validate it | 241 | 284 | 2,030 (3) | 68 |
| `SET NOT NULL` | 182 | 360 | 5 (3) | 16 |
| Add a foreign key, which blocks writes | 228 | 263 | 1,270 (3,623) | 3,648 |
| Add a unique constraint | 193 | 154 | 16 (6) | 30 |
| Attach a table that lacks the key and a matching check | 243 | 213 | 17 (12) | 18 |
| Detach | 201 | 154 | 362 (7) | 5 |
| Detach concurrently | 222 | 174 | 9 (4) | 3 |

Age no longer grows with the table. At 20 million rows each partition's index took 4 to 13 s in the background.

Three waits at 5 million rows miss the target of 0.1 s over stock: 2,030, 362, and the 265 ms above. I did not find their cause. All were statements that need an exclusive lock, on
tables that had just been loaded, and PostgreSQL cancels an autovacuum only after a second, which would fit the first. Those logs were not kept. In later runs I sampled who blocked
a statement, and it was always an autovacuum, for up to a second, but no payment was behind it then. The 238 ms at 20 million rows is about what a payment waited while no statement ran.

**A prepared batch** waits for its sync point before the next can start. With two schema changes a second the highest age was 281 and 273 ms, against 213 and 492 ms with none. So it costs at most about one
publication, and I left it. Applying later batches on top of one that may be rolled back would need them to share its transaction.

## What I got wrong

- I thought that only unique indexes mattered after a failover. A plain index refuses rows too, through an error in its expression or an entry that is too large, and the twin
  has it. The promoted server now works out the entry of each new row.
- It did so only for B-trees, and only until the index was ready. GIN, GiST, SP-GiST and BRIN have limits too, and a statement that began before the index was ready stores nothing in it.
- A switchover looked only at the standby, so a long concurrent build could end on the primary just after that look. Asking again once writes have stopped would stop all tables for the sake of one.
  It now waits for the primary's build too.
- Capture took every invalid index for a local object, because the standby used to lack those. On a promoted server, `DROP INDEX` of an unbuilt one was therefore not replicated.
  `TestAPromotedServerClosesOnlyTheTablesThatLackAConstraint` found that.
- I took the two heap methods for all. A hash index sizes its empty buckets by a third, and a new enum label made replay rebuild indexes by itself. Both now wait for the builder too.
- The builder first belonged to the agent's duty. A failover starts several duties, and each began the build again.

## Readers

`agent.reader_patience` was 2 s for each lock, so a statement on five partitions could wait for five readers in turn. It is now 0.5 s for a whole batch.
