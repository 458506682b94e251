# T8103: a subscription resumes past rows that a rejoin undid

**Open.**

**Found by** a model's independent test of change feeds through a handoff. Its script was written by a later test.

**How it shows.** The primary subscribes to an outside publisher. A row is applied while the link is cut, and a failover loses it, as it may. After the rejoin and a switchover back the subscription
goes on by itself with no error, and the row is missing for good.

**Cause.** The rejoin undoes rows, and touches neither the subscription nor its origin. The publisher's slot has been confirmed past the row, so taking the origin back would not do.

**No fix was tried.** A rejoin that undoes a subscription's commit should disable that subscription, and say that it needs a new copy.

**Test.** Its script in `test/known-bugs` is expected to fail.
