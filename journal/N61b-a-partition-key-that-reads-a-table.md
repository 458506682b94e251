# N61b: a partition key that looked up a constant defeated a copy and a restore

2027-01-06

**How it showed.** A table was partitioned by `id / bucket_size()`, and that function is declared immutable but reads its answer from a table. A copy of the node did not end, and a restore failed.

**The cause.** PostgreSQL calls the function when it creates the partitioned table, which is before any table has rows. [N61](N61-code-that-runs-with-no-row.md) takes NULL for such an answer.
Here that made the whole key a constant, which PostgreSQL refuses.

**An attempt that failed.** A refusal on the primary went by the words of the function's body. It also refused a key whose function does no harm on empty tables, and could not see a function that is replaced later.

**The fix.** PostgreSQL simplifies a new key only to check it, and the primary has done that. So when a statement that has failed is tried again with calls left blank, each expression of the key is put into a branch of a `CASE`
that is never taken (`extension/src/copy/partition_keys.c`). There it is parsed but not evaluated. Before the statement ends, the `CASE` is taken out of the catalog, which then has the primary's key.
Nothing is refused on the primary, so it does not matter when the function got its body.

The session that attaches a partition may keep a key with a blank answer in its cache. It routes no rows by that key, since each row is stored in the partition that the primary chose.

**The tests.** `TestACopyTakesAPartitionKeyThatLooksUpAConstant`, and a partitioned table more in `TestARefillEvaluatesNoDefaultAndDropsNothingThatItCannotBuild`.

**The cost.** None. The stream and the primary do not take this path.

**What is left** is [N61c](N61c-a-function-in-sql-that-fails-on-empty-tables.md).
