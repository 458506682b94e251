# T4507: a switchover under way held back the automatic failover for a minute

State: mended. Harm: stops writes. Mechanism: handoffs.

2027-01-10. Found by an independent test that a model ran.

**How it showed.** The primary's region was lost after a switchover had been announced. Nothing took writes for 65 s, until that switchover's deadline. `status` said `uninspected`.

**The cause.** An automatic failover needs an inspection of the rows that it would promote. Agents inspected only in the phase `open`, and sync points go on while a switchover drains.

**The mend.** They also inspect while it drains, once their server has applied nothing for a second. To inspect at once could hold up the batches that a sound switchover waits for.

**The cost.** One connection and one query a second on each leader of the standby, during a switchover.

**The test** is `TestTheAutomaticFailoverDoesNotWaitForASwitchoverUnderWay`.
