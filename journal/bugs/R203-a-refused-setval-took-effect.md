# R203: a `setval` that was refused with TM001 took effect

State: mended. Harm: wrong answer. Mechanism: commits and replies.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran.

**How it showed.** With the link cut and `max_loss = 0`, a job emptied a table and wound its sequence back. Its commit was refused with "Nothing was written". The rows were still there, the sequence had gone back, and ids repeated.

**The cause.** No rollback undoes `setval`. The fence was checked before it, but `max_loss` was not. Nor did it count as an effect, so a fence that closed between the call and the commit gave the same untrue refusal.

**The fix.** `tm_max_loss_before_effect` makes the checks of a commit beforehand, for `setval` as for a foreign server's commit. Once the call has run, it counts as an effect until its transaction ends, and a refusal becomes a closed connection. A temporary sequence is exempt, where the call passes the planner and so is known to name one.

**The cost.** A transaction that has called `setval` and then meets a switchover gets an unknown outcome in place of `25006`.

**The test.** `TestARefusedTransactionHasSetNoSequence`, which failed before the fix in both ways.
