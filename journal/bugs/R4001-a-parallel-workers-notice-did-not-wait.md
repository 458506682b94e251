# R4001: a parallel worker's notice did not wait

State: mended. Harm: wrong answer. Mechanism: commits and replies.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran, by reading. It was then shown on one server, with a partner that does not answer.

**How it showed.** A function in a parallel worker raised a notice with the number of payments. The client got it while the last payment's reply was held, and the payment's own client was then cut off.

**The cause.** A message that is sent while interrupts are held was taken for the server's own. PostgreSQL holds them while it passes a worker's messages on. Besides, a volatile function in a worker takes new snapshots of which its leader hears nothing.

**The fix.** In parallel mode, a notice waits although interrupts are held once. PostgreSQL reads the workers' messages only where it could serve an interrupt, so it holds no lock of shared memory there. With a volatile function in the transaction, every message in parallel mode waits anew.

**A wrong guess.** The first test used a plain `SELECT`, and showed nothing: its row description comes first, and waits. The bug needs a procedure, or a commit that comes after the query's start.

**The cost.** None for a query without a volatile function.

**The test.** `TestAParallelWorkersNoticeTellsOfNoCommitWhoseReplyIsHeld`, which failed without the fix.
