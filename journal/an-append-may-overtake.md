# An append may overtake

2027-01-10

**The problem.** Markers go to etcd without waiting for each other, and each compared the head with its predecessor. One that overtook was refused, and all were sent again. In an earlier trial that touched 1.1 to 1.7% of grid lines,
and their trip took 109 ms in place of 47. That is enough to set a p99 by itself.

**What was built.** A request carries every marker that is not known to be in the ledger. The transaction has one nested branch for each head that it can meet, and that branch writes exactly the markers that are missing.
So the order of arrival no longer matters, a lost request is made good by the next one 20 ms later, and the pause of 2 ms between two requests is gone.

| Option | Verdict |
|---|---|
| Accept any head in a range, as the trial did | **Wrong.** etcd compares text. Equal lengths of the two bounds are not enough: a head of 11 lies between 109 and 112. A restored etcd would have got a ledger with a hole. The test has that case. |
| Go by the markers' keys: the one before exists, and the last does not | Half the bytes. But trimming and a rebuild also write those keys, and the rule would no longer be about the head. |
| **A branch for each head** | Chosen. The comparison is the old one. With three markers under way a request has 9 puts in place of 2, about 4 KB, and with six it has 27. The store still writes each marker once. |
| One stream to etcd, which keeps the order | etcd has no such call. |

**A trap that the trial did not see.** It measured at the coordinator. A follower watches the head, which now skips a number when a request overtakes, and it then read the missing marker through a quorum. That is the round trip that had just been saved.
The new head names the hash of the one before, so the follower now takes it from any member's own copy, and checks the chain backwards. That also keeps holes out of what coordinators overhear for a rebuild.

**The upgrade.** No record has a new field. A follower of the last release sees the skip, and fills it as it does after a lost connection.

**The model.** `model/ledger.pml` has five markers, requests that arrive in any order and any number of times, an election and a restore. It fails without the carrying, the authority, or either bound on the head.

**What it gains by itself.** The earlier trial saw no resend in 36 windows against 5 in 18, and a p99 of the etcd step of 69 ms against 93. In simulated time, a request that is a second late now delays its own marker by one interval and no other.
[The runs on 32 cores](where-the-chain-waits.md) were too noisy to show it.
