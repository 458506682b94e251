# When PostgreSQL goes by an order that the two sides do not share

## The problem

Replaying a statement is right only if it makes the same choices on both sides. Some go by the order of OIDs, or of rows in a catalog.
We [steered them](schema-changes.md#two-equal-indexes) by hiding every index but the one that the primary had taken, and knew of one gap:
after `REINDEX CONCURRENTLY`, an attach that takes both of two equal indexes can pair them crosswise.

We had filed that as a corner. Then we wrote a test for it: eight tables, 150 statements a seed, and a comparison after each. **13 of 24 seeds
failed,** and 14 with changes of type among them. At the same time `random` began to draw migrations, and found a case with no `REINDEX` at all.

| What differs | Why | What followed |
|---|---|---|
| The order of a partition's indexes | `REINDEX CONCURRENTLY` is not replayed | Indexes below the wrong parent. A later drop takes the wrong one, or stops the stream. |
| The order in which a change of type makes things again | It is that of their rows in `pg_depend`, which vacuum shuffles | A key on the wrong index; partitions' indexes with each other's names; a name that is needed twice |
| Nothing | We hid an index that was already attached, and that a key needed | The stream stopped |

No row was ever wrong. But a standby with another index or key is another database after a failover.

## Options

| Option | Verdict |
|---|---|
| Hide more carefully | It cannot order two indexes that are both taken, nor reach those that the statement itself makes. It had also caused our one bug of wrong data in an index. Removed. |
| Refuse every statement that meets two equal indexes | Duplicates are common by accident, and that would stop a nightly job that attaches partitions. |
| Let the standby choose, and correct the catalog afterwards | **Chosen for foreign keys:** three columns, and no index is built. Not for partitions' indexes, where another choice also makes other indexes. |
| Replay `REINDEX CONCURRENTLY` | Every routine rebuild would hold up sync points. |
| Give the standby the primary's order just before a statement that goes by it | **Chosen for the rest.** An OID cannot be changed, so the indexes are built again. That happens only if they are equal, out of order and needed. |
| For a change of type, move the rows of `pg_depend` into the primary's order | **Chosen.** We first meant to refuse it, but the case that `random` found is an everyday `ALTER id TYPE bigint`. |

Names are now matched below their root, since two partitioned indexes on the same columns can swap their partitions' names.

## Wrong guesses

- That only equal indexes matter in a change of type. 1 seed of 64 failed over foreign keys: the name made up for one key's partition was another
  key's own. Now all that is made again is ordered.
- That the order matters only where there are partitions. 4 of 160 failed on a partitioned table that had none yet.
- That `LIKE` was safe, since its indexes are logged one by one. Its constraints are not, and 1 of those 160 swapped two names. One form is now refused.

## What review found

Someone else then tried to break it, and did, in ways that the random test could not draw.

- **A table's owner could become a superuser on the standby.** Building an index switches to the owner, but its expressions are loaded before that,
  and constants in them are worked out then. The whole copy now runs as the owner, and cannot write.
- A key can rest on an index that the standby gets only later in the same change, since a change of type makes an invalid index valid. That stopped the stream.
- Moving a row of `pg_depend` was quadratic in the free places that it had to use up: 28 s with 15,000 of them.
- Older: a change of type under a partitioned index that was not yet complete stopped the stream.

Left as it is: `LIKE` of a system catalog, with its indexes, gives the standby a unique index where the primary has a key with no constraint.

## Result

With the final test, 8 of 32 seeds fail on the code before, and none of 256 on the code after. `go test ./extension/tests -run TestEqualIndexesAtRandom -index-seeds N`
plays more. A seed does not repeat exactly, since it matters what vacuum can remove.

Records in an archive of an earlier build are still replayed, but without the hiding. A key among two equal indexes can then rest on the other one.
