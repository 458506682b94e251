# F10e: a restored etcd repeated numbers if nobody who had seen the later ones could say so

**How it showed.** etcd is restored from a snapshot. The standby's servers, all coordinators and the primary's agents lose their disks, and the archive lacks the later sync points. The ledger went on from the snapshot's head, and gave some 150 numbers twice.

**The wrong proof.** In one history the standby stops at the snapshot and etcd restarts honestly. In the other it publishes more, and etcd is restored. Every surviving byte is the same, so no rule can go on in the first and refuse in the second.
We concluded that nothing could be done. But there is a third answer, which is right in both: go on, and pass over the numbers that may have been used.

| When to skip | Verdict |
|---|---|
| After every restart of a majority of etcd | Closes everything, but an ordinary restart would leave a gap for the auditors. |
| If the first five nodes have been copied again since the head | Misses a node that is refilled from the archive, which needs no copy. |
| **If none of them has stored the head's proposal** | Chosen. Each stores it durably before it is published, so one that has it has kept its disk, and would notice a head that has gone back. |

| How to know that etcd has not restarted | Verdict |
|---|---|
| The age of the coordinator's connections | A coordinator that has just started knows nothing, so replacing the standby's region would leave a gap. It is all that an etcd of your own offers. |
| The term of Raft | It changes at every election, and `etcdutl snapshot restore` begins it again. |
| **That, or each member's own uptime** | Chosen. |

The rule is in `internal/syncpoint/coordinator/gap.go`. The gap has one number for each line of the grid since the head. The first attempt skipped nothing: a report kept only three of its fields from one sending to the next, and the new one was not among them.

**The cost.** One read of a small table in each session. If the rule's first condition holds, one round trip to etcd's members.

**What no rule can do.** If one of those nodes goes back to the snapshot's instant together with etcd, and all others who know more have lost it or are silent, then the state is byte for byte that after a loss of power. Only a gap after every restart
of etcd would cover it. The case in `test/known-bugs` takes every disk back.

**What was not built.** A head from an earlier reign, from a rebuild or from before `init` was never a proposal on these nodes, so they cannot vouch for it, and the rule does not apply to it. The first marker after a rebuild's gap is left out with them.
Skipping there too would widen the gap that `rebuild` has just printed, and would start every deployment on an etcd of its own at a high number.
