# T4803: each row of a parallel query waited for other sessions' commits

State: mended. Harm: refuses good work. Mechanism: commits and replies.

2027-01-11. Found by an independent test of a fix, which a model ran.

Since [R4001](R4001-a-parallel-workers-notice-did-not-wait.md), every message in parallel mode waited anew if the transaction had ever called a volatile function. An export of 400,000 rows after a `set_tenant()` took 3.2 to 4.8 s in place of 0.7 s, beside four writers.

Only a function in a worker can take a snapshot that the leader does not hear of. So the wait now also needs a parallel plan that names a function which is not built in. A plan that has one still waits for each row.

The test is `TestAParallelQueryWithoutFunctionsDoesNotWaitForLaterCommits`.
