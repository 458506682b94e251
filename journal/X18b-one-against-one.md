# X18b: in a fleet of two nodes, one server's false record still blocked a failover

2027-01-05

**How it showed.** One of two standby nodes claimed a later epoch. `failover --accept-loss` was refused until somebody stopped that server.

**The cause.** [X18](X18-one-false-pin.md) passed over such a claim only if two other nodes agreed with etcd. But it was never the count that made this safe. A later epoch of the same etcd, in which the node
took no writes and stored no sync point, can be passed over even if the claim is true.

**The fix.** One other node that agrees with etcd is enough. With none, there is nobody to promote.

**The test.** In `TestOnlyALoneClaimAgainstTheSameEtcdIsOutvoted`, one against one now needs only consent, and one against nobody is still refused.

**The cost.** Nothing.

**What cannot be mended (X18c).** A server may claim another identity of etcd, or a later sync point. Take two runs. In one the claim is forged. In the other etcd was restored from a snapshot, and that
server alone had heard of the rebuild or of the sync point. The command gets the same answers from every machine in both. In the second, going on could leave two writable sides or use a number twice, so it must
refuse in both. Only an operator can tell them apart, and the error says which server to stop. Records that their writer had signed would tell them apart, but today none is signed.

An independent reading of the fix found nothing more.
