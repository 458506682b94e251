# W4200: a node opened without rows that its subscription had applied, and the subscription went on

State: mended. Harm: loses data. Mechanism: subscribers and foreign tables.

**Found by** reading: one form by an independent test that a model ran, and the other while that was mended.

**How it showed.** A former primary had a subscription. It was promoted again before its rejoin, and so refilled from the archive. Or it had stepped down in a switchover, and a failover then went back to a sync point from before that.
Either way it opened without rows that it had held, and with the subscription enabled. That has confirmed all its rows to its publisher, and so never gets them again.

**Cause.** Only the stages of a rejoin disabled subscriptions (T8103), and neither way passes through those.

**Fix.** `Retract` disables all of a node's subscriptions before it is refilled in place of its rejoin, and when the new reign's origin lies before the base at which the node last stepped down. `lost-writes` names them.

**A wrong guess.** The first test of the refill had one node, and failed with and without the fix. With no node rejoined, that failover takes the way back, which keeps all rows and rightly leaves the subscription on.

**Cost.** They are disabled even if none of their rows was undone.

**Tests.** `TestThePrimaryIsLostInTheMiddleOfARejoin` and `TestAFailoverToBeforeANodeSteppedDownDisablesItsSubscriptions`, which failed without the fix.
