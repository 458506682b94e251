# K205: a rejoin passed over a silent replica that had a lost payment

State: mended. Harm: wrong answer. Mechanism: disks, partners and leaders.

2027-01-10. Seen by a model's review of the design, and found by an independent test that a model ran.

**How it showed.** A payment is acknowledged by a leader and its replica, in a region that is cut off and then loses power. After the failover, the leader and its partner both return with disks from before the payment.
The replica that has it is slow to start. The rejoin exited with 0 lost transactions, and called its report whole.

**The cause.** The admission and the rejoin each combined the same findings in their own way, and the rejoin dropped the doubt about a replica.

**The mend** is [one verdict for both](../one-verdict-on-a-disk.md). The rejoin waits for the replica, and then stops and asks, because the disk is lacking.

**The cost.** If a former leader's machine has restarted, its rejoin and the way back wait for every replica of its node, as its admission always did. One that is lost for good must be taken out of the configuration.

**The test** is `TestTheRejoinWaitsForAReplicaThatMayBeAhead`. Without the mend, the rejoin never objected to the disk.
