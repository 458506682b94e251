# K209: a notification told of a commit that was then lost

State: mended. Harm: wrong answer. Mechanism: commits and replies.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran. The manual listed it as an exception.

**How it showed.** A payment's `COMMIT` waited for a second machine. A listener was told of the payment all the same. The server came back with an older disk, which nobody could know to be old, and went on without the payment.

**The cause.** A commit wakes its listeners only after its wait. But a listener that something else has woken reads the whole queue, and its notifications passed the socket unchecked.

**The fix.** They wait there as rows do. If the wait fails, the connection is closed, since a notification cannot be refused and must not be left out silently. PostgreSQL reads the queue under one snapshot, so one wait serves all the notifications of one reading. A wait for each would have limited a listener to one for each round trip to the partner.

**The cost.** Beside other commits, a batch of notifications is late by up to that round trip. Like a plain read, a notification does not wait for another session's `max_loss`.

**The test.** `TestANotificationTellsOfNoCommitWhoseReplyIsHeld`, which failed before the fix.
