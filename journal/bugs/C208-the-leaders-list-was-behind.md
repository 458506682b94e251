# C208: the standby's leader did not list a published sync point

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** With no fault, 24 to 41 of 60 sync points that `tidemark points` had shown were missing from `tidemark.sync_points`. So a read at `max(d)` was older than its client knew.

**The cause.** A marker is stored after its publication, and only a replica asked for the present head.

**The fix.** As for [C207](C207-the-standby-lacked-a-published-point.md). Nothing beyond the leader's newest seal can have been published. So the statement waits until that batch's marker is stored, or until it has the marker of the head that etcd gives.

**The cost.** Each read of the list on a leader waits for the rest of one publication, unless the node has sealed nothing since its last marker. While etcd or the agent is away, it fails with `40001` after 10 s.

**What is left.** A snapshot that has already been read with cannot be moved on. So a later statement of a `REPEATABLE READ` transaction, or a stable function that has first read a table, sees the list as it was in that snapshot, which can lack the markers of some milliseconds.
To wait for them at each transaction's start would put a publication into every read. To refuse would refuse nearly always. To read the list with a later snapshot would make `max(d)` change within the transaction.

**The test.** `TestAStandbysLeaderListsEverySyncPointThatIsPublished`.
