# C200: a replica answered by the catalog from before an acknowledged commit

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** After a migration's reply, a replica of either side gave the rows of a table that had been swapped out, lacked an attached partition, or applied a replaced function to converted rows: 500, where every real state gave 5.

**The cause.** The wait came after planning, and moved only the snapshot. Only a table's children were compared, and only from the start of the wait.

**The fix.** `past/overtaken.c`. A statement that a schema change has overtaken is parsed and planned again, or fails with `40001`. That replaces the comparison of children. [The design](../a-plan-from-after-the-wait.md) has the options and the cost.

**At a shard's move** it had been only a suspicion. One shard was moved 120 times between two nodes, and read on all eight servers after each move. Before the fix, 172 of 960 reads had a shard that had left, or denied one that had come. All were on the standby.

**The test.** `TestAReplicaAnswersByTheCatalogOfEveryCommitFromBeforeTheRead`. Without the fix, all but one of its reads were wrong, or refused without need.
