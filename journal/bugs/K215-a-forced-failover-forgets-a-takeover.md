# K215: a forced failover forgot a takeover, and passed the successor's commits

State: mended. Harm: wrong answer. Mechanism: disks, partners and leaders.

2027-01-10. [R3101](R3101-a-rebuild-forgot-a-takeover.md) had left it open by reading. Found by an independent test that a model ran.

**How it showed.** A primary's leader is replaced, and runs on with a second replica. Its agent and the twin's cannot reach etcd, so the twin goes on spooling its marks. The successor acknowledges two payments.
Then the region and the witness are lost. The forced failover reported a sync point 5 s above those payments, and lacked them.

**The cause.** Only the takeover's record said where the replaced leader's log ends. It was in etcd and on the successor's disk, and both were gone.

**The mend** needs no record (`internal/lease/unrivalled.go`). An agent ships a mark only if no successor can have committed below it: the mark lies within the server's lease, or all the node's other servers
have since said that they were never promoted, or etcd has since named this life as the leader. So a spool never holds the marks that did the harm, whoever applies it and whatever is lost.
That also covers two more of R3101's leftovers: a takeover while there is no etcd, and a batch that a rebuild adopts.

| Option | Verdict |
|---|---|
| Read the record from the member of etcd that survives | The twin is deaf just when that member is cut off, so it need not have the record. |
| Catch up only to the last watermark that is known | Only an upper bound of it is known, and after a restart of the coordinators that bound rests on the twin's word. A lower one gives up commits with `max_loss = 0`. |
| Frames say which marks had a lease, and a forced failover stops there | It needs a new format of spools. And whenever etcd is lost first, it gives up the last second of the nodes whose leases ended later. |
| The server logs no mark without a lease | Rejected for [D1200](D1200-a-replaced-leader-goes-on-marking.md): a failover and a successor need those marks. But the agent can ask others, where the server cannot. |

**The cost.** Nothing on a node with one server. On others, one query in each lease. Without a lease, the agent asks etcd and the replicas at most ten times a second, and marks wait up to 100 ms for that.
If etcd and one of the node's servers are both away, its stream stops at the end of its lease. It has no commit after that, but a forced failover then cannot keep what other nodes committed later, which is about a second if they lost etcd together.

**A hole in the first version,** found by reading. A successor opens before the rival's lease has ended once the twin has turned to it. A partner that stands in for the twin, and hears nothing from etcd, could still get the rival's marks.
So the lease counts only for the twin's own stream. While a partner stands in for a node with replicas, the watermark is up to 100 ms later.

**The test** is `TestALeaderWithoutALeaseShipsNothingOnceItMayHaveASuccessor`. Without the mend the twin had a mark from after the promotion at once. The next test in that file covers the partner.
