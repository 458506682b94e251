# A4f: the sync points that a failover publishes past a new copy can never be restored

2027-01-05

This bug is open. It is what [A4e](A4e-a-failover-before-the-base-snapshot.md) leaves.

**How it shows.** A node has just been copied, and another node holds back the first sync point that would cover it. The primary is lost. The failover catches up past the copy, publishes a few sync points
on the way, and promotes the last. No base snapshot leads to them. The new primary has all their rows, and no sync point that existed when the command began is affected.

**What was built.** The first version of the fix for A4e counted those sync points too, and refused. A base snapshot is taken at a published sync point, and here only the failover can publish one, so the
command waited for half of its deadline in vain, every time, and then needed `--accept-unarchived`. The same sync points were lost with the flag, and the fleet had gone that much longer without a primary.
`TestAFailoverCatchesUpWithANodeThatHasJustBeenCopied`, which holds a failover to keeping what was secured with no flag, cannot pass with that rule, so it was taken out.

**Why nothing else helps.** To keep them, the node would have to stay a standby from the end of the catching up until its base snapshot is stored. The old primary is fenced by then, so no cluster would take
writes for as long as it takes to read the whole node, which can be hours, or for good if the archive is away.
