# R200: a change to a role from another database skipped the phases of a commit

State: mended. Harm: loses data. Mechanism: commits and replies.

2027-01-10. Mended, and under `tidemark.max_loss` by a refusal.

**Who found it.** An independent test that a model ran.

**How it showed.** `ALTER ROLE ... NOLOGIN` was sent to a database that is not replicated, as `psql` without `-d` and `createuser` do. It was acknowledged, and the role could log in again afterwards, in three ways: under `max_loss = 0` with the link cut, after a failover; with `synchronous_commit = off`, after the replica's promotion; and by a deposed primary whose frozen replica woke after the failover.

**The cause.** `tm_stamp_commit` returned at once in any other database. Such a transaction had one look at the fence before its commit, and none of the steps after it.

**The fix.** The statement notes a fenced write, and the commit of a fenced write takes every phase in whichever database it runs. Its record gets no origin, since that database's own subscribers would see it. The separate check before the commit is deleted.

The same change closes two leads from reading. A cancelled wait for the replica now closes the connection, where it was answered with success. And a transaction of another database that was open through a handoff cannot change a role: a step down ends the one that holds the lock on roles, and any other fails the check of its reign.

**Under `max_loss`** the change is refused with `0A000`. The agent logs it about 100 ms after its commit, with a later timestamp, so a watermark that has passed the commit says nothing of it. The reply could wait for that second commit, through a counter in shared memory. That is a second way to wait, for a rare statement that works as it is in the replicated database.

**The cost.** Such a statement now waits for the replica and the partner, as any write does. With `max_loss` set for a role or a whole server, `createuser` and the like must name the replicated database.

**The tests.** The four `TestARoleChangeFromAnotherDatabase...`, which all failed before the fix.
