# K213: after a forced failover, a replica was read on the old etcd's word

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** The old region and the witness came back before their link to the new primary did. The old primary's replica, whose leader was still down, gave 1 payment of 2.
So did a replica of the promoted side that had missed the failover and reached only the old etcd. That was what was left of [N99](N99-a-standby-that-is-cut-off-was-still-read.md), and had not been shown before.

**The cause.** A replica whose leader does not answer asks etcd. An etcd that a forced failover has left behind knows nothing of it.

**The fix.** That answer now needs the same support as a lease after a lapse: a node of the primary takes writes, or the leader of every node of the standby says that it has not been promoted. A good verdict lasts for one lease, as it does there.

| Option | Verdict |
|---|---|
| Refuse every replica while its leader is down | Reads would stop at each leader's death. |
| Believe etcd if the node's lease has not lapsed for long | etcd has no clock that a replica's agent could judge that by after a restart. |
| Ask for each read | Every agent of the fleet would be asked many times a second. |

**The cost.** While its leader is down, a replica's first read in each lease waits for those questions, for 1.5 s if some agent is silent. It is not read if no node takes writes and a standby's leader is away too.

**What is left,** by reading: a standby's leader that was replaced, unknown to the old etcd, before the forced failover, and that reaches only that etcd afterwards.

**The test.** `TestAReplicaWithoutItsLeaderIsNotReadOnEtcdsWordAlone`.
