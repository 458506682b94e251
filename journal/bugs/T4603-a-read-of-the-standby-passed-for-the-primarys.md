# T4603: a read of the standby passed for the primary's

State: mended. Harm: wrong answer. Mechanism: clients and poolers.

**Found by** an independent test that a model ran.

**How it showed.** An idle client read on the former primary, which became the primary again before the transaction ended. The stale read ended as `Committed`. Work that failed on such rows passed for an answer too.

**Cause.** The receipt, and the question after a rollback, told only whether the server was open at the end.

**Fix.** The server notes at `BEGIN` whether it is fenced, and its reign. If it was, or the reign has changed, the receipt of a transaction that has not written says -1. So does a notice with the package's `ROLLBACK`. The package then runs the work again.

**Cost.** One look at the fence for each `BEGIN`, as each statement has already. A read that began during a lapse of the lease is run again.

**What is left.** If failing work leaves a result open, the package must ask on another connection, which knows only the present.

**Test.** `TestAReadOfTheStandbyIsRunAgainThoughThatServerOpensBeforeItEnds`.
