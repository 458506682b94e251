# Y9: a planned leader move stopped writes for 6 to 8 s

2027-01-09. Mended. Found by a model's rerun of the earlier cases on a busy machine.

**How it showed.** In three runs of four, the new leader took no write for several seconds after the move.

**The cause.** A life's first lease is noted in the row of `clock_ceiling`. If the clock had reached its ceiling by then, that commit waited for the keeper to raise it, and the keeper waited for the row. Only `stall_timeout` ended that.

**The fix.** One of Tidemark's own commits does not wait for the ceiling if it has written that table. It writes no replicated row, and its timestamp is not shown.

**What else was tried or considered.** Exempting all of our own sessions would let an operator's repair of rows take a timestamp above the durable ceiling.
A promoted leader on real machines once took no writes for 34 s, while the keeper waited for a row lock. This is the only such wait that we have found, but that run could not be repeated.

**The cost.** One look at the catalog in each of our own commits on the primary.

**The test.** `TestACommitThatHoldsTheCeilingsRowDoesNotWaitForTheKeeper`, in `extension/tests/commit_stall_test.go`.
