# C200: a replica answered by the catalog from before an acknowledged commit

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** After a migration's reply, a replica of either side gave the rows of a table that had been swapped out, lacked an attached partition, or applied a replaced function to converted rows: 500, where every real state gave 5.

**The cause.** The wait came after planning, and moved only the snapshot. Only a table's children were compared, and only from the start of the wait.

**The fix.** `past/overtaken.c`. A statement that a schema change has overtaken is parsed and planned again, or fails with `40001`. That replaces the comparison of children. [The design](../a-plan-from-after-the-wait.md) has the options and the cost.

**The test.** `TestAReplicaAnswersByTheCatalogOfEveryCommitFromBeforeTheRead`. Without the fix, 19 of its 21 reads are wrong or refused without need.
