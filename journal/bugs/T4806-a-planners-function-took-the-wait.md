# T4806: a `REPEATABLE READ` query kept the plan from before its wait

State: mended. Harm: wrong answer. Mechanism: plain reads.

2027-01-11. Found by an independent test of a fix, which a model ran.

After an acknowledged swap of schemas, a replica waited and then answered from the former table, in 5 of 5 reads. The query had a stable function in its `WHERE`, and the planner called that for an estimate.
The function's own query took the transaction's wait, and needed no new plan. The client's query then found the snapshot current, and forgot the schema change.

The statement now remembers that a wait in it was overtaken, and each of its queries is judged as the first until one has been planned again. It costs one comparison a query.

The test is a row of `TestAReplicaAnswersByTheCatalogOfEveryCommitFromBeforeTheRead`.
